package dev.furrow.server.decisions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.SingleRows;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.ShardBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A spool that is closed with entries unsafe leaves what a killed process does. */
class SpoolTest {
  private static final TableSchema TABLE =
      TableSchema.source(
          1,
          "log",
          "entity",
          List.of(new Field("text", FieldType.STRING), new Field("number", FieldType.LONG)));

  @TempDir private Path folder;

  /** Its entries are safe when the test says so. */
  private static final class Log implements Spool.Backlog {
    final CompletableFuture<Void> safe = new CompletableFuture<>();
    final List<String> resent = new ArrayList<>();

    @Override
    public CompletableFuture<Void> resend(int shard, ShardWrite write) {
      RowBatch rows = write.rows();
      for (int row = 0; row < rows.size(); row++) {
        assertThat(rows.entity(row)).isEqualTo(EntityKey.of(rows.numericId(row)));
        assertThat(rows.eventTime(row)).isEqualTo(-rows.numericId(row));
        assertThat(rows.boxed(1, row)).isEqualTo(shard == 0 ? null : (Object) 7L);
        resent.add((String) rows.boxed(0, row));
      }
      return safe;
    }

    @Override
    public CompletableFuture<Void> secured() {
      return safe;
    }
  }

  private Spool start(Log log) {
    Spool spool = new Spool(folder, TABLE, log);
    spool.start();
    return spool;
  }

  private List<String> leftBy(Spool spool) {
    spool.close(/* isAllSafe= */ false);
    Log next = new Log();
    start(next).close(/* isAllSafe= */ false);
    return next.resent;
  }

  private static void write(Spool.Pen pen, int shard, String text) {
    long id = text.hashCode();
    Row row = new Row(2).entity(EntityKey.of(id)).time(-id).id(id).setString(0, text);
    Bytes.Writer entry = new Bytes.Writer().varint(shard);
    SingleRows.write(shard == 0 ? row : row.set(1, 7), SingleRows.areTexts(TABLE), entry);
    pen.write(entry.toArray(), 0, entry.size());
  }

  @Test
  void theNextProcessGetsEveryEntryOfEveryThread() {
    Spool spool = start(new Log());
    List<String> texts =
        IntStream.range(0, 4_000)
            .mapToObj(i -> i + "é".repeat(i % 500 == 0 ? 20_000 : i % 100))
            .toList();
    IntStream.range(0, 8)
        .parallel()
        .forEach(
            thread -> {
              Spool.Pen pen = spool.new Pen();
              texts.subList(500 * thread, 500 * thread + 500).forEach(text -> write(pen, 1, text));
            });

    assertThat(leftBy(spool).stream().sorted()).isEqualTo(texts.stream().sorted().toList());
  }

  @Test
  void aSheetKeepsItsEntriesUntilTheyAreSafe() {
    Spool spool = start(new Log());
    Spool.Pen pen = spool.new Pen();
    write(pen, 1, "waiting-q7x");

    CompletableFuture<Void> drained = spool.drain();

    write(pen, 1, "later-q7x");
    assertThat(leftBy(spool)).containsExactlyInAnyOrder("waiting-q7x", "later-q7x");
    assertThat(drained).isNotDone();
  }

  @Test
  void aDrainLeavesNoEntryInAnyFile() throws Exception {
    Spool killed = start(new Log());
    write(killed.new Pen(), 1, "former-q7x");
    killed.close(/* isAllSafe= */ false);
    Log log = new Log();
    Spool spool = start(log);
    write(spool.new Pen(), 1, "own-q7x");
    assertThat(contents()).contains("former-q7x", "own-q7x");

    CompletableFuture<Void> drained = spool.drain();
    log.safe.complete(null);

    drained.get(1, TimeUnit.MINUTES);
    assertThat(contents().contains("q7x")).isFalse();
    spool.close(/* isAllSafe= */ true);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aShortageOfMemoryCannotTakeASheetFromItsPens() throws IOException {
    Spool spool = start(new Log());

    assertThat(Files.readString(Path.of("/proc/self/smaps"), ISO_8859_1).split("\n(?=\\w+-)", -1))
        .anyMatch(mapping -> mapping.contains(folder.toString()) && mapping.contains(" lo "));
    spool.close(/* isAllSafe= */ true);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void afterAWriteBackThePagesAheadOfAPenAreWritableAgain() throws IOException {
    assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(folder).type()));
    // Another program's write-back may spoil a try.
    await().until(() -> dirtyKibAfterOneEntry(Files.createTempDirectory(folder, "try")) >= 256);
  }

  private static long dirtyKibAfterOneEntry(Path own) throws Exception {
    Spool spool = new Spool(own, TABLE, new Log());
    spool.start();
    try (Stream<Path> files = Files.list(own)) {
      for (Path file : files.toList()) {
        new SpoolFile(file).sync();
      }
    }
    List<String> sheets = mappingsIn(own).map(mapping -> mapping.split("-", 2)[0]).toList();
    write(spool.new Pen(), 0, "first");
    spool.close(/* isAllSafe= */ false); // It waits for the keeper, and leaves the mappings.
    return mappingsIn(own)
        .filter(mapping -> sheets.contains(mapping.split("-", 2)[0]))
        .flatMap(String::lines)
        .filter(line -> line.contains("_Dirty:") && !line.startsWith("Pss"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  private static Stream<String> mappingsIn(Path own) throws IOException {
    return Stream.of(
            Files.readString(Path.of("/proc/self/smaps"), ISO_8859_1).split("\n(?=\\w+-)", -1))
        .filter(mapping -> mapping.contains(own.toString()));
  }

  @Test
  void aCleanStopLeavesNothingToStore() {
    Spool spool = start(new Log());
    write(spool.new Pen(), 0, "stored");
    spool.close(/* isAllSafe= */ true);

    assertThat(leftBy(start(new Log()))).isEmpty();
  }

  @Test
  void anEntryThatCanBeKeptNowhereIsRefused() throws IOException {
    Path taken = Files.createFile(folder.resolve("no-folder"));
    Spool spool = new Spool(taken, TABLE, new Log());
    spool.start();
    Spool.Pen pen = spool.new Pen();

    assertThatThrownBy(() -> write(pen, 0, "text")).hasMessageContaining("try another node");

    Files.delete(taken);
    await().ignoreExceptions().untilAsserted(() -> write(pen, 0, "text"));
    spool.close(/* isAllSafe= */ true);
  }

  @Test
  void anEntryThatTheSpoolRefusesIsNotSentToItsShard() throws IOException {
    Spool spool = new Spool(Files.createFile(folder.resolve("no-folder")), TABLE, new Log());
    spool.start();
    Intake intake = new Intake(Decision.TABLE, new ShardBudget(1, () -> 1), spool.new Pen());
    Decision decision = IntakeBenchmark.decisionAbout(EntityKey.of(1), 0);

    assertThatThrownBy(() -> intake.add(decision, 0, /* spools= */ true))
        .hasMessageContaining("try another node");

    assertThat(intake.takeAll()).isEmpty();
    spool.close(/* isAllSafe= */ true);
  }

  @Test
  void damageCostsAtMostTheRestOfAThreadsPagesAndInventsNothing() throws IOException {
    Spool spool = start(new Log());
    for (int thread = 0; thread < 20; thread++) {
      write(spool.new Pen(), 0, "thread-" + thread);
    }
    spool.close(/* isAllSafe= */ false);
    SpoolFile file = null;
    for (Path path : files()) {
      file = new SpoolFile(path).read().isEmpty() ? file : new SpoolFile(path);
    }
    byte[] whole = Files.readAllBytes(file.path());
    List<String> all = rowsOf(file);
    SplittableRandom random = new SplittableRandom(1);

    for (int trial = 0; trial < 50; trial++) {
      byte[] damaged = whole.clone();
      damaged[4 * SpoolFile.PAGE_BYTES * random.nextInt(20) + random.nextInt(30)] ^=
          (byte) random.nextInt(1, 256);
      Files.write(file.path(), damaged);

      assertThat(rowsOf(file)).hasSize(19).isSubsetOf(all);
    }
  }

  private static List<String> rowsOf(SpoolFile file) throws IOException {
    return file.read().stream().map(entry -> new String(entry.row(), ISO_8859_1)).toList();
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    }
  }

  private String contents() throws IOException {
    StringBuilder all = new StringBuilder();
    for (Path path : files()) {
      try {
        all.append(Files.readString(path, ISO_8859_1));
      } catch (NoSuchFileException _) {
        // It was renewed meanwhile.
      }
    }
    return all.toString();
  }
}
