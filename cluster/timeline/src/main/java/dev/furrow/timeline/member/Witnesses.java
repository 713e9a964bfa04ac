package dev.furrow.timeline.member;

import static java.util.Comparator.comparing;

import dev.furrow.core.Times;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Standing;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.DiskReport;
import dev.furrow.timeline.wire.Dispute;
import dev.furrow.timeline.wire.Testimony;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the nodes that have answered, with seats or without, know of one history. */
record Witnesses(
    Map<String, Testimony> testimonies, Map<String, Dispute> disputes, List<Bookmark> stored) {
  /**
   * @param own of the member that asks, which heeds no lone member that its registry has outgrown
   */
  static Witnesses in(Map<String, DiskReport> reports, long history, Standing own) {
    Witnesses found = new Witnesses(new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
    reports.forEach(
        (node, report) -> {
          if (report.testimony() instanceof Testimony word
              && word.entry().history() == history
              && !isOutgrown(word, own)) {
            found.testimonies.put(node, word);
          }
          if (report.stored() instanceof Testimony word
              && word.entry().history() == history
              && !word.asClaim().isOverruled(own.term(), own.voters().size() <= 1)) {
            found.stored.add(word.entry());
          }
          if (report.dispute() instanceof Dispute dispute
              && dispute.last().history() == history
              && !dispute.asClaim().isOverruled(own.term(), own.voters().size() <= 1)) {
            found.disputes.put(node, dispute);
          }
        });
    return found;
  }

  private static boolean isOutgrown(Testimony word, Standing own) {
    return word.alone()
        && own.voters().size() > 1
        && LogPosition.eraOf(word.at().term()) <= LogPosition.eraOf(own.term());
  }

  Optional<Testimony> latest() {
    return testimonies.values().stream().max(comparing(Testimony::at));
  }

  /** What a log must reach. */
  LogPosition floor() {
    return Stream.concat(
            testimonies.values().stream().map(Testimony::at),
            disputes.values().stream().map(Dispute::floor))
        .reduce(LogPosition.START, LogPosition::orLater);
  }

  /** Not only the latest: an entry proves nothing of a log that lacks its leader. */
  List<Bookmark> entries() {
    return Stream.concat(testimonies.values().stream().map(Testimony::entry), stored.stream())
        .distinct()
        .toList();
  }

  long disputedAfter() {
    return disputes.values().stream().mapToLong(Dispute::sharedThrough).min().orElse(Times.NEVER);
  }

  /**
   * The nodes that were up when the registry stopped and have not answered. It may have gone on
   * with them after these disks were copied, unless one that has answered has run ever since.
   */
  List<String> missing(Map<String, DiskReport> reports) {
    // A list is as old as its node's own entry, whatever later one it has adopted.
    List<String> wereUp =
        reports.entrySet().stream()
            .filter(
                report ->
                    testimonies.get(report.getKey()) instanceof Testimony word
                        && !word.liveNodes().isEmpty())
            .map(Map.Entry::getValue)
            .max(
                comparing(
                    report ->
                        report.stored() instanceof Testimony own ? own.at() : LogPosition.START))
            .map(DiskReport::testimony)
            .map(Testimony::liveNodes)
            .orElse(List.of());
    boolean hasStayedUp =
        wereUp.stream()
            .filter(testimonies::containsKey)
            .anyMatch(node -> reports.get(node) instanceof DiskReport report && report.wasFed());
    return hasStayedUp
        ? List.of()
        : wereUp.stream().filter(node -> !reports.containsKey(node)).sorted().toList();
  }

  /** For an operator, once no log reaches the floor. */
  String objection() {
    if (!disputes.isEmpty()) {
      return "%s followed a registry that lacked entries which %s had seen"
          .formatted(disputes.keySet(), disputes.values().iterator().next().witness());
    }
    return testimonies.entrySet().stream()
        .max(comparing(witness -> witness.getValue().at()))
        .map(
            latest ->
                "No registry member has all the entries through %s, which %s knows to be committed"
                    .formatted(Times.format(latest.getValue().entry().time()), latest.getKey()))
        .orElse("No registry member has all the entries that were committed");
  }
}
