package dev.furrow.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.FileDigests;
import dev.furrow.core.backup.ArchiveUrl;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Roots, collectors and scrubs over one file in a folder. */
class CollectorTest {
  private static final byte[] BYTES = {1, 2, 3};

  @TempDir Path folder;
  private ObjectStore objects;
  private Archive archive;
  private Path file;
  private String sha256;
  private String root;
  private int roots;

  @BeforeEach
  void open() throws IOException {
    objects = ObjectStore.at(ArchiveUrl.of(folder));
    archive = new Archive(objects, "one", folder);
    file = Files.write(folder.resolve("file"), BYTES);
    sha256 = FileDigests.of(file);
  }

  @Test
  void aFileGoesAGraceAfterTheLastRootOfAnyCluster() {
    Archive restored = new Archive(objects, "two", folder);
    archive.hold("a", Set.of(sha256));
    archive.upload(sha256, file);
    restored.hold("a", Set.of(sha256));
    restored.upload(sha256, file);
    assertThat(objects.keys("files/")).hasSize(1);

    archive.release("a");
    Collector.collect(objects, 0, 10, List.of());
    Collector.collect(objects, 100, 10, List.of());
    assertThat(archive.has(sha256)).isTrue();

    restored.release("a");
    Collector.collect(objects, 200, 10, List.of());
    Collector.collect(objects, 209, 10, List.of());
    assertThat(archive.has(sha256)).isFalse();
    assertThat(archive.read(sha256, 0, 3)).isEqualTo(BYTES);
    Collector.collect(objects, 210, 10, List.of());
    assertThat(objects.keys("files/")).isEmpty();
    assertThat(objects.keys("condemned/")).isEmpty();
  }

  @Test
  void aFileThatTwoJobsOfANodeWantAtOnceIsUploadedOnce() {
    try (ExecutorService jobs = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 8; i++) {
        jobs.execute(() -> archive.upload(sha256, file));
        jobs.execute(() -> archive.secure(sha256, file));
      }
    }
    assertThat(objects.keys("files/")).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFileThatIsUploadedWhileTheCollectorWorksIsNotCondemned(int callsBefore) {
    AtomicInteger calls = new AtomicInteger();
    Runnable upload =
        () -> {
          if (calls.getAndIncrement() == callsBefore) {
            archive.hold("a", Set.of(sha256));
            archive.upload(sha256, file);
          }
        };
    Collector.collect(beforeEachCall(upload), 0, 10, List.of());
    assertThat(archive.has(sha256)).isTrue();
  }

  @Test
  void aRootThatCannotBeReadStopsTheCollector() throws IOException {
    archive.hold("a", Set.of(sha256));
    archive.upload(sha256, file);
    Files.write(folder.resolve("roots/one/a"), BYTES);
    assertThatThrownBy(() -> Collector.collect(objects, 0, 0, List.of()))
        .isInstanceOf(ArchiveException.class);
    assertThat(archive.has(sha256)).isTrue();
  }

  /** Leaves what 0.6.0 did after one cut listing, and returns the object's key. */
  private String condemnWhileHeld() {
    archive.hold("a", Set.of(sha256));
    archive.upload(sha256, file);
    String key = objects.keys("files/").getFirst();
    objects.putIfAbsent(key.replace("files/", "condemned/") + "/0", new byte[0]);
    return key;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkOnALiveObjectIsHealedAndLeavesOneObject(boolean wasUploadedAgain) {
    condemnWhileHeld();
    if (wasUploadedAgain) {
      archive.hold("b", Set.of(sha256));
      assertThat(objects.keys("files/")).hasSize(2);
    }
    collectAndHeal(objects);
    assertThat(objects.keys("condemned/")).isEmpty();
    assertThat(objects.keys("files/")).hasSize(1);
    assertThat(archive.read(sha256, 0, 3)).isEqualTo(BYTES);
  }

  @Test
  void healingDoesNotGiveUpTheOnlyIntactObject() {
    condemnWhileHeld();
    objects.putIfAbsent("files/" + sha256 + "/one.damaged", new byte[] {1, 2, 4});
    collectAndHeal(objects);
    assertThat(objects.keys("condemned/")).isEmpty();
    assertThat(archive.scrub(sha256)).isTrue();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aReadFindsAFileThatIsHealedMeanwhile(int callsBefore) {
    condemnWhileHeld();
    AtomicInteger calls = new AtomicInteger();
    ObjectStore healing =
        beforeEachCall(
            () -> {
              if (calls.getAndIncrement() == callsBefore) {
                collectAndHeal(objects);
              }
            });
    assertThat(new Archive(healing, "one", folder).read(sha256, 0, 3)).isEqualTo(BYTES);
  }

  @Test
  void aFileThatOnlyAnotherClusterNeedsHoldsUpAPurgeUnderOneName() {
    condemnWhileHeld();
    Set<String> suspects = Collector.unneededBy("two", objects);
    collectAndHeal(objects);
    assertThat(Collector.unneededBy("two", objects)).isNotEmpty().isEqualTo(suspects);
  }

  @Test
  void strayFilesAreLeftAlone() {
    Set<String> strays =
        Set.of("files/.DS_Store", "files/notes/a", "condemned/.DS_Store", "condemned/notes");
    for (String stray : strays) {
      objects.putIfAbsent(stray, BYTES);
    }
    Collector.collect(objects, 0, 0, List.of());
    Collector.collect(objects, 1, 0, List.of());
    assertThat(strays).allSatisfy(stray -> assertThat(objects.get(stray)).isEqualTo(BYTES));
  }

  @Test
  void aDamagedObjectIsFoundAndReplacedBeforeAnyoneReliesOnIt() throws IOException {
    archive.upload(sha256, file);
    Files.write(folder.resolve(objects.keys("files/").getFirst()), new byte[] {1, 2, 4});
    assertThat(archive.scrub(sha256)).isFalse();
    assertThatThrownBy(() -> archive.download(sha256, folder.resolve("copy")))
        .hasMessageContaining("lost or damaged");

    archive.secure(sha256, file);
    assertThat(objects.keys("files/")).hasSize(1);
    assertThat(archive.read(sha256, 0, 3)).isEqualTo(BYTES);
  }

  @Test
  void whatACrashedPutLeftGoesAfterADay() throws IOException {
    Path drafts = Files.createDirectories(folder.resolve(".unfinished"));
    Files.setLastModifiedTime(Files.write(drafts.resolve("old"), BYTES), FileTime.fromMillis(1));
    Files.write(drafts.resolve("new"), BYTES);
    Collector.collect(objects, 0, 0, List.of());
    assertThat(drafts.toFile().list()).containsExactly("new");
  }

  @Test
  void aDamagedFileIsNotUploaded() throws IOException {
    Files.write(file, new byte[] {9});
    assertThatThrownBy(() -> archive.upload(sha256, file)).hasMessageContaining("is damaged");
    assertThat(objects.keys("files/")).isEmpty();
  }

  static IntStream seeds() {
    return IntStream.range(0, 4);
  }

  /** Either side does whole turns between any two calls of the other. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noCollectorDeletesWhatIsHeldEvenWithoutAGrace(int seed) {
    Random random = new Random(seed);
    Runnable collect = () -> collectAndHeal(objects);
    for (int turn = 0; turn < 60; turn++) {
      if (random.nextBoolean()) {
        holdOrRelease(new Archive(interrupted(random, collect), "one", folder), random);
      } else {
        collectAndHeal(interrupted(random, () -> holdOrRelease(archive, random)));
      }
      if (root != null) {
        assertThat(archive.read(sha256, 0, 3)).isEqualTo(BYTES);
      }
    }
  }

  private void collectAndHeal(ObjectStore store) {
    Collector.collect(store, 0, 0, List.of())
        .misjudged()
        .forEach(new Archive(store, "one", folder)::heal);
  }

  private void holdOrRelease(Archive holder, Random random) {
    String former = root;
    root = null;
    if (former == null || random.nextInt(3) == 0) {
      root = "r" + roots++;
      holder.hold(root, Set.of(sha256));
    }
    if (former == null) {
      holder.upload(sha256, file);
    } else {
      holder.release(former);
    }
  }

  private ObjectStore interrupted(Random random, Runnable other) {
    return beforeEachCall(
        () -> {
          if (random.nextInt(3) == 0) {
            other.run();
          }
        });
  }

  private ObjectStore beforeEachCall(Runnable step) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              step.run();
              return ReflectionSupport.invokeMethod(method, objects, arguments);
            });
  }
}
