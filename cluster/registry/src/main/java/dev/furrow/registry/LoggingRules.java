package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.shards.NodeRecord;

/** Knows each node's last process, so that decisions which went with a disk are missed. */
public final class LoggingRules {
  private LoggingRules() {}

  public static Command.Note uncleanStop(String node) {
    return new Command.Note(
        "unclean_stop",
        node,
        "its last decisions before this may be lost, unless they were durable",
        null);
  }

  static Result start(Deliberation deliberation, Command.StartLogging start) {
    NodeRecord node = deliberation.catalog.node(start.node());
    long last = node.loggingProcess();
    if (last != start.processId()) {
      deliberation.change(new Change.PutNode(node.withLoggingProcess(start.processId())));
      if (start.hasCrashed() || (last != 0 && !start.stoppedCleanly().contains(last))) {
        Command.Note note = uncleanStop(node.name());
        deliberation.audit(note.action(), note.subject(), note.detail(), null);
      }
    }
    return deliberation.done();
  }
}
