package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.features.Shard.START;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.Cutoff;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.Removal;
import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    shard.store.purge(order());

    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    assertThat(Stream.of(KEY, OTHER).filter(key -> all.indexOf(key.toString()) >= 0))
        .containsExactly(OTHER);
  }

  @Test
  void aViewWhoseAnswerIsGoneDoesNotHideAnEntityThatAnotherTableHas() {
    open(folder);
    shard.stream("bureau@v1", row(KEY, OLD) + row(KEY, OLD + DAY));
    shard.store.purge(order());
    write("bureau@v1", new Row(1).entity(EntityKey.of(KEY)).time(OLD + DAY).retract());
    assertThatThrownBy(this::isKnown).hasMessageContaining("retention");

    shard.stream("profile@v1", row(KEY, START));

    assertThat(isKnown()).isTrue();
  }

  /** One has ended a purge, and the other has yet to begin it. */
  @Test
  @KnownBug(failsWith = "on the copy that purged first")
  void copiesAgreeOnAnEntityWhoseExpiredEventsALoadCovers() {
    assertThat(isKnownUnderALoad(/* hasPurged= */ false)).isFalse();
    shard.close();
    assertThat(isKnownUnderALoad(/* hasPurged= */ true))
        .as("on the copy that purged first")
        .isFalse();
  }

  private boolean isKnownUnderALoad(boolean hasPurged) {
    open(folder.resolve("purged-" + hasPurged));
    shard.stream("taps", row(KEY, OLD));
    if (hasPurged) {
      shard.store.purge(order());
    }
    shard.load("taps", LoadState.Kind.LOAD, new TimeRange(OLD, START), null, row(OTHER, OLD));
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
    var _ = shard.readWaiting(plan, KEY);
    return shard.evaluator.knows(
        plan, shard.catalog(), shard.store, EntityKey.of(KEY), shard.now());
  }

  /** It takes what is erased, and what is over three days old. */
  private PurgeOrder order() {
    long now = shard.now();
    Removal erased =
        table ->
            entity ->
                row ->
                    ErasedRows.covers(
                        shard.catalog().erased(table).erasedAt(entity, now),
                        row.eventTime(),
                        row.acceptedAt());
    Map<Integer, Cutoff> cutoffs =
        Map.of(
            shard.catalog().table("taps").id(),
            new Cutoff(now - 3 * DAY, false, Times.BEGINNING),
            shard.catalog().table("bureau@v1").id(),
            new Cutoff(now - 3 * DAY, true, Times.BEGINNING));
    return new PurgeOrder(now, erased, cutoffs, _ -> LocalNeed.EVERYTHING, _ -> false, () -> {});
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
