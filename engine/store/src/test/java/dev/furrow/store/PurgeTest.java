package dev.furrow.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TextColumn;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.engine.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a purge leaves in a store's files. {@link StoreModelTest} checks what it leaves to reads.
 */
class PurgeTest {
  private static final int TABLE = 16;
  private static final EntityKey ERASED = EntityKey.of("erased-key");
  private static final EntityKey OTHER = EntityKey.of("other-key");

  @TempDir Path folder;
  private TestArchive archive;
  private Harness harness;
  private LocalNeed need = LocalNeed.EVERYTHING;
  private long lastId;

  @BeforeEach
  void plant() {
    archive = new TestArchive(folder);
    Storage storage = new Storage(64 << 20, 1, SegmentHook.NONE, 20_000);
    storage.useArchive(archive.cache);
    harness = new Harness(folder.resolve("store"), storage);
    write(ERASED, "only-its-own", "only-its-own", "shared-text");
    write(OTHER, "shared-text");
  }

  @AfterEach
  void close() {
    harness.close();
    assertThat(harness.damage).isEmpty();
  }

  @Test
  void runsSpillsAndDictionariesLoseTheKeyAndItsOwnTexts() throws IOException {
    harness.flush();
    write(ERASED, "only-in-a-spill".repeat(9));
    harness.save();
    assertThat(files(harness.folder)).contains("erased-key", "only-its-own", "only-in-a-spill");

    purge(harness.store, archive);

    assertThat(files(harness.folder)).doesNotContain("erased-key", "only-i").contains("other-key");
    harness.restart();
    assertThat(texts(harness.store, OTHER)).containsExactly("shared-text");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTextThatComesAgainHasTheCodeOfACopyThatNeverForgotIt(boolean restarts) throws IOException {
    purge(harness.store, archive);
    if (restarts) {
      harness.restart();
    }
    write(OTHER, "a-new-one", "only-its-own");
    ShardStore late = harness.reopen(folder.resolve("late"), Heritage.NONE);
    purge(late, archive);
    harness.save();
    harness.restart();

    assertThat(texts(harness.store, OTHER))
        .containsExactly("shared-text", "a-new-one", "only-its-own");
    assertThat(files(harness.folder, ".dict")).isEqualTo(files(folder.resolve("late"), ".dict"));
  }

  @Test
  void aTextThatArrivesWhileTheRunsAreSearchedIsKept() {
    StringDictionary dictionary = new StringDictionary();
    TextColumn texts =
        Written.batch(
                List.of(FieldType.STRING), List.of(row(OTHER, "late"), row(OTHER, "x".repeat(40))))
            .texts(0);
    for (int i = 0; i < 2; i++) {
      dictionary.encode(texts.bytes(), texts.offset(0), texts.length(0), 9);
    }
    BitSet unused = dictionary.doubtAll();

    long[] code = {0};
    dictionary.findUsual(texts.values(), 0, 1, code, 0);
    if (code[0] == StringDictionary.NO_CODE) {
      dictionary.encode(texts.bytes(), texts.offset(0), texts.length(0), 9);
    }
    dictionary.forget(unused);

    assertThat(dictionary.state().forgotten().isEmpty()).isTrue();
  }

  @Test
  void aSnapshotFromBeforeKeepsTheStoreFromCountingAsPurged() {
    harness.flush();
    try (Snapshot _ = harness.store.snapshot()) {
      purge(harness.store, archive);
      assertThat(harness.store.isPurged(harness.now)).isFalse();
    }
    try (Snapshot _ = harness.store.snapshot()) {
      assertThat(harness.store.isPurged(harness.now)).isTrue();
    }
  }

  @Test
  void oneArchivedFileIsReplacedAndAPurgeThatFailedIsRunAgain() throws IOException {
    for (int i = 0; i < 2_000; i++) {
      write(EntityKey.of(i), "common");
    }
    harness.tick(20 * Times.DAY);
    harness.flush();
    harness.store.compact().join();
    need =
        new LocalNeed(
            harness.now, Times.BEGINNING, harness.now, LocalNeed.Carry.NEWEST_EVENT, harness.now);
    harness.store.archived().shed(_ -> need, archive);
    List<FileSet.File> before = harness.store.archived().files();
    assertThat(files(harness.folder, ".carried")).contains("erased-key");

    assertThatThrownBy(() -> purge(harness.store, _ -> false)).hasMessageContaining("archive");
    harness.restart();
    assertThat(harness.store.purgeMark())
        .isEqualTo(new PurgeProgress(harness.now, 0, Map.of(), Map.of()));
    assertThat(harness.store.isPurged(harness.now)).isFalse();
    purge(harness.store, archive);

    List<FileSet.File> after = harness.store.archived().files();
    assertThat(after).hasSizeGreaterThan(2).filteredOn(file -> !before.contains(file)).hasSize(1);
    for (FileSet.File file : after) {
      assertThat(files(folder.resolve("files/" + file.sha256())))
          .isNotEmpty()
          .doesNotContain("erased-key");
    }
    assertThat(files(harness.folder)).doesNotContain("erased-key", "only-its-own");
    harness.restart();
    archive.whileAway(() -> assertThat(texts(harness.store, OTHER)).containsExactly("shared-text"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChildLosesItsSiblingsRowsIfTheyMayNameAnErasedKey(boolean mayName) throws IOException {
    harness.tick(20 * Times.DAY);
    harness.flush();
    harness.store.compact().join();
    need =
        new LocalNeed(
            harness.now, Times.BEGINNING, harness.now, LocalNeed.Carry.NEWEST_EVENT, harness.now);
    harness.store.archived().shed(_ -> need, archive);
    harness.save();
    var own = new HashRange(OTHER.hash(), OTHER.hash());
    Removal removal =
        new Removal() {
          @Override
          public Rule of(int tableId) {
            return null;
          }

          @Override
          public boolean mayNameErased(int tableId) {
            return mayName;
          }
        };

    Path childsFolder = folder.resolve("child");
    try (ShardStore child =
        harness.fork(childsFolder, new Heritage(own, Heritage.Birth.LOWER_HALF, () -> 0))) {
      child.purge(new PurgeOrder(harness.now, removal, Map.of(), _ -> need, archive, () -> {}));

      assertThat(files(childsFolder, ".dict").contains("only-its-own")).isEqualTo(!mayName);
      assertThat(texts(child, OTHER)).containsExactly("shared-text");
    }
  }

  private void purge(ShardStore store, ArchivedRuns.Custodian custodian) {
    Removal.Rule rule = entity -> entity.equals(ERASED) ? _ -> true : null;
    store.purge(new PurgeOrder(harness.now, _ -> rule, Map.of(), _ -> need, custodian, () -> {}));
  }

  private void write(EntityKey entity, String... texts) {
    harness.write(
        TABLE,
        LoadState.STREAMED,
        List.of(FieldType.STRING),
        Stream.of(texts).map(text -> row(entity, text)).toList());
  }

  private Written row(EntityKey entity, String text) {
    return new Written(entity, Harness.START, ++lastId, false, Times.NEVER, List.of(text));
  }

  private List<Object> texts(ShardStore store, EntityKey entity) {
    List<Object> found = new ArrayList<>();
    store.history(TABLE, entity, TimeRange.ALL, harness.sight(), row -> found.add(row.value(0)));
    return found;
  }

  private static String files(Path folder) throws IOException {
    return files(folder, "");
  }

  static String files(Path folder, String suffix) throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(file -> file.toString().endsWith(suffix)).toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }
}
