package dev.furrow.bench;

import dev.furrow.core.TimeRange;
import dev.furrow.local.LocalNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A burst of requests, a restart of all nodes, a bad neighbour, a busy key or growth, in a part of
 * the run.
 */
final class Trouble {
  final Phases phases;

  private final Options options;
  private final Testbed testbed;
  private final @Nullable Neighbour neighbour;
  private final @Nullable Merchant merchant;
  private final TimeRange range;
  private final OwnWrites writes;
  private final @Nullable Growth growth;

  Trouble(
      Options options,
      Testbed testbed,
      @Nullable Neighbour neighbour,
      @Nullable Merchant merchant,
      TimeRange measured) {
    this.options = options;
    this.testbed = testbed;
    this.neighbour = neighbour;
    this.merchant = merchant;
    range = options.trouble.range(measured.from());
    phases = new Phases(measured, range);
    writes = new OwnWrites(testbed.client());
    growth = options.trouble.grows ? new Growth(testbed, writes) : null;
  }

  /** How many times the usual rate the requests have at that time. */
  double surgeAt(long time) {
    return range.contains(time) ? options.trouble.peakRate(options.rate) / options.rate : 1;
  }

  /** The part that only one driver plays. */
  void cause(Progress progress) {
    Clock.sleepUntil(range.from());
    progress.say("the trouble begins");
    if (options.trouble.restartAll) {
      restartAll();
    } else {
      Tasks tasks = new Tasks().add(() -> writes.run(range.to()));
      if (neighbour instanceof Neighbour team) {
        tasks.add(() -> team.run(range.to()));
      }
      if (merchant instanceof Merchant large) {
        tasks.add(() -> large.run(range.to()));
      }
      if (growth instanceof Growth doubling) {
        tasks.add(() -> doubling.run(progress));
      }
      tasks.run();
    }
    progress.say("the trouble has ended");
  }

  private void restartAll() {
    List<String> nodes = testbed.ownNodes().stream().map(LocalNode::name).toList();
    Tasks.forEach(nodes.size(), nodes.size(), i -> testbed.ownCluster().kill(nodes.get((int) i)));
    Clock.sleepUntil(range.to());
    nodes.forEach(testbed::restart);
  }

  /** One line for each wrong answer to its own requests. */
  List<String> faults() {
    return merchant == null ? List.of() : merchant.faults();
  }

  void report(Report report, Progress progress) {
    phases.describe(progress);
    phases.report(report);
    writes.report(report);
    if (growth != null) {
      growth.report(report);
    }
    if (merchant != null) {
      merchant.report(report);
    }
    if (neighbour != null) {
      neighbour.report(report, progress);
    }
  }
}
