package dev.furrow.server.decisions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.SingleRows;
import dev.furrow.replication.ShardBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each decision is about the entity with its shard's number. */
@Timeout(120)
class LateEntriesTest {
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final Intake intake =
      new Intake(Decision.TABLE, new ShardBudget(Long.MAX_VALUE, () -> 4), null);

  @TempDir private Path parent;
  private Path folder;
  private LateEntries late;

  @BeforeEach
  void open() {
    folder = parent.resolve("spool");
    late = new LateEntries(folder, Decision.TABLE, writer);
  }

  @AfterEach
  void close() {
    onWriter(() -> late.close(/* isAllSafe= */ false));
    writer.close();
  }

  @Test
  void nothingIsSyncedWhileTheShardsKeepUp() {
    CompletableFuture<Void> stored = decide(0);
    beat();
    stored.complete(null);
    beat();

    assertThat(secured()).isDone();
    assertThat(folder).doesNotExist();
  }

  @Test
  void theNextBeatSyncsOnlyTheEntriesOfShardsThatAreLate() throws IOException {
    CompletableFuture<Void> prompt = decide(0);
    CompletableFuture<Void> first = decide(1);
    beat();
    prompt.complete(null);
    CompletableFuture<Void> firstSecured = secured();
    CompletableFuture<Void> second = decide(2);
    assertThat(firstSecured).isNotDone();

    beat();
    firstSecured.join();
    assertThat(onDisk()).containsExactly(1);

    beat();
    secured().join();
    assertThat(onDisk()).containsExactly(1, 2);

    first.complete(null);
    CompletableFuture<Void> drained = late.drain();
    assertThat(onDisk()).contains(2);
    second.complete(null);
    drained.join();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDrainDoesNotWaitForLaterEntries() throws IOException {
    CompletableFuture<Void> first = decide(1);
    beatTwiceAndSync();
    CompletableFuture<Void> drained = late.drain();
    var _ = decide(2);
    beatTwiceAndSync();

    first.complete(null);

    drained.join();
    assertThat(onDisk()).containsExactly(2);
  }

  @Test
  void entriesThatTheDiskRefusedAreSyncedOnceItTakesThem() throws IOException {
    Files.createFile(folder);
    var _ = decide(3);
    beat();
    beat();
    CompletableFuture<Void> secured = secured();
    late.drain().join();
    assertThat(secured).isNotDone();

    Files.delete(folder);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              beat();
              return secured.isDone();
            });
    assertThat(onDisk()).containsExactly(3);
  }

  private CompletableFuture<Void> decide(int shard) {
    return intake.add(
        IntakeBenchmark.decisionAbout(EntityKey.of(shard), 0), shard, /* spools= */ false);
  }

  private void beat() {
    onWriter(
        () -> {
          intake.takeAll().forEach(late::add);
          late.endBeat();
        });
  }

  private void beatTwiceAndSync() {
    beat();
    beat();
    secured().join();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The inner future is returned.
  private CompletableFuture<Void> secured() {
    return CompletableFuture.supplyAsync(late::secured, writer).join();
  }

  private void onWriter(Runnable work) {
    CompletableFuture.runAsync(work, writer).join();
  }

  private List<Integer> onDisk() throws IOException {
    List<Integer> shards = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        for (SpoolFile.Entry entry : new SpoolFile(file).read()) {
          Row row = new Row(Decision.TABLE.fields().size());
          Bytes.Reader bytes = new Bytes.Reader(entry.row());
          SingleRows.read(bytes, row);
          assertThat(bytes.remaining()).isZero();
          shards.add(entry.shard());
        }
      }
    }
    return shards;
  }
}
