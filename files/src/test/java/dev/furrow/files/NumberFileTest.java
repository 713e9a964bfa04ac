package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumberFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"", "# Exported on Monday\n"})
  void aRowThatStartsWithAHashIsNoComment(String title) throws IOException {
    String rows = "id,a,prediction\n#1,1,1\n2,1,2\n#3,1,3\n4,1,4\n";
    Path file = Files.writeString(folder.resolve("rows.csv"), title + rows);

    assertThat(NumberFile.read(file, 10).valueStream().map(row -> row.get("prediction").asDouble()))
        .containsExactly(1.0, 2.0, 3.0, 4.0);
  }
}
