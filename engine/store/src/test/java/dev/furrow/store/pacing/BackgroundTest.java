package dev.furrow.store.pacing;

import static dev.furrow.store.pacing.Background.BULK;
import static dev.furrow.store.pacing.Background.UPKEEP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.store.bytes.FileOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackgroundTest {
  private static final long MS = 1_000_000;

  @AfterEach
  void lift() {
    for (Allowance allowance : List.of(UPKEEP.cpu(), UPKEEP.disk())) {
      allowance.limitTo(Double.POSITIVE_INFINITY, 0);
    }
  }

  @Test
  void threadsShareOneAllowance() throws Exception {
    long began = System.nanoTime();
    limit(UPKEEP.cpu(), 100 * MS);

    try (ExecutorService pool = UPKEEP.pool("test", 4)) {
      Callable<Boolean> job = () -> compute(10 * MS);
      for (Future<Boolean> done : pool.invokeAll(List.of(job, job, job, job))) {
        done.get();
      }
    }

    assertThat(System.nanoTime() - began).isGreaterThan(300 * MS);
  }

  @Test
  void aThreadWaitsForWhatAnotherProcessHasUsed() {
    long began = System.nanoTime();
    limit(UPKEEP.cpu(), 100 * MS);
    var _ = UPKEEP.cpu().takeUsed();

    UPKEEP.run(() -> false, () -> Background.payFor(30 * MS));

    assertThat(UPKEEP.cpu().takeUsed()).isGreaterThanOrEqualTo(30 * MS);
    assertThat(System.nanoTime() - began).isGreaterThan(250 * MS);
  }

  @Test
  void workThatIsDueOrOfNoRankIsNeverHeldBack() {
    limit(UPKEEP.cpu(), 1);

    // Each of the 200 slices would wait for half a second.
    assertThat(UPKEEP.call(() -> true, () -> compute(100 * MS))).isTrue();
    assertThat(compute(100 * MS)).isTrue();
  }

  @Test
  void aLimitThatIsNotRenewedEnds() {
    UPKEEP.cpu().limitTo(1, System.nanoTime());

    assertThat(UPKEEP.call(() -> false, () -> compute(100 * MS))).isTrue();
  }

  @Test
  void aFileIsWrittenAtTheDisksAllowance(@TempDir Path folder) {
    long began = System.nanoTime();
    limit(UPKEEP.disk(), 8 << 20);

    UPKEEP.run(
        () -> false,
        () -> {
          try (FileOutput out = new FileOutput(folder.resolve("file"))) {
            while (out.position() < 4 << 20) {
              out.buffer().fixed(0, 8);
              out.drainIfFull();
            }
            out.sync();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });

    assertThat(System.nanoTime() - began).isGreaterThan(400 * MS);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyBulkThreadsAreNiceAndOneThatAnotherStartsIsNoNicer() throws Exception {
    int usual = niceValue();
    try (ExecutorService upkeep = UPKEEP.pool("test", 1)) {
      assertThat(inBulk(() -> upkeep.submit(BackgroundTest::niceValue).get())).isEqualTo(usual);
    }
    assertThat(inBulk(() -> inBulk(BackgroundTest::niceValue)))
        .isEqualTo(inBulk(BackgroundTest::niceValue))
        .isGreaterThanOrEqualTo(10);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aChildProcessBecomesAsNiceAsABulkThread() throws Exception {
    Process child = new ProcessBuilder("cat").start();
    try {
      Niceness.lowerChild(child.pid());
      assertThat(niceValueOf(Long.toString(child.pid())))
          .isEqualTo(inBulk(BackgroundTest::niceValue));
    } finally {
      child.destroy();
    }
  }

  /** For longer than any test takes. */
  private static void limit(Allowance allowance, double perSecond) {
    allowance.limitTo(perSecond, System.nanoTime(), Duration.ofHours(1).toNanos());
  }

  private static boolean compute(long nanos) {
    long end = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + nanos;
    while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < end) {
      Background.pace();
    }
    return true;
  }

  private static int inBulk(Callable<Integer> job) throws Exception {
    try (ExecutorService thread = BULK.pool("test", 1)) {
      return thread.submit(job).get();
    }
  }

  private static int niceValue() throws IOException {
    return niceValueOf("thread-self");
  }

  private static int niceValueOf(String task) throws IOException {
    return Integer.parseInt(Files.readString(Path.of("/proc", task, "stat")).split(" ", -1)[18]);
  }
}
