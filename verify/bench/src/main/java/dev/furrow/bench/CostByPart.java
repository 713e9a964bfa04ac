package dev.furrow.bench;

import dev.furrow.bench.ThreadTimes.Cpu;
import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where a request's CPU goes, told by the names of the threads that took it. */
record CostByPart(Map<String, Cpu> threads) {
  private static final int KINDS_SHOWN = 20;

  /** A thread belongs to the first part that its name begins like. */
  private enum Part {
    /** The event loops' time in the kernel, which no name tells apart. */
    SOCKETS_AND_READS("(?!)"),
    SCORING("http|read|excess|slow|heavy|model|tls|cache"),
    KAFKA("kafka"),
    UPKEEP("upkeep|relief|purge|lend|store-(flush|merge|long|ageing)"),
    APPLYING("shard-job|store"),
    PEERS_AND_LOGS("peer|shard|wal|decision"),
    REGISTRY_AND_TICKS("registry|timeline|fed-catalog|catalog"),
    OTHER_CALLS("batch|ForkJoinPool|turn|metrics"),
    COLLECTOR("G1|GC |VM Thread"),
    COMPILERS("C[12] Compiler"),
    OTHER("");

    private final Pattern names;

    Part(String names) {
      this.names = Pattern.compile(names);
    }

    static Part of(String thread) {
      return Stream.of(values())
          .filter(part -> part.names.matcher(thread).lookingAt())
          .findFirst()
          .orElseThrow();
    }
  }

  /** Not a number if no thread could be seen. */
  double compilersShare() {
    double all = threads.values().stream().mapToDouble(Cpu::all).sum();
    return seconds().getOrDefault(Part.COMPILERS, 0.0) / all;
  }

  /**
   * The parts add up to the whole, since what no thread accounts for is put under "other".
   *
   * @param cost all that a request is charged, in seconds
   * @param upkeep the part of it that stands in for what upkeep's threads took meanwhile
   */
  void report(Report report, double answered, double cost, double upkeep) {
    if (threads.isEmpty()) {
      return;
    }
    Map<Part, Double> parts = seconds();
    parts.replaceAll((_, seconds) -> seconds / answered);
    parts.put(Part.UPKEEP, upkeep);
    parts.merge(Part.OTHER, cost - parts.values().stream().mapToDouble(x -> x).sum(), Double::sum);
    Report byPart = report.part("us_per_request");
    parts.forEach(
        (part, seconds) ->
            byPart.put(part.name().toLowerCase(Locale.ROOT), seconds * Times.SECOND));
    byPart.put("all", cost * Times.SECOND);
  }

  void describe(double answered, Progress progress) {
    progress.say(
        threads.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(Cpu::all).reversed()))
            .limit(KINDS_SHOWN)
            .map(
                kind ->
                    "%s %.1f"
                        .formatted(kind.getKey(), kind.getValue().all() * Times.SECOND / answered))
            .collect(Collectors.joining(", ", "microseconds a request, by thread: ", "")));
  }

  private Map<Part, Double> seconds() {
    Map<Part, Double> parts = new EnumMap<>(Part.class);
    threads.forEach(
        (name, cpu) -> {
          Part part = Part.of(name);
          parts.merge(part, cpu.user(), Double::sum);
          parts.merge(
              part == Part.SCORING ? Part.SOCKETS_AND_READS : part, cpu.kernel(), Double::sum);
        });
    return parts;
  }
}
