package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TimeRules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResultFileTest {
  private static final List<Field> ADDED = List.of(new Field("spend@v1:total", FieldType.DOUBLE));

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(strings = {"it's.parquet", "out.csv", "out.tsv", "out.jsonl", "out.csv.gz"})
  void whatIsWrittenReadsBack(String name) {
    List<Field> columns =
        List.of(
            new Field("borrower_id", FieldType.STRING),
            new Field("event_id", FieldType.LONG),
            new Field("event_time", FieldType.TIMESTAMP),
            new Field("type", FieldType.STRING),
            new Field("amount", FieldType.decimal(2)));
    try (ResultFile file = ResultFile.create(dir.resolve(name), columns)) {
      addEvent(file.rows(), "7", 1, "2026-03-14T09:30:00Z", "café", 123450);
      addEvent(file.rows(), "007", 2, "2026-03-15T10:00:00Z", null, -310);
      assertThat(file.finish()).isEqualTo(2);
    }
    assertThat(Samples.read(dir)).isEqualTo(Samples.ROWS);
  }

  @Test
  void labelsKeepTheirOrderAndTheirOtherColumns() throws IOException {
    Path labels =
        Files.writeString(
            dir.resolve("labels.csv"),
            """
            Loans of March
            borrower_id;event_time;label;rate;branch;note
            9;2026-03-14 10:30+01:00;1;0,5;007;=1+1

            7;2026-03-01T00:00:00Z;0;2;12;
            """);
    assertThat(Files.readString(extend(labels, "out.csv")))
        .isEqualTo(
            """
            borrower_id,event_time,label,rate,branch,note,spend@v1:total
            9,2026-03-14T09:30:00.000000Z,1,0.5,007,'=1+1,9.5
            7,2026-03-01T00:00:00.000000Z,0,2.0,12,,7.5
            """);
  }

  @Test
  void jsonLabelsKeepNestedColumns() throws IOException {
    Path labels =
        Files.writeString(
            dir.resolve("labels.jsonl"),
            "{\"borrower_id\":9,\"event_time\":\"2026-03-14T09:30:00Z\",\"tags\":[\"=a\"]}\n");
    assertThat(Files.readString(extend(labels, "out.jsonl")).strip())
        .isEqualTo(
            "{\"borrower_id\":9,\"event_time\":\"2026-03-14T09:30:00.000000Z\",\"tags\":[\"=a\"],"
                + "\"spend@v1:total\":9.5}");
  }

  @Test
  void everyRowOfALargeFolderGetsItsOwnValue() throws IOException {
    for (int part = 0; part < 3; part++) {
      Samples.parquet(
          dir.resolve("labels/part=" + part + "/a.parquet"),
          "SELECT i * 3 + %d borrower_id, to_timestamp(1e9 + i) event_time FROM range(200000) t(i)"
              .formatted(part));
    }
    Path out = extend(dir.resolve("labels"), "out.parquet");
    try (Duck duck = new Duck()) {
      String matching =
          """
          read_parquet(%s, file_row_number = true) WHERE "spend@v1:total" = borrower_id + 0.5
            AND part::INT * 200000 + epoch(event_time) - 1e9 = file_row_number""";
      assertThat(duck.count(matching.formatted(duck.source(out)))).isEqualTo(600_000);
    }
  }

  @Test
  void anUnfinishedResultLeavesNoFile() {
    try (ResultFile file = ResultFile.create(dir.resolve("out.csv"), ADDED)) {
      file.rows().add(1.5);
    }
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void csvNeverChangesAFeature() throws IOException {
    Path labels =
        Files.writeString(
            dir.resolve("labels.csv"), "borrower_id,event_time\n9,2026-03-01T00:00:00Z\n");
    assertThat(withGrade(labels, "-B", "out.jsonl")).content().contains("\"-B\"");
    assertThat(withGrade(labels, "B-", "out.csv")).content().endsWith(",B-\n");
    assertThatThrownBy(() -> withGrade(labels, "-B", "refused.csv"))
        .hasMessageContaining("write .parquet or .jsonl");
    assertThat(dir.resolve("refused.csv")).doesNotExist();
  }

  /** Adds a column that is each row's key and a half. */
  private Path extend(Path path, String name) {
    List<byte[]> pieces = new ArrayList<>();
    try (RootAllocator memory = new RootAllocator()) {
      labelsIn(path)
          .read(
              1 << 20,
              batch -> {
                var values = new Float8Vector(ADDED.getFirst().name(), memory);
                for (int row = 0; row < batch.size(); row++) {
                  values.setSafe(row, Long.parseLong(batch.entity(row).text()) + 0.5);
                }
                pieces.add(piece(values, batch.size()));
              });
    }
    return write(path, name, ADDED, pieces);
  }

  private Path withGrade(Path path, String grade, String name) {
    try (RootAllocator memory = new RootAllocator()) {
      var grades = new VarCharVector("grade", memory);
      grades.setSafe(0, grade.getBytes(UTF_8));
      return write(
          path, name, List.of(new Field("grade", FieldType.STRING)), List.of(piece(grades, 1)));
    }
  }

  private Path write(Path labels, String name, List<Field> added, List<byte[]> pieces) {
    try (var file = new TrainingFile(labelsIn(labels), dir.resolve(name), added)) {
      file.write(new ArrayDeque<>(pieces)::poll, _ -> {});
    }
    return dir.resolve(name);
  }

  private static LabelFile labelsIn(Path path) {
    return new LabelFile(
        path, "borrower_id", List.of(), List.of(), TimeRules.STRICT, CsvOptions.DEFAULTS);
  }

  private static byte[] piece(FieldVector column, int rows) {
    column.setValueCount(rows);
    var bytes = new ByteArrayOutputStream();
    try (var batch = VectorSchemaRoot.of(column);
        var writer = new ArrowStreamWriter(batch, null, bytes)) {
      writer.writeBatch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void addEvent(
      TableWriter rows, String borrower, long id, String time, String type, long cents) {
    rows.add(borrower);
    rows.add(id);
    rows.add(Times.parse(time));
    rows.add(type);
    rows.add(cents);
  }
}
