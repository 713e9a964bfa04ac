package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class NumberFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"", "# Exported on Monday\n", "# a, b, c\n", "# a, b, c, d\n\n"})
  void aRowThatStartsWithAHashIsNoComment(String title) throws IOException {
    String rows = "id,a,prediction\n#1,1,1\n2,1,2\n#3,1,3\n4,1,4\n";
    Path file = Files.writeString(folder.resolve("rows.csv"), title + rows);

    assertThat(read(file).valueStream().map(row -> row.get("prediction").asDouble()))
        .containsExactly(1.0, 2.0, 3.0, 4.0);
  }

  @Test
  void twoColumnsOfPredictionsAreRefused() throws IOException {
    Path file = Files.writeString(folder.resolve("rows.csv"), "a,prediction,prediction\n1,1,2\n");

    assertThatThrownBy(() -> read(file)).hasMessageContaining("two columns are named prediction");
  }

  @Test
  void aCommentAmongTheRowsIsRefusedByItsLine() throws IOException {
    Path file = Files.writeString(folder.resolve("rows.csv"), "a,prediction\n1,1\n# note\n2,2\n");

    assertThatThrownBy(() -> read(file))
        .hasMessageContaining("rows.csv: line 3: the row has 1 values, but the header has 2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Note;Late Fees;PREDICTION\n1.5;1.200,5;0,25\n",
        "note,late_fees,prediction\n\"1,5\",\"1,200.5\",0.25\n",
        "{\"Late_Fees\": 1200.5, \"Prediction\": 0.25}"
      })
  void headersAndNumbersAreReadAsInAnyFile(String text) throws IOException {
    Path file =
        Files.writeString(folder.resolve(text.startsWith("{") ? "rows.jsonl" : "rows.csv"), text);

    JsonNode row = read(file, "late_fees").get(0);

    assertThat(row.path("late_fees") + " " + row.path("prediction")).isEqualTo("1200.5 0.25");
  }

  @Test
  void aShortFloatHasTheValueThatItIsStoredWith() throws IOException {
    Path file =
        Samples.parquet(folder.resolve("rows.parquet"), "SELECT 0.3::FLOAT AS a, 1 AS prediction");

    assertThat(read(file, "a").get(0).get("a").doubleValue()).isEqualTo(0.3);
  }

  private static JsonNode read(Path file, String... features) {
    return NumberFile.read(file, List.of(features), CsvOptions.DEFAULTS, 10);
  }

  @Test
  void eachCellIsANumberABooleanANullOrText() throws IOException {
    String rows = "a;b;c;d;e;f;g;prediction\n-1e-3;.5;True;f;NA;nan;1,5;\n";
    Path file = Files.writeString(folder.resolve("rows.csv"), rows);

    assertThat(read(file).get(0).valueStream().map(Object::toString))
        .containsExactly("-0.001", "0.5", "true", "false", "null", "null", "\"1,5\"", "null");
  }
}
