package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class ExactValuesTest {
  private static final String AT = "2026-03-14T09:30:00.000000Z";

  @TempDir Path dir;

  @Test
  void aFoldersNameDoesNotFillAFilesOwnNulls() throws IOException {
    Path folder = Files.createDirectory(dir.resolve("type=ledger"));
    String json = "{\"borrower_id\":%d,\"event_id\":1,\"event_time\":\"" + AT + "\"%s}\n";
    Files.writeString(
        folder.resolve("a.csv"), "borrower_id,event_id,event_time,type\n1,1," + AT + ",\n");
    Samples.parquet(
        folder.resolve("b.parquet"),
        "SELECT 2 borrower_id, 1 event_id, '" + AT + "' event_time, NULL::VARCHAR AS type");
    Files.writeString(
        folder.resolve("c.jsonl"), json.formatted(3, "") + json.formatted(4, ",\"type\":null"));
    Files.writeString(folder.resolve("d.jsonl"), json.formatted(5, ",\"more\":{\"type\":1}"));

    assertThat(Samples.read(dir))
        .map(row -> List.of(row.split(" ", -1)).get(3))
        .containsExactly("null", "null", "null", "null", "ledger");
  }

  @Test
  void aLongBesideADoubleKeepsItsDigits() throws IOException {
    assertThat(export("out.jsonl", "9007199254740993", "5.0"))
        .hasContent("{\"x\":\"9007199254740993\"}\n{\"x\":\"5\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "\" web\""})
  void textThatCsvWouldReadOtherwiseIsRefused(String text) throws IOException {
    assertThatThrownBy(() -> export("out.csv", text)).hasMessageContaining("write .parquet");
    assertThat(export("out.jsonl", text)).hasContent("{\"x\":" + text + "}");
  }

  private Path export(String name, String... values) throws IOException {
    try (ObjectFile file = new ObjectFile(dir.resolve(name), new LinkedHashMap<>())) {
      for (String value : values) {
        file.add((ObjectNode) Json.MAPPER.readTree("{\"x\":" + value + "}"));
      }
      file.finish();
    }
    return dir.resolve(name);
  }
}
