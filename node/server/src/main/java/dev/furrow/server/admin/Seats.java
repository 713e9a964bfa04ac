package dev.furrow.server.admin;

import dev.furrow.core.FurrowException;
import dev.furrow.registry.Command;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.TimelyChanges;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A seat in the registry counts toward its majority, whether or not anyone fills it. */
final class Seats {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(100);

  private Seats() {}

  /** Null if every member can vote. */
  static @Nullable String problem(
      List<String> members, Predicate<String> answers, Predicate<String> canVote) {
    List<String> silent = members.stream().filter(answers.negate()).sorted().toList();
    // Without a majority nobody can vote, so the others are not to blame.
    List<String> absent =
        2 * silent.size() >= members.size()
            ? silent
            : members.stream().filter(canVote.negate()).sorted().toList();
    if (absent.isEmpty()) {
      return null;
    }
    int slack = (members.size() - 1) / 2 - absent.size();
    return "%s can't vote, of the registry's %d members; %s"
        .formatted(
            String.join(", ", absent),
            members.size(),
            slack < 0 ? "it has no majority" : "it stops if it loses " + (slack + 1) + " more");
  }

  /** Drains a node, and waits until it has no seat. Throws REFUSED if that takes too long. */
  static void vacate(Timeline timeline, Request request, String name) throws InterruptedException {
    if (!timeline.catalog().node(name).draining()) {
      TimelyChanges.submit(timeline, request, null, new Command.DrainNode(name, true));
    }
    long giveUpAt = System.nanoTime() + PATIENCE.toNanos();
    while (timeline.members().contains(name)) {
      if (System.nanoTime() - giveUpAt > 0) {
        throw FurrowException.refused(
            name
                + " is draining, but still has a seat in the registry; start or remove the other"
                + " nodes that are down, and try again");
      }
      Thread.sleep(POLL);
    }
  }
}
