package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.features.Shard.START;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.registry.Command;
import dev.furrow.store.Removal;
import dev.furrow.store.Sight;
import dev.furrow.store.table.Companion;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is still known of an entity once a retention has taken its rows. */
class ExpiredEntitiesTest {
  private static final long KEY = 4_711_004_711L;
  private static final long OTHER = 4_712_004_712L;
  private static final long OLD = START - 20 * DAY;

  @TempDir private Path folder;
  @AutoClose private Shard shard;
  private Plan plan;

  @ParameterizedTest
  @ValueSource(strings = {"taps", "bureau@v1"})
  void anErasedKeyIsNotKeptAsThatOfADormantEntity(String table) throws IOException {
    open(folder);
    shard.stream(table, row(KEY, OLD) + row(OTHER, OLD));
    long staged =
        shard.seal(
            table, LoadState.Kind.LOAD, new TimeRange(OLD + DAY, START), null, row(KEY, OLD + DAY));
    shard.erase("borrower", KEY);
    shard.publishLoad(staged);
    shard.advanceTo(START + 7 * DAY);

    purge();

    assertThat(files()).contains("" + OTHER).doesNotContain("" + KEY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowThatWasWithdrawnExpiresToo(boolean isRetracted) {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, START - DAY));
    if (isRetracted) {
      write("bureau@v1", new Row(1).entity(EntityKey.of(KEY)).time(OLD).retract());
    } else {
      shard.load(
          "bureau@v1", LoadState.Kind.LOAD, new TimeRange(OLD, OLD + DAY), null, row(OTHER, OLD));
    }

    purge();

    List<Long> times = new ArrayList<>();
    shard.store.history(
        shard.catalog().table("bureau@v1").id(),
        EntityKey.of(KEY),
        TimeRange.ALL,
        Sight.at(shard.now(), shard.catalog()::loadStates),
        row -> times.add(row.eventTime()));
    assertThat(times).containsExactly(START - DAY);
    assertThat(
            Shard.shown(
                shard.read(shard.plan("bureau@v1:score"), KEY, START - 2 * DAY, shard.now())))
        .containsExactly("missing");
  }

  @Test
  void evenIfItWasItsEntitysOnlyRow() {
    open(folder);
    long before = shard.stream("bureau@v1", row(KEY, OLD));
    write("bureau@v1", new Row(1).entity(EntityKey.of(KEY)).time(OLD).retract());

    purge();

    List<Long> times = new ArrayList<>();
    Sight sight = Sight.at(before, shard.catalog()::loadStates);
    shard.store.history(
        shard.catalog().table("bureau@v1").id(),
        EntityKey.of(KEY),
        TimeRange.ALL,
        sight,
        row -> times.add(row.eventTime()));
    assertThat(times).as("the retracted row").isEmpty();
  }

  @Test
  void orIsDatedAfterTheLastThatStands() {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, OLD + DAY));
    shard.stream("bureau@v1", retracted(row(KEY, OLD + DAY)));

    purge();

    List<Long> times = new ArrayList<>();
    shard.store.history(
        shard.catalog().table("bureau@v1").id(),
        EntityKey.of(KEY),
        TimeRange.ALL,
        Sight.at(shard.now(), shard.catalog()::loadStates),
        row -> times.add(row.eventTime()));
    assertThat(times).as("rows above the last that stands").containsExactly(OLD);
  }

  @Test
  void thenOnlyAReplayThatSawItIsGone() {
    open(folder);
    long before = shard.stream("bureau@v1", row(KEY, OLD));
    long during = shard.stream("bureau@v1", row(KEY, OLD + DAY).replace("700", "1"));
    patch(retracted(row(KEY, OLD + DAY)));
    Plan score = shard.plan("bureau@v1:score");

    purge();

    assertThat(Shard.shown(shard.read(score, KEY, before, before))).containsExactly("700");
    assertThatThrownBy(() -> shard.read(score, KEY, during, during))
        .hasMessageContaining("retention");
    assertThat(Shard.shown(shard.readWaiting(score, KEY))).containsExactly("700");
  }

  @Test
  @KnownBug(failsWith = "a copy that 0.4.0 purged")
  void copiesAgreeOnWhatOnlyOneOfThemPurgedUnderRelease040() {
    open(folder);
    long knownAt = shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, OLD + DAY));
    long then = shard.stream("bureau@v1", retracted(row(KEY, OLD + DAY)));
    Plan plan = shard.plan("bureau@v1:score");
    assertThat(shard.read(plan, KEY, then, then).isPresent(0)).isTrue();

    Row note =
        new Row(3)
            .entity(EntityKey.of(KEY))
            .id(0)
            .time(OLD + DAY - 1)
            .set(0, OLD)
            .set(1, knownAt)
            .set(2, knownAt);
    shard.write(
        ShardWrite.streamed(
            Companion.EXPIRED.idFor(shard.catalog().table("bureau@v1").id()),
            new RowBatch.Builder(Collections.nCopies(3, FieldType.LONG)).add(note).build(),
            List.of()));

    assertThatCode(() -> shard.read(plan, KEY, then, then))
        .as("a copy that 0.4.0 purged")
        .doesNotThrowAnyException();
  }

  @Test
  void aLaterPurgeKeepsInMindThatARevertBroughtARowBack() {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, START - DAY));
    long patch = patch(retracted(row(KEY, OLD)));
    purge();
    shard.submit(new Command.RevertLoad(patch, null));
    shard.stream("bureau@v1", retracted(row(KEY, START - DAY)));
    long then = shard.advanceTo(START + 7 * DAY);
    shard.stream("bureau@v1", row(KEY, START));

    purge();

    assertThatThrownBy(() -> shard.read(shard.plan("bureau@v1:score"), KEY, then, then))
        .hasMessageContaining("retention");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRowThatAReloadDroppedStopsNoScore(boolean isPatchedBack) {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD));
    long anothers = patch(row(OTHER, OLD));
    shard.load("bureau@v1", LoadState.Kind.LOAD, new TimeRange(OLD, START), null, row(OTHER, OLD));
    purge();

    if (isPatchedBack) {
      patch(row(KEY, OLD + DAY));
    } else {
      shard.submit(new Command.RevertLoad(anothers, null));
    }

    assertThat(Shard.shown(shard.readWaiting(shard.plan("bureau@v1:score"), KEY)))
        .containsExactly(isPatchedBack ? "700" : "missing");
  }

  @Test
  void norDoesOneThatWasRetracted() {
    open(folder);
    long anothers = patch(row(OTHER, OLD));
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, START - DAY));
    shard.stream("bureau@v1", retracted(row(KEY, OLD)));
    purge();
    shard.stream("bureau@v1", retracted(row(KEY, START - DAY)));
    Plan score = shard.plan("bureau@v1:score");
    assertThat(Shard.shown(shard.readWaiting(score, KEY))).containsExactly("missing");

    shard.submit(new Command.RevertLoad(anothers, null));

    assertThatCode(() -> shard.readWaiting(score, KEY))
        .as("after another's patch is reverted")
        .doesNotThrowAnyException();
  }

  @Test
  void aStreamedRowDoesNotOutliveThePatchThatRetractsIt() {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, START - DAY));
    patch(retracted(row(KEY, OLD)));
    purge();

    long then = shard.stream("bureau@v1", row(KEY, OLD));

    assertThatThrownBy(() -> shard.read(shard.plan("bureau@v1:score"), KEY, START - 2 * DAY, then))
        .hasMessageContaining("retention");
  }

  private long patch(String rows) {
    long id = shard.seal("bureau@v1", LoadState.Kind.PATCH, TimeRange.ALL, null, rows);
    shard.publishLoad(id);
    return id;
  }

  private static String retracted(String row) {
    return row.replace("}", ",\"_deleted\":true}");
  }

  private String files() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }

  @Test
  void aViewWhoseValueIsGoneStillKnowsItsEntity() {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, OLD + DAY));
    purge();
    write("bureau@v1", new Row(1).entity(EntityKey.of(KEY)).time(OLD + DAY).retract());

    assertThatThrownBy(() -> shard.readWaiting(shard.plan("bureau@v1:score"), KEY))
        .hasMessageContaining("retention");
    assertThat(isKnown()).isTrue();
  }

  @Test
  @KnownBug(failsWith = "a key whose only row is retracted")
  void aKeyIsUnknownAgainOnceATopicRetractsItsPurgedRow() {
    open(folder);
    shard.stream("taps", row(OTHER, OLD) + row(KEY, OLD));
    purge();
    assertThat(isKnown()).isTrue();

    shard.stream("taps", retracted(row(KEY, OLD)));

    assertThat(isKnown()).as("a key whose only row is retracted").isFalse();
  }

  @Test
  void aReplayKnowsAnEntityWhoseRowsWereWithdrawnLater() {
    open(folder);
    long alone = shard.stream("taps", row(KEY, OLD));
    long inBoth = shard.stream("profile@v1", row(KEY, START));
    shard.load("taps", LoadState.Kind.LOAD, new TimeRange(OLD, START), null, row(OTHER, OLD));
    purge();

    assertThat(wasKnown(alone - 1)).isFalse();
    assertThat(wasKnown(alone)).isTrue();
    assertThat(wasKnown(inBoth)).isTrue();
  }

  @Test
  void aKeyIsUnknownAgainOnceThePatchesOfItsExpiredRowsAreReverted() {
    open(folder);
    List<Long> patches = new ArrayList<>();
    for (long time : List.of(OLD, OLD + DAY)) {
      patches.add(shard.seal("taps", LoadState.Kind.PATCH, TimeRange.ALL, null, row(KEY, time)));
      shard.publishLoad(patches.getLast());
      purge();
    }

    shard.submit(new Command.RevertLoad(patches.getLast(), null));
    long then = shard.now();
    shard.submit(new Command.RevertLoad(patches.getFirst(), null));

    assertThat(wasKnown(then)).isTrue();
    assertThat(isKnown()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 60})
  void howeverManyPatchesThoseWere(int count) {
    open(folder);
    List<Long> patches = new ArrayList<>();
    for (int hour = 0; hour < count; hour++) {
      String row = row(KEY, OLD + hour * Times.HOUR);
      patches.add(shard.seal("taps", LoadState.Kind.PATCH, TimeRange.ALL, null, row));
      shard.publishLoad(patches.getLast());
    }
    purge();

    for (long patch : patches.reversed()) {
      assertThat(isKnown()).isTrue();
      shard.submit(new Command.RevertLoad(patch, null));
    }

    assertThat(isKnown()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andThoughAnotherBatchHadWithdrawnOneOfThem(boolean isRetracted) {
    open(folder);
    long first = batch(LoadState.Kind.PATCH, TimeRange.ALL, row(KEY, OLD));
    long withdrawal =
        isRetracted
            ? batch(LoadState.Kind.PATCH, TimeRange.ALL, retracted(row(KEY, OLD)))
            : batch(LoadState.Kind.LOAD, new TimeRange(OLD, OLD + DAY), row(OTHER, OLD));
    long second = batch(LoadState.Kind.PATCH, TimeRange.ALL, row(KEY, OLD + DAY));
    purge();

    List<Boolean> known = new ArrayList<>(List.of(isKnown()));
    for (long batch : List.of(second, withdrawal, first)) {
      shard.submit(new Command.RevertLoad(batch, null));
      known.add(isKnown());
    }

    assertThat(known).containsExactly(true, false, true, false);
  }

  @Test
  void anImportsRowKeepsItsKeyKnownOverAnEarlierPatchThatRetractedIt() {
    open(folder);
    batch(LoadState.Kind.PATCH, TimeRange.ALL, retracted(row(KEY, OLD)));
    TimeRange day = new TimeRange(OLD, OLD + DAY);
    shard.load("taps", LoadState.Kind.IMPORT, day, Duration.ZERO, row(KEY, OLD));

    purge();

    assertThat(isKnown()).isTrue();
  }

  private long batch(LoadState.Kind kind, TimeRange range, String rows) {
    long id = shard.seal("taps", kind, range, null, rows);
    shard.publishLoad(id);
    return id;
  }

  /** One has ended a purge, and the other has yet to begin it. */
  @Test
  void copiesAgreeOnAnEntityWhoseExpiredEventsALoadCovers() {
    assertCopiesAgreeUnderALoadTo(START);
  }

  @Test
  void andOnOneWhoseLoadEndsBeforeTheHorizon() {
    assertCopiesAgreeUnderALoadTo(OLD + DAY);
  }

  private void assertCopiesAgreeUnderALoadTo(long end) {
    assertThat(isKnownUnderALoad(/* hasPurged= */ false, end)).isFalse();
    shard.close();
    assertThat(isKnownUnderALoad(/* hasPurged= */ true, end))
        .as("on the copy that purged first")
        .isFalse();
  }

  private boolean isKnownUnderALoad(boolean hasPurged, long end) {
    open(folder.resolve("purged-" + hasPurged));
    shard.stream("taps", row(KEY, OLD));
    if (hasPurged) {
      purge();
    }
    shard.load("taps", LoadState.Kind.LOAD, new TimeRange(OLD, end), null, row(OTHER, OLD));
    return isKnown();
  }

  private void open(Path store) {
    shard = new Shard(store);
    shard.define(
        """
        sources: [{name: taps, id: id, %1$s, fields: {score: long}}]
        views:
          - {name: bureau, version: 1, %1$s, features: {score: long}}
          - {name: profile, version: 1, %1$s, features: {score: long}}
          - {name: tapped, version: 1, team: cards, source: taps, features: {n: {agg: count, window: 2d}}}
        """
            .formatted(
                "team: cards, entity: borrower, time: at, feed: stream, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z"));
    plan = shard.plan("tapped@v1:n");
  }

  private boolean isKnown() {
    return wasKnown(shard.now());
  }

  private boolean wasKnown(long asOf) {
    var _ = shard.readWaiting(plan, KEY);
    return shard.evaluator.knows(plan, shard.catalog(), shard.store, EntityKey.of(KEY), asOf);
  }

  /** It takes what is erased, and what is over three days old. */
  private void purge() {
    long now = shard.now();
    Removal erased =
        table ->
            entity ->
                row ->
                    ErasedRows.covers(
                        shard.catalog().erased(table).erasedAt(entity, now),
                        row.eventTime(),
                        row.acceptedAt());
    shard.beginPurge(
        Map.of(
            shard.catalog().table("taps").id(),
            now - 3 * DAY,
            shard.catalog().table("bureau@v1").id(),
            now - 3 * DAY));
    shard.purge(erased, () -> {});
  }

  private void write(String table, Row row) {
    RowBatch rows = RowBatch.builder(shard.catalog().table(table).schema()).add(row).build();
    shard.write(table, LoadState.STREAMED, rows);
  }

  private static String row(long key, long time) {
    return "{\"borrower\":%d,\"id\":1,\"at\":\"%s\",\"score\":700}\n"
        .formatted(key, Times.format(time));
  }
}
