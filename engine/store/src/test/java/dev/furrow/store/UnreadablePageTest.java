package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.store.bytes.Health;
import dev.furrow.store.bytes.LocalFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A file that is cut short gives its mapping the signal of a bad sector. */
class UnreadablePageTest {
  private static final int SIZE = 1 << 20;
  private static final int READS_TO_BE_COMPILED = 20_000_000;

  enum Way {
    WORD,
    WORDS,
    COPY
  }

  @TempDir Path folder;

  private final long[] words = new long[2];
  private final byte[] bytes = new byte[16];

  @ParameterizedTest
  @EnumSource
  void compiledCodeThatMeetsOneCondemnsTheStore(Way way) throws IOException {
    Path path = Files.write(folder.resolve("file"), new byte[SIZE]);
    Health health = new Health();
    LocalFile file = LocalFile.at(path, health);
    for (int i = 0; i < READS_TO_BE_COMPILED; i++) {
      read(way, file, i % (SIZE / 2));
    }
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.truncate(SIZE / 2);
    }

    assertThatThrownBy(() -> read(way, file, SIZE - 64)).isInstanceOf(CorruptStoreException.class);
    assertThat(health.isUsable()).isFalse();
    file.close();
  }

  private void read(Way way, LocalFile file, long offset) {
    switch (way) {
      case WORD -> words[0] = file.word(offset);
      case WORDS -> file.words(offset, words);
      case COPY -> file.copy(offset, bytes, 0, bytes.length);
    }
  }
}
