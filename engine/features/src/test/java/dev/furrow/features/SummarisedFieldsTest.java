package dev.furrow.features;

import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.features.Shard.START;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.views.Feature;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.Times;
import dev.furrow.features.aggregate.Aggregation;
import dev.furrow.features.fold.Checkpoint;
import dev.furrow.features.fold.Effort;
import dev.furrow.features.fold.Fold;
import dev.furrow.features.fold.FoldPlan;
import dev.furrow.store.Sight;
import dev.furrow.store.StoreReader;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryRecord;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.engine.Reader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A summary's rows have only some fields, and it serves no aggregate that reads another. */
class SummarisedFieldsTest {
  @TempDir private Path folder;
  @AutoClose private Shard shard;

  @BeforeEach
  void fill() {
    shard = new Shard(folder);
    shard.define(RandomLending.SOURCE);
    add("owed", "agg: sum, of: amount, latest_per: type");
    add("recent", "agg: avg, of: amount, newest: 4");
    add("total", "agg: sum, of: amount");
    String event =
        "{\"borrower\":1,\"id\":%d,\"time\":\"%s\",\"type\":\"loan%d\",\"amount\":1000,\"days\":93,\"online\":true}\n";
    shard.stream(
        "events",
        IntStream.range(1, 2_000)
            .mapToObj(i -> event.formatted(i, Times.format(START - i * MINUTE), i % 3))
            .collect(joining()));
    shard.summarise();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "agg: max, of: days, latest_per: type | 93",
        "agg: sum, of: amount, latest_per: type, where: online | 3000.00",
        "agg: max, of: days, newest: 4 | 93"
      })
  void aLaterViewThatChoosesTheSameRowsGetsASupplement(String aggregate, String value) {
    add("later", aggregate);

    assertThat(read("later")).isEqualTo(value + " from a summary");
    shard.restart();
    assertThat(read("later")).isEqualTo(value + " from a summary");
  }

  @Test
  void oneWhoseFieldsAreThereNeedsNone() {
    shard.apply(view("later", "agg: max, of: amount, latest_per: type"));

    assertThat(shard.summaries.needSupplements(shard.store)).isFalse();
  }

  @Test
  void anEarlierReleasesSummaryServesOnlyWhatItsMeasuresProve() {
    shard.restart(this::unlistFields);

    assertThat(read("total")).isEqualTo("1999000.00 from a summary");
    assertThat(read("owed")).isEqualTo("3000.00");
    shard.summaries.supplement(shard.store);
    assertThat(read("owed")).isEqualTo("3000.00 from a summary");
  }

  @Test
  void readingAFieldThatItLacksIsAnError() {
    add("later", "agg: max, of: days, latest_per: type");
    Plan plan = shard.plan("later@v1:f");
    Plan.Scan scan = plan.scans[0];
    Sight sight = Sight.at(shard.now(), shard.catalog()::loadStates);
    Summary summary = shard.store.summary(scan.tableId(), shard.now(), sight);
    StoreReader reader = Reader.waiting();
    SummaryRecord record =
        reader.summarised(
            shard.store, summary, EntityKey.of(1), START - Times.DAY, shard.now() + 1, sight);
    // A plan that has not said which fields it reads.
    Feature feature = shard.catalog().feature(FeatureRef.parse("later@v1:f"));
    FoldPlan.Builder silent = new FoldPlan.Builder();
    Aggregation.of(feature.aggregate(), shard.catalog().table("events").schema(), List.of())
        .measures()
        .forEach(measure -> silent.add(measure, scan.windows().getFirst()));
    Fold fold = new Fold(new Effort(() -> {}, () -> {}));
    fold.begin(silent.build(), shard.now());
    assertThat(fold.finishFrom(summary, record, reader, Checkpoint.Source.NONE)).isTrue();
    Values values = new Values();
    values.reset(plan);
    Modes modes = new Modes(values);
    modes.reset(plan);

    assertThatThrownBy(
            () -> scan.results().write(fold, shard.now(), modes, Modes.AS_SERVED, values))
        .hasMessageContaining("a summary lacks");
  }

  /** Each footer ends with their number and the two fields, and then its length and checksum. */
  private void unlistFields() {
    for (File file : folder.toFile().listFiles((_, name) -> name.endsWith(".summary"))) {
      try {
        byte[] bytes = Files.readAllBytes(file.toPath());
        ByteBuffer all = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int end = bytes.length - Long.BYTES - 3;
        assertThat(bytes[end]).isEqualTo((byte) 2);
        int length = all.getInt(bytes.length - Long.BYTES) - 3;
        all.position(end).putInt(length).putInt(Buffer.checksum(bytes, end - length, length));
        Files.write(file.toPath(), Arrays.copyOf(bytes, all.position()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void add(String name, String aggregate) {
    shard.define(view(name, aggregate));
  }

  private static String view(String name, String aggregate) {
    return "views: [{name: %s, version: 1, team: cards, source: events, features: {f: {%s, window: 7d}}}]"
        .formatted(name, aggregate);
  }

  private String read(String view) {
    long before = Evaluator.summarisedScans();
    String value = Shard.shown(shard.readWaiting(shard.plan(view + "@v1:f"), 1)).getFirst();
    return value + (Evaluator.summarisedScans() > before ? " from a summary" : "");
  }
}
