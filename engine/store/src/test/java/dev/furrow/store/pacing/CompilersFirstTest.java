package dev.furrow.store.pacing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilersFirstTest {
  /** In a process of its own, since nothing takes niceness back. */
  @Test
  void theCompilersComeFirstUntilTheNodeIsWarmAndBulkWorkStillYields() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process start =
        new ProcessBuilder(
                java, "-cp", System.getProperty("java.class.path"), Start.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<Integer> seen =
        new String(start.getInputStream().readAllBytes(), UTF_8)
            .lines()
            .map(Integer::valueOf)
            .toList();

    assertThat(seen.subList(0, 4)).isSorted().doesNotHaveDuplicates();
    assertThat(seen.get(3) - seen.get(2)).isEqualTo(Niceness.YIELDING);
    assertThat(seen.subList(4, seen.size())).hasSize(3).containsOnly(seen.get(2));
  }

  /** Prints the niceness of both compilers, of itself and of bulk work, and later of the three. */
  static final class Start {
    public static void main(String[] arguments) throws Exception {
      AtomicBoolean isWarm = new AtomicBoolean();
      CompilersFirst.until(isWarm::get);
      printCompilersAndSelf();
      Thread bulk =
          Background.BULK.threads("bulk").newThread(() -> print(Path.of("/proc/thread-self")));
      bulk.start();
      bulk.join();

      isWarm.set(true);
      while (CompilersFirst.holds()) {
        Thread.sleep(10);
      }
      printCompilersAndSelf();
    }

    private static void printCompilersAndSelf() throws IOException {
      for (String name : List.of("(C1 Compiler", "(C2 Compiler")) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
          print(threads.filter(thread -> stat(thread).contains(name)).findFirst().orElseThrow());
        }
      }
      print(Path.of("/proc/thread-self"));
    }

    private static void print(Path thread) {
      String stat = stat(thread);
      System.out.println(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }

    private static String stat(Path thread) {
      try {
        return Files.readString(thread.resolve("stat"));
      } catch (IOException _) {
        return ""; // It has ended.
      }
    }
  }
}
