package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HybridCalendarTest {
  @TempDir Path dir;

  /** Spark's own {@code RebaseDateTime} gives these pairs. */
  @ParameterizedTest
  @CsvSource({
    "UTC, 0000-12-30T00:00:00Z, 0001-01-01T00:00:00Z",
    "UTC, 1000-01-06T00:00:00Z, 1000-01-01T00:00:00Z",
    "UTC, 1582-10-14T23:59:59Z, 1582-10-04T23:59:59Z",
    "UTC, 1582-10-15T00:00:00Z, 1582-10-15T00:00:00Z",
    "America/Los_Angeles, 1753-01-01T08:00:00Z, 1753-01-01T07:52:58Z",
    "America/Los_Angeles, 2020-01-01T08:00:00Z, 2020-01-01T08:00:00Z"
  })
  void anInstantIsReadAsSparkReadsIt(String zone, Instant written, Instant meant) throws Exception {
    String notes =
        "'org.apache.spark.version': '3.5.1', 'org.apache.spark.legacyDateTime': '', 'org.apache.spark.timeZone': '%s'"
            .formatted(zone);

    assertThat(read("make_timestamptz(%d000000)".formatted(written.getEpochSecond()), notes))
        .containsExactly(meant);
  }

  @ParameterizedTest
  @CsvSource({
    "org.apache.spark.version, 2.4.8, 1000-01-01T00:00:00Z",
    "org.apache.spark.version, 3.0.0, 1000-01-06T00:00:00Z",
    "writer, 2.4.8, 1000-01-06T00:00:00Z"
  })
  void aDateIsOldOnlyIfTheFooterSaysSo(String key, String value, Instant meant) throws Exception {
    assertThat(read("DATE '1000-01-06'", "'%s': '%s'".formatted(key, value)))
        .containsExactly(meant);
  }

  private List<Instant> read(String value, String notes) throws Exception {
    Path file = dir.resolve("old.parquet");
    List<Instant> found = new ArrayList<>();
    try (Duck duck = new Duck()) {
      duck.execute(
          "COPY (SELECT %s AS t) TO %s (FORMAT parquet, KV_METADATA {%s})"
              .formatted(value, Duck.literal(file.toString()), notes));
      String rows = new ParquetSource(duck, InputFile.list(List.of(file)).getFirst()).relation();
      duck.forEachRow(
          "SELECT epoch_ms(t) AS ms FROM " + rows,
          row -> found.add(Instant.ofEpochMilli(Long.parseLong("" + row.get("ms")))));
    }
    return found;
  }
}
