package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.segment.HashIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Flipped bytes, lost files, crashes and a failing disk never give a wrong answer. */
class DamageTest {
  private static final int TABLE = 16;
  private static final int ENTITIES = 12;
  private static final List<FieldType> TYPES = List.of(FieldType.LONG, FieldType.STRING);

  private final StoreReader reader = Reader.waiting();
  @TempDir private Path root;
  @AutoClose private Harness harness;

  @BeforeEach
  void fill() {
    harness = new Harness(root.resolve("store"));
    write(100);
    harness.flush();
    write(20);
    harness.save();
  }

  @Test
  void noFlippedByteChangesAnAnswer() throws IOException {
    List<Object> expected = readAll(harness.store);
    harness.store.close();
    int harmless = 0;
    for (Path file : files("")) {
      for (int at = 0; at < Files.size(file); at++) {
        flip(file, at);
        try (ShardStore store = open(harness.folder)) {
          assertThat(readAll(store)).isEqualTo(expected);
          store.scrub();
          harmless++;
        } catch (CorruptStoreException e) {
          assertThat(e).hasMessageContaining(file.toString());
        }
        flip(file, at);
      }
    }
    assertThat(harmless).as("only the padding before the index").isLessThan(HashIndex.LINE_BYTES);
  }

  @Test
  void damageAfterAGoodReadIsCaughtAndReportedOnce() throws IOException {
    harness.store.close();
    Files.move(harness.folder, root.resolve("too small to be mapped"));
    harness.restart();
    write(20_000);
    harness.flush();
    readAll(harness.store);

    flip(files(".seg").getFirst(), 10_000);

    assertThatThrownBy(() -> readAll(harness.store)).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(() -> readAll(harness.store)).isInstanceOf(CorruptStoreException.class);
    assertThatThrownBy(() -> write(1)).isInstanceOf(CorruptStoreException.class);
    assertThat(harness.damage).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {".seg", ".spill"})
  void scrubbingFindsDamageThatNoReadHasMet(String ending) throws IOException {
    flip(files(ending).getFirst(), 40);
    assertThatThrownBy(harness.store::scrub).isInstanceOf(CorruptStoreException.class);
    assertThat(harness.damage).hasSize(1);
  }

  @Test
  void aMissingFileIsDamageAndNotAnEmptyStore() throws IOException {
    harness.store.close();
    for (Path file : files("")) {
      Path aside = Files.move(file, root.resolve("aside"));
      assertThatThrownBy(() -> open(harness.folder)).isInstanceOf(CorruptStoreException.class);
      Files.move(aside, file);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashBeforeTheManifestLeavesTheOldStore(boolean isFlush) throws IOException {
    List<Object> before = readAll(harness.store);
    Progress flushed = harness.store.flushed();
    List<Path> files = files("");
    byte[] manifest = Files.readAllBytes(harness.folder.resolve("manifest"));
    Path spill = files(".spill").getFirst();
    byte[] spilled = Files.readAllBytes(spill);
    write(50);
    saveOrFlush(isFlush).join();
    harness.store.close();
    Files.write(spill, spilled);
    Files.write(harness.folder.resolve("manifest"), manifest);

    ShardStore reopened = open(harness.folder);

    assertThat(reopened.flushed()).isEqualTo(flushed);
    assertThat(readAll(reopened)).isEqualTo(before);
    assertThat(files("")).isEqualTo(files);
  }

  @Test
  void aTornEditOfTheManifestIsDroppedButAConfirmedOneIsMissed() throws IOException {
    Path manifest = harness.folder.resolve("manifest");
    byte[] before = Files.readAllBytes(manifest);
    Progress earlier = harness.store.flushed();
    harness.store.advance(harness.now + 1);
    Progress later = harness.store.save().join();
    harness.store.close();
    byte[] after = Files.readAllBytes(manifest);
    assertThat(after).hasSizeGreaterThan(before.length);
    for (int end = before.length; end <= after.length; end++) {
      byte[] cut = Arrays.copyOf(after, end);
      if (end < after.length) {
        Files.write(manifest, cut);
        assertThatThrownBy(() -> open(harness.folder)).isInstanceOf(CorruptStoreException.class);
      }
      System.arraycopy(before, 0, cut, 0, Integer.BYTES);
      Files.write(manifest, cut);
      try (ShardStore store = open(harness.folder)) {
        assertThat(store.flushed()).isEqualTo(end < after.length ? earlier : later);
      }
    }
  }

  @Test
  void aReopenedStoreLeavesItsOldManifestAloneAndBuriesNoEditBehindZeros() throws IOException {
    harness.store.close();
    Path manifest = harness.folder.resolve("manifest");
    Files.write(manifest, new byte[100], StandardOpenOption.APPEND);
    Path link = Files.createLink(root.resolve("link"), manifest);
    byte[] before = Files.readAllBytes(link);
    harness.restart();
    write(5);
    harness.save();
    harness.store.close();

    assertThat(link).hasBinaryContent(before);
    assertThat(open(harness.folder).flushed()).isEqualTo(new Progress(3, harness.now));
  }

  @Test
  void aCrashBeforeTheSpillsAreDeletedRepeatsNoRow() throws IOException {
    long digest = harness.store.digest(harness.now);
    Path spill = files(".spill").getFirst();
    byte[] spilled = Files.readAllBytes(spill);
    harness.flush();
    assertThat(files(".spill")).isEmpty();
    Files.write(spill, spilled);

    harness.restart();

    assertThat(harness.store.digest(harness.now)).isEqualTo(digest);
    assertThat(files(".spill")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailedFlushClaimsNothingAndIsTriedAgain(boolean isFlush) throws IOException {
    Progress before = harness.store.flushed();
    write(50);
    List<Object> expected = readAll(harness.store);
    Path away = Files.move(harness.folder, root.resolve("away"));

    CompletableFuture<Progress> flush = saveOrFlush(isFlush);

    await().during(Duration.ofMillis(300)).until(() -> !flush.isDone());
    assertThat(harness.store.flushed()).isEqualTo(before);
    assertThat(readAll(harness.store)).isEqualTo(expected);
    Files.move(away, harness.folder);
    assertThat(flush.join()).isEqualTo(new Progress(3, harness.now));
    harness.store.close();
    assertThat(readAll(open(harness.folder))).isEqualTo(expected);
  }

  @Test
  void aSnapshotOutlivesCompactionAndOpensElsewhere() throws IOException {
    List<Object> expected = readAll(harness.store);
    Path copy = Files.createDirectory(root.resolve("copy"));
    try (Snapshot snapshot = harness.store.snapshot()) {
      write(50);
      harness.flush();
      harness.store.compact().join();
      for (Path file : snapshot.files()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }

    ShardStore installed = open(copy);

    assertThat(readAll(installed)).isEqualTo(expected);
    long behind = installed.digest(installed.readableAt());
    harness.replayInto(installed);
    assertThat(installed.digest(harness.now))
        .isEqualTo(harness.store.digest(harness.now))
        .isNotEqualTo(behind);
    assertThat(files("")).as("a manifest, a segment and its dictionaries").hasSize(3);
  }

  private CompletableFuture<Progress> saveOrFlush(boolean isFlush) {
    return isFlush ? harness.store.flush() : harness.store.save();
  }

  private void write(int count) {
    List<Written> rows =
        IntStream.range(0, count)
            .mapToObj(
                i -> Written.row(i % 2 * (i % ENTITIES), i, harness.now, i * 7L, "kind" + i % 3))
            .toList();
    harness.write(TABLE, 0, TYPES, rows);
  }

  private List<Object> readAll(ShardStore store) {
    List<Object> all = new ArrayList<>();
    Sight sight = Sight.at(store.readableAt(), Loads.NONE);
    for (int entity = 0; entity < ENTITIES; entity++) {
      int slices = reader.events(store, TABLE, EntityKey.of(entity), 0, Times.NEVER, sight);
      all.add(Reads.events(reader, slices, TYPES));
    }
    return all;
  }

  private ShardStore open(Path folder) {
    return harness.storage.open(folder, Loads.NONE, _ -> {});
  }

  private List<Path> files(String ending) throws IOException {
    try (Stream<Path> files = Files.list(harness.folder)) {
      return files.filter(file -> file.toString().endsWith(ending)).sorted().toList();
    }
  }

  private static void flip(Path file, int at) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer one = ByteBuffer.allocate(1);
      channel.read(one, at);
      channel.write(one.put(0, (byte) (one.get(0) ^ 1 << at % 8)).flip(), at);
    }
  }
}
