package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.TimeRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DuckDB makes the rows, and then compares what it reads with them. */
class ParquetPiecesTest {
  private record Made(FieldType type, String sql) {}

  /** Each type with few values and with many, and with some, no and only nulls. */
  private static final List<Made> KINDS =
      List.of(
          new Made(FieldType.LONG, "(v::HUGEINT - 9223372036854775808)::BIGINT"),
          new Made(FieldType.DOUBLE, "v::DOUBLE / -7"),
          new Made(FieldType.BOOLEAN, "v % 2 = 0"),
          new Made(FieldType.STRING, "left(repeat('é' || v, 3), (v % 70)::INT)"),
          new Made(FieldType.TIMESTAMP, "make_timestamptz((v % 1000000007)::BIGINT * 999 - 5)"),
          new Made(
              FieldType.decimal(2), "(((v % 1000000007)::BIGINT - 99) * 0.01)::DECIMAL(38, 2)"));

  private static final List<String> VALUES =
      List.of(
          "hash(i)",
          "hash(i % 2049)",
          "hash(i % 37)",
          "hash(0)",
          "CASE WHEN hash(i) % 3 > 0 THEN hash(i % 300) END",
          "CASE WHEN i % 1001 > 0 THEN hash(i) END",
          "NULL::UBIGINT");

  private static final String LABELS =
      """
      SELECT i AS borrower_id, make_timestamptz(i * 1000000 + 1700000000000000) AS event_time,
        {'a': [i, NULL], 'b': i % 5} AS nested, md5(i::VARCHAR)::UUID AS id FROM range(%d) t(i)""";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true", "70001, true", "70001, false"})
  void everyValueReadsBack(int rows, boolean hasLabels) throws Exception {
    Path out = dir.resolve("out.parquet");
    try (Duck duck = new Duck();
        TrainingFile file =
            hasLabels
                ? new TrainingFile(labels(rows), out, fields())
                : TrainingFile.of(out, fields())) {
      Deque<byte[]> pieces = pieces(duck, rows);
      file.note("snapshot", "then");

      assertThat(file.write(pieces::poll, _ -> {})).isEqualTo(rows);

      PageChecksums.verify(out);
      String expected =
          hasLabels ? "(%s) POSITIONAL JOIN made".formatted(labelsQuery(rows)) : "made";
      String written = "read_parquet(" + duck.source(out) + ")";
      assertThat(duck.columns(written)).isEqualTo(duck.columns(expected));
      assertThat(duck.count(written)).isEqualTo(rows);
      String pairs = "%s ours POSITIONAL JOIN (FROM %s) theirs".formatted(written, expected);
      assertThat(duck.count(pairs + " WHERE ours IS DISTINCT FROM theirs")).isZero();
      // A filter relies on each group's range.
      for (String filter : List.of(" WHERE c0 > 9e18::BIGINT", " WHERE c0 < -9e18::BIGINT")) {
        assertThat(duck.count(written + filter)).isEqualTo(duck.count("made" + filter));
      }
      String notes = "parquet_kv_metadata(%s) WHERE key = 'snapshot' AND value = 'then'";
      assertThat(duck.count(notes.formatted(duck.source(out)))).isOne();
    }
  }

  @Test
  void moreOrFewerRowsThanLabelsLeaveNoFile() throws Exception {
    Path out = dir.resolve("out.parquet");
    for (int rows : List.of(9, 11)) {
      try (Duck duck = new Duck();
          TrainingFile file = new TrainingFile(labels(10), out, fields())) {
        Deque<byte[]> pieces = pieces(duck, rows);

        assertThatThrownBy(() -> file.write(pieces::poll, _ -> {}))
            .hasMessageContaining("the labels changed");
      }
    }
    assertThat(out).doesNotExist();
  }

  private static String labelsQuery(int rows) {
    return LABELS.replace("%d", Integer.toString(rows));
  }

  private LabelFile labels(int rows) throws IOException {
    Path file = Samples.parquet(dir.resolve("labels.parquet"), labelsQuery(rows));
    return new LabelFile(
        file, "borrower_id", List.of(), List.of(), TimeRules.STRICT, CsvOptions.DEFAULTS);
  }

  private static List<Field> fields() {
    return Stream.iterate(0, i -> i < KINDS.size() * VALUES.size(), i -> i + 1)
        .map(i -> new Field("c" + i, KINDS.get(i / VALUES.size()).type))
        .toList();
  }

  /** Of a table that it makes. Their size fits no row group. */
  private static Deque<byte[]> pieces(Duck duck, int rows) throws SQLException, IOException {
    StringBuilder columns = new StringBuilder();
    for (int i = 0; i < fields().size(); i++) {
      String value = "(" + VALUES.get(i % VALUES.size()) + ")";
      columns.append(KINDS.get(i / VALUES.size()).sql.replaceAll("\\bv\\b", value));
      columns.append(" AS c").append(i).append(", ");
    }
    duck.execute("CREATE TABLE made AS SELECT %s FROM range(%d) t(i)".formatted(columns, rows));
    Deque<byte[]> pieces = new ArrayDeque<>();
    try (RootAllocator memory = new RootAllocator();
        ArrowReader batches = duck.stream("FROM made", memory, 9_999)) {
      while (batches.loadNextBatch() || pieces.isEmpty()) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (var writer = new ArrowStreamWriter(batches.getVectorSchemaRoot(), null, bytes)) {
          writer.writeBatch();
        }
        pieces.add(bytes.toByteArray());
        if (rows == 0) {
          break;
        }
      }
    }
    return pieces;
  }
}
