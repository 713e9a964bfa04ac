import java.lang.management.ManagementFactory;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/**
 * Times several builds in one process, by turns of a few milliseconds, so that a noisy machine
 * slows all alike. It fails if two give different bits. In a cold round, other work pushes
 * everything out of the core's own caches before each step, as it does on a node.
 */
public class ByTurns {
  public interface Build {
    /** Returns a digest of the score and its values, and sets the time of each of three steps. */
    long score(int model, int borrower, Runnable otherWork, long[] nanos);

    long deviceReads();

    /** Moves on by 64 ms, in which a busy key gets more events. */
    void beat();

    long scoreBusy(int model);

    /** Writes one shard's summaries again. */
    void summarise();
  }

  static final com.sun.management.ThreadMXBean THREAD =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final int TURN = 50;
  static final long[] OTHER_WORK = new long[4 << 20];
  static int otherWorkAt;
  static byte[] garbage;
  static List<Build> builds;

  /** Takes a folder with a copy of a node's for each build, and then a class path for each build. */
  public static void main(String[] args) throws Exception {
    builds = IntStream.range(1, args.length).parallel().mapToObj(i -> open(args[0] + "/" + i, args[i])).toList();
    for (int round = 0; round < Integer.getInteger("warmUps", 3); round++) {
      for (int i = 0; round == 1 && i < 20_000; i++) {
        garbage = new byte[64 << 10]; // so that the collector moves the plans, as in a node
      }
      builds.parallelStream().forEach(build -> warmUp(build));
    }
    for (String kind : System.getProperty("rounds", "warm,cold").split(",")) {
      profile("start,event=cpu,interval=200us,cstack=no");
      if (kind.equals("busy")) {
        busyRound();
      } else if (kind.equals("summaries")) {
        summariesRound();
      } else {
        round(kind, Integer.getInteger("count", 2_000));
      }
      profile("stop,collapsed,file=" + System.getProperty("profiles") + kind + ".txt");
    }
    System.exit(0);
  }

  /** With async-profiler's jar on the class path, {@code -Dprofiles} starts its files' names. */
  static void profile(String command) throws Exception {
    if (System.getProperty("profiles") != null) {
      Class<?> profiler = Class.forName("one.profiler.AsyncProfiler");
      profiler.getMethod("execute", String.class).invoke(profiler.getMethod("getInstance").invoke(null), command);
    }
  }

  static Build open(String node, String classPath) {
    try {
      List<URL> urls = new ArrayList<>();
      for (String entry : classPath.split(":")) {
        urls.add(Path.of(entry).toUri().toURL());
      }
      ClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), ByTurns.class.getClassLoader());
      return (Build) loader.loadClass("Scores").getConstructor(Path.class).newInstance(Path.of(node));
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static void warmUp(Build build) {
    Random random = new Random();
    for (int i = 0; i < 10_000; i++) {
      build.score(random.nextInt(1 << 30), random.nextInt(1 << 30), () -> {}, new long[3]);
    }
  }

  /**
   * @param kind "cold", "warm", or "same", which asks one question all through each turn
   */
  static void round(String kind, int count) {
    Runnable otherWork = kind.equals("cold") ? ByTurns::doOtherWork : () -> {};
    long[][][] nanos = new long[builds.size()][count][3];
    long[][] digests = new long[builds.size()][count];
    long[] allocated = new long[builds.size()];
    long[] reads = builds.stream().mapToLong(Build::deviceReads).toArray();
    for (int first = 0; first < count; first += TURN) {
      for (int build = 0; build < builds.size(); build++) {
        allocated[build] -= THREAD.getCurrentThreadAllocatedBytes();
        for (int i = first; i < first + TURN; i++) {
          SplittableRandom random = new SplittableRandom(kind.equals("same") ? first : i);
          digests[build][i] =
              builds.get(build).score(random.nextInt(1 << 30), random.nextInt(1 << 30), otherWork, nanos[build][i]);
        }
        allocated[build] += THREAD.getCurrentThreadAllocatedBytes();
      }
    }
    // A question is left out if the thread lost its core during any build's answer.
    int[] kept =
        IntStream.range(0, count)
            .filter(i -> Stream.of(nanos).allMatch(of -> LongStream.of(of[i]).sum() < 500_000))
            .toArray();
    for (int build = 0; build < builds.size(); build++) {
      double[] means = {mean(nanos[build], kept, 0), mean(nanos[build], kept, 1), mean(nanos[build], kept, 2)};
      System.out.printf(
          "%s, build %d: prefetch %.1f, read %.1f, model %.1f, all %.1f us; %.2f device reads, %d B of garbage%n",
          kind, build, means[0], means[1], means[2], DoubleStream.of(means).sum(),
          (builds.get(build).deviceReads() - reads[build]) / (double) count, allocated[build] / count);
      if (!Arrays.equals(digests[0], digests[build])) {
        throw new AssertionError("build " + build + " gives other bits");
      }
    }
  }

  /** 16 s of a node's share of a busy key's scores. The first round builds the live folds. */
  static void busyRound() {
    long[] nanos = new long[builds.size()];
    long[] digests = new long[builds.size()];
    for (int beat = 0; beat < 250; beat++) {
      for (int build = 0; build < builds.size(); build++) {
        builds.get(build).beat();
        Random random = new Random(beat);
        for (int i = 0; i < 8; i++) {
          doOtherWork();
          nanos[build] -= THREAD.getCurrentThreadCpuTime();
          digests[build] += builds.get(build).scoreBusy(random.nextInt(1 << 30));
          nanos[build] += THREAD.getCurrentThreadCpuTime();
        }
      }
    }
    System.out.println("busy, us of each build: " + LongStream.of(nanos).mapToObj(all -> all / 2_000_000).toList());
    if (LongStream.of(digests).distinct().count() > 1) {
      throw new AssertionError("the builds give other bits");
    }
  }

  static void summariesRound() {
    long[] nanos = new long[builds.size()];
    for (int turn = 0; turn < 10; turn++) {
      for (int build = 0; build < builds.size(); build++) {
        nanos[build] -= THREAD.getCurrentThreadCpuTime();
        builds.get(build).summarise();
        nanos[build] += THREAD.getCurrentThreadCpuTime();
      }
    }
    System.out.println("summaries, ms of each build: " + LongStream.of(nanos).mapToObj(all -> all / 100_000 / 100.0).toList());
  }

  static double mean(long[][] nanos, int[] kept, int step) {
    return IntStream.of(kept).mapToLong(i -> nanos[i][step]).average().orElse(0) / 1e3;
  }

  static void doOtherWork() {
    for (int line = 0; line < (4 << 20) / 64; line++) {
      OTHER_WORK[otherWorkAt = (otherWorkAt + 8) & (OTHER_WORK.length - 1)]++;
    }
  }
}
