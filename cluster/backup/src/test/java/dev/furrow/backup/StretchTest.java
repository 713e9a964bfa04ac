package dev.furrow.backup;

import dev.furrow.archive.ObjectStore;
import dev.furrow.core.Bytes;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.testing.SmallHeap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StretchTest {
  private static final int HALF = 32 << 20;

  @Test
  void aLogIsVerifiedInLessMemoryThanItsSize(@TempDir Path folder)
      throws IOException, InterruptedException {
    Files.write(folder.resolve("log"), new byte[2 * HALF]);

    SmallHeap.assertRuns(SecondHalf.class, 24, folder, "" + Bytes.checksum(new byte[HALF]));
  }

  static final class SecondHalf {
    static void main(String[] arguments) {
      var stretch = new Stretch(0, 0, 1, 0, 0, "log", HALF, HALF, Integer.parseInt(arguments[1]));
      Stretch.verify(List.of(stretch), ObjectStore.at(ArchiveUrl.of(Path.of(arguments[0]))));
    }
  }
}
