package dev.furrow.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import dev.furrow.core.DataPlace;
import dev.furrow.core.FurrowException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The one place that decides how a node's JVM is started, locally and in production. */
public final class NodeJvm {
  static final String VECTOR_MODULE = "--add-modules=jdk.incubator.vector";

  private static final String MAIN_CLASS = "dev.furrow.server.Main";
  private static final String OPTIONS_VARIABLE = "FURROW_NODE_JAVA_OPTS";
  private static final String MEMORY_VARIABLE = "FURROW_NODE_MEMORY_MIB";
  private static final String WHOLE_HEAP = "-XX:+AlwaysPreTouch";
  private static final long MIN_HEAP_MIB = 96;
  private static final long MAX_HEAP_MIB = 8192;
  private static final long SMALL_HEAP_MIB = 256;
  private static final long LARGE_HEAP_MIB = 1024;
  private static final long ROOMY_MIB = 4096;
  private static final long LEAST_MIB_FOR_CACHE = 2048;
  private static final long JVM_MIB = 512;
  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");
  private static final Pattern HEAP_OPTION = Pattern.compile("-Xmx(\\d{1,9})([mMgG])");

  private NodeJvm() {}

  /** The command that runs a node which has this machine, or container, to itself. */
  public static List<String> command(Path dataFolder, List<String> arguments) {
    return command(1, dataFolder, keepingItsHeap(memoryMib(1)), arguments);
  }

  /**
   * The command that runs a node as one of {@code nodesOnMachine} that share this machine equally.
   * The given options override the defaults, and those in {@code FURROW_NODE_JAVA_OPTS} both.
   */
  static List<String> command(
      int nodesOnMachine, Path dataFolder, List<String> jvmOptions, List<String> arguments) {
    int cores = Runtime.getRuntime().availableProcessors() / nodesOnMachine;
    List<String> options = new ArrayList<>(markingCrashes(dataFolder));
    options.addAll(loopsFor(Runtime.getRuntime().availableProcessors()));
    options.addAll(jvmOptions);
    Pattern.compile("\\s+")
        .splitAsStream(System.getenv().getOrDefault(OPTIONS_VARIABLE, ""))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return Program.NODE.command(
        StartCache.applyTo(options(memoryMib(nodesOnMachine), cores, options)),
        MAIN_CLASS,
        arguments);
  }

  /**
   * No Java code runs once the JVM has failed or run out of memory, so a shell leaves the mark that
   * tells these from a kill.
   */
  static List<String> markingCrashes(Path dataFolder) {
    StringBuilder path = new StringBuilder();
    // The JVM and the shell each give some characters a meaning.
    for (byte one : DataPlace.CRASHED.in(dataFolder).toAbsolutePath().toString().getBytes(UTF_8)) {
      boolean isPlain = one == '/' || (one > 0 && Character.isLetterOrDigit(one));
      path.append(isPlain ? Character.toString(one) : "\\%03o".formatted(one & 0xff));
    }
    String mark = ": >\"$(printf '" + path + "')\"";
    return List.of("-XX:OnOutOfMemoryError=" + mark, "-XX:OnError=" + mark);
  }

  /** The options that {@link #command(Path, List)} would choose on a machine of this size. */
  public static List<String> asIfAlone(long memoryMib, int cores) {
    // The collector is left open, so that FURROW_NODE_JAVA_OPTS can still choose another.
    return Stream.concat(
            options(memoryMib, cores, keepingItsHeap(memoryMib)).stream(), loopsFor(cores).stream())
        .filter(option -> !COLLECTOR_OPTION.matcher(option).matches())
        .toList();
  }

  /** The JVM is told of two cores at least, but two loops on one would only wait for each other. */
  private static List<String> loopsFor(int cores) {
    return cores == 1 ? List.of("-Dfurrow.loops=1") : List.of();
  }

  /**
   * Huge pages spare the processor most walks of the page table. Finding one can stall a thread, so
   * the whole heap is taken at the start and never given back.
   */
  private static List<String> keepingItsHeap(long memoryMib) {
    // Off by default under 4 GiB and on a shared machine, since it takes the whole heap.
    // No gain was found for huge pages alone (121 against 118 µs, and 144 against 144). Give a node
    // 4 GiB and its own machine to turn them on. See journal/read-speed.md and journal/jvm.md.
    return memoryMib < ROOMY_MIB || !System.getProperty("os.name").equals("Linux")
        ? List.of()
        : List.of(
            "-XX:InitialRAMPercentage=100",
            "-XX:MaxHeapFreeRatio=100",
            WHOLE_HEAP,
            "-XX:+UseTransparentHugePages");
  }

  private static long memoryMib(int nodesOnMachine) {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return statedMemoryMib().orElse((bytes >> 20) / nodesOnMachine);
  }

  private static Optional<Long> statedMemoryMib() {
    String stated = System.getenv(MEMORY_VARIABLE);
    if (stated != null && !stated.matches("[1-9]\\d{0,8}")) {
      throw FurrowException.badInput(MEMORY_VARIABLE + " takes a number of MiB, such as 256");
    }
    return Optional.ofNullable(stated).map(Long::valueOf);
  }

  /** The command for a short job on the node's class path, such as {@code init}. */
  public static List<String> toolCommand(List<String> arguments) {
    return Program.NODE.command(
        List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"), MAIN_CLASS, arguments);
  }

  /** The options for a node that has this much of a machine. */
  static List<String> options(long memoryMib, int cores, List<String> overrides) {
    // A quarter for the heap and as much for direct buffers; the rest caches segments.
    long heapMib = Math.clamp(memoryMib / 4, MIN_HEAP_MIB, MAX_HEAP_MIB);
    boolean smallest = heapMib == MIN_HEAP_MIB;
    List<String> options = new ArrayList<>();
    options.add("-Xmx" + heapMib + "m");
    // Direct reads are off by default on a smaller node, which has no memory to spare for a cache.
    // Once files outgrew memory they answered 4,503 requests a second, against 2,443 and 505; that
    // gain was not measured under 2 GiB. Set furrow.cacheBytes there if its scores wait for the
    // disk. See journal/direct-reads.md.
    if (memoryMib >= LEAST_MIB_FOR_CACHE) {
      // The node takes this only once its files have outgrown the page cache.
      long restMib = Math.max(0, memoryMib - heapMibAfter(overrides, heapMib));
      options.add("-Dfurrow.cacheBytes=" + ((restMib * 2 / 5) << 20));
      // Recent events, which fill this only on a busy node. Buffers may take as much as the heap.
      long spareMib = restMib - heapMibAfter(overrides, heapMib) - JVM_MIB;
      options.add("-Dfurrow.tailBytes=" + ((Math.max(MIN_HEAP_MIB, spareMib) / 2) << 20));
    }
    options.add("-XX:ActiveProcessorCount=" + (smallest ? 2 : Math.max(2, cores)));
    options.add("-XX:+ExitOnOutOfMemoryError");
    options.add("-XX:+UseCompactObjectHeaders");
    // Otherwise a young node collects its whole heap three times, only for having loaded classes.
    options.add("-XX:MetaspaceSize=160m");
    if (cores == 0) {
      // Off where each node has a core, since it only slows the start. See
      // journal/short-mix-on-two-cores.md.
      options.add("-Dfurrow.gentleStart=true");
    }
    // Counters in a mapped file would make collections wait for a busy disk.
    options.add("-XX:+PerfDisableSharedMem");
    // Netty would take a stack trace of one buffer in 128.
    options.add("-Dio.netty.leakDetection.level=disabled");
    if (overrides.stream().noneMatch(COLLECTOR_OPTION.asMatchPredicate())) {
      options.addAll(collector(heapMibAfter(overrides, heapMib), overrides.contains(WHOLE_HEAP)));
    }
    if (smallest) {
      // To fit in 256 MiB, do without the optimizing compiler and hand freed memory back.
      options.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:TrimNativeHeapInterval=10000"));
    }
    boolean optimizes =
        !smallest && overrides.stream().noneMatch(option -> option.contains("TieredStopAtLevel"));
    if (optimizes) {
      // The compiler shares its cores with requests, and deeper inlining costs more than it saves.
      options.addAll(
          List.of("-XX:FreqInlineSize=150", "-XX:InlineSmallCode=1500", "-XX:MaxInlineLevel=9"));
      options.add("-XX:CompileCommand=quiet");
      RareCode.leftToTheFirstCompiler().forEach(options::add);
      SharedCode.compiledOnce().forEach(options::add);
    }
    // Vectors are off by default on one core, where their slow start made requests time out. Their
    // gain was measured only along with other changes. Give the node a second core to turn them on.
    // See journal/read-speed.md.
    if (optimizes && cores >= 2) {
      // Getting the vector kernels compiled takes a core for half a second.
      options.add(VECTOR_MODULE);
      // Compiled apart, the vector code stays fast while one of its callers is being recompiled.
      options.add("-XX:CompileCommand=dontinline,dev.furrow.features.fold.VectorKernels::*");
      options.add("-XX:CompileCommand=dontinline,dev.furrow.store.block.VectorUnpacker::*");
    }
    options.addAll(overrides);
    return options;
  }

  private static long heapMibAfter(List<String> overrides, long defaultMib) {
    long heapMib = defaultMib;
    for (String option : overrides) {
      Matcher heap = HEAP_OPTION.matcher(option);
      if (heap.matches()) {
        heapMib = Long.parseLong(heap.group(1)) * (heap.group(2).equalsIgnoreCase("g") ? 1024 : 1);
      }
    }
    return heapMib;
  }

  /**
   * G1's pauses are a few milliseconds, and the collectors without pauses cost more CPU. In its
   * smallest regions, G1 never copies the tails' larger arrays. See journal/pauses.md.
   */
  private static List<String> collector(long heapMib, boolean hasWholeHeap) {
    if (heapMib <= SMALL_HEAP_MIB) {
      return List.of("-XX:+UseSerialGC");
    }
    List<String> options =
        new ArrayList<>(
            List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=5", "-XX:G1HeapRegionSize=1m"));
    if (heapMib >= LARGE_HEAP_MIB) {
      // Missing its goal, G1 would collect as often as it can, though most of a pause is fixed
      // cost.
      options.addAll(
          List.of(
              "-XX:+UnlockExperimentalVMOptions",
              "-XX:G1NewSizePercent=" + (hasWholeHeap ? 60 : 30),
              "-XX:MaxTenuringThreshold=1"));
      if (hasWholeHeap) {
        // The young generation gives way as the old one grows. G1 would rather mark without end.
        options.addAll(
            List.of(
                "-XX:-G1UseAdaptiveIHOP",
                "-XX:InitiatingHeapOccupancyPercent=60",
                "-XX:G1ReservePercent=20"));
      }
      // A node's first minutes of compiling would set off a marking of the heap, with a pause of 40
      // to 50 ms, only to free old code. That can wait until half of the code cache has been taken.
      options.add("-XX:SweeperThreshold=50");
    }
    return options;
  }
}
