package dev.furrow.replication.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Sha256;
import dev.furrow.core.backup.Lease;
import dev.furrow.store.CorruptStoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IncomingFilesTest {
  private static final int SIZE = 1_000;

  @TempDir Path folder;
  private final List<Lease.File> files = new ArrayList<>();
  private final List<byte[]> contents = new ArrayList<>();
  private Set<String> unverified = Set.of();
  private long sent;
  private long breakAfter = Long.MAX_VALUE;

  @BeforeEach
  void describeAStore() {
    Random random = new Random(1);
    for (String name : List.of("a.seg", "b.spill", "c.seg", "manifest")) {
      byte[] bytes = new byte[SIZE];
      random.nextBytes(bytes);
      contents.add(bytes);
      files.add(new Lease.File(name, SIZE, name.endsWith(".seg") ? Sha256.hex(bytes) : null));
    }
  }

  @Test
  void aBrokenCopyGoesOnWhereItStopped() throws IOException {
    breakOffAfter(2_400);

    gatherAndCompare();

    assertThat(sent).isEqualTo(4 * SIZE);
    assertThat(unverified).containsExactlyInAnyOrder("a.seg", "b.spill", "manifest");
  }

  @Test
  void whatAPowerCutGarbledIsFetchedAgainWithoutBlamingThePeer() throws IOException {
    breakOffAfter(2_400);
    Files.write(kept(files.get(2).sha256()), new byte[400]);

    gatherAndCompare();

    assertThat(sent).isEqualTo(5 * SIZE);
  }

  @Test
  void anEarlierManifestIsNeverKept() throws IOException {
    gatherAndCompare();
    contents.getLast()[0]++;

    gatherAndCompare();

    assertThat(sent).isEqualTo(5 * SIZE);
  }

  @Test
  void afterDamageOnlyVerifiedFilesAreKept() throws IOException {
    gatherAndCompare();
    Files.write(kept(files.getFirst().sha256()), new byte[SIZE]);
    Files.write(kept("b.spill"), new byte[SIZE]);
    incoming().doubt();

    gatherAndCompare();

    assertThat(sent).isEqualTo(7 * SIZE);
  }

  @Test
  void theSoundFilesOfADamagedStoreAreNotSent() throws IOException {
    Path own = Files.createDirectory(folder.resolve("own"));
    Files.write(own.resolve("x.seg"), contents.getFirst());
    Files.write(own.resolve("c.seg"), new byte[SIZE]);

    gatherAndCompare();

    assertThat(sent).isEqualTo(3 * SIZE);
  }

  @Test
  void aPeersDamagedFileIsRefused() {
    contents.getFirst()[7]++;

    assertThatThrownBy(this::gatherAndCompare).isInstanceOf(CorruptStoreException.class);
  }

  private void breakOffAfter(long bytes) {
    breakAfter = bytes;
    assertThatThrownBy(this::gatherAndCompare).hasMessage("the peer is gone");
    breakAfter = Long.MAX_VALUE;
  }

  private IncomingFiles incoming() {
    return new IncomingFiles(folder.resolve("incoming"), List.of(folder.resolve("own")));
  }

  private void gatherAndCompare() throws IOException {
    Path store = Files.createTempDirectory(folder, "store");
    unverified = incoming().gather(files, this::send, store);
    for (int i = 0; i < files.size(); i++) {
      assertThat(store.resolve(files.get(i).name())).hasBinaryContent(contents.get(i));
    }
  }

  private void send(int file, long offset, IncomingFiles.Sink out) throws IOException {
    for (int at = (int) offset; at < SIZE; at++, sent++) {
      if (sent == breakAfter) {
        throw new IOException("the peer is gone");
      }
      out.write(contents.get(file), at, 1);
    }
  }

  private Path kept(String name) throws IOException {
    try (Stream<Path> all = Files.list(folder.resolve("incoming"))) {
      return all.filter(path -> path.getFileName().toString().startsWith(name))
          .findAny()
          .orElseThrow();
    }
  }
}
