package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  @TempDir Path folder;

  @Test
  void aJobThatEndsJustBeforeItsMarkIsSoughtShowsAllItsFiles() throws IOException {
    List<String> files = new ArrayList<>(List.of("first"));
    Folders.Search lastCommit =
        () -> {
          if (files.size() == 1) {
            files.add("last");
          }
        };

    assertThat(Folders.settled("out", () -> List.copyOf(files), lastCommit))
        .containsExactly("first", "last");
    assertThatThrownBy(() -> Folders.settled("out", () -> List.copyOf(files), () -> files.add("")))
        .hasMessageContaining("keeps changing");
  }

  @Test
  void parquetWithoutAnEndingIsKnownByItsBytes() throws IOException {
    Samples.parquet(
        folder.resolve("unloaded/20260303_011500_00042_k7m2p"),
        "SELECT 7 AS borrower_id, 1 AS event_id, '2026-03-14T09:30:00Z' AS event_time, 'café' AS type, 1234.5 AS amount");

    assertThat(Samples.read(folder.resolve("unloaded"))).containsExactly(Samples.ROWS.getFirst());
  }
}
