package dev.furrow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.server.scheduling.SharedPools;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class InheritedNicenessTest {
  /** In a new JVM, whose pools have no threads yet. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aPoolDoesNotYieldForHavingGotItsFirstTaskFromBatchWork() throws Exception {
    Process jvm =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                InheritedNicenessTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both futures are joined.
  static void main() {
    SharedPools.fill();
    try (Workers workers = new Workers()) {
      Map<String, Executor> pools =
          Map.of(
              "read", workers.interactive(),
              "common", ForkJoinPool.commonPool(),
              "virtual", Thread::startVirtualThread);
      Map<String, Integer> above = new TreeMap<>();
      pools.forEach(
          (name, pool) ->
              above.put(
                  name,
                  CompletableFuture.supplyAsync(
                              () ->
                                  CompletableFuture.supplyAsync(InheritedNicenessTest::nice, pool),
                              workers.background())
                          .join()
                          .join()
                      - nice()));
      assertThat(above).isEqualTo(Map.of("read", 0, "common", 0, "virtual", 0));
    }
  }

  private static int nice() {
    try {
      String stat = Files.readString(Path.of("/proc/thread-self/stat"));
      return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
