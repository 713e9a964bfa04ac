package dev.furrow.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.workload.PlantedFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PurgeCheckTest {
  private static final String KEPT = PlantedFiles.text(1);
  private static final String ERASED = PlantedFiles.text(-2);

  private final MadeUp history = new MadeUp().at(1, new Fact.KeptText(KEPT));

  private static Fact search(Path dir, long erasedAt) {
    return new Fact.FileSearch(
        List.of(new Fact.PurgedText(ERASED, erasedAt)), PlantedFiles.search(List.of(dir)));
  }

  @Test
  void onlyWhatWasNotErasedMayStay(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("kept"), KEPT);
    assertThat(history.at(2, search(dir, 10)).objections(Promise.PURGED_BYTES)).isEmpty();
    assertThat(history.objections(Promise.COVERAGE)).doesNotContain("kept");

    Path deep = Files.createDirectory(dir.resolve("deep"));
    Files.writeString(deep.resolve("across-pieces"), "\0".repeat((2 << 20) - 9) + ERASED);
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(deep.resolve("zipped")))) {
      out.write(ERASED.repeat(9).getBytes(ISO_8859_1));
    }
    assertThat(history.at(3, search(dir, 10)).objections(Promise.PURGED_BYTES))
        .contains("across-pieces", "zipped");
  }

  @Test
  void anOldDiskIsExcusedUntilALaterErasureIsPurged(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("old"), ERASED);
    history.at(2, new Fact.Ready(20)).during(3, 5, new Fact.Fault("OLD_DISK", "n1", true));
    assertThat(history.at(6, search(dir, 10)).objections(Promise.PURGED_BYTES)).isEmpty();
    assertThat(history.at(7, search(dir, 30)).objections(Promise.PURGED_BYTES))
        .contains("is purged, but in");
  }

  @Test
  void aSearchThatFindsNothingProvesNothing(@TempDir Path dir) {
    assertThat(history.at(2, search(dir, 10)).objections(Promise.COVERAGE)).contains("kept");
  }
}
