package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Level;
import java.util.List;

/** Which levels the nodes know, and the end of an upgrade. */
final class LevelRules {
  private LevelRules() {}

  static Result report(Deliberation deliberation, Command.ReportLevels report) {
    for (NodeRecord node : deliberation.catalog.nodes()) {
      if (report.newest().get(node.name()) instanceof Integer newest
          && newest != node.newestLevel()) {
        deliberation.change(new Change.PutNode(node.withNewestLevel(newest)));
      }
    }
    return deliberation.done();
  }

  static Result raise(Deliberation deliberation, Command.RaiseLevel command) {
    deliberation.actor.require(Role.ADMINISTRATOR);
    int former = deliberation.catalog.cluster().level().number();
    if (command.level() <= former) {
      return deliberation.done();
    }
    List<String> behind =
        deliberation.catalog.nodes().stream()
            .filter(node -> node.newestLevel() < command.level())
            .map(node -> node.name() + " has yet to run the new release")
            .toList();
    Deliberation.failFor(
        ErrorCode.REFUSED,
        "level %d needs every node; upgrade these, or drain and remove them"
            .formatted(command.level()),
        behind);
    Migrations.raise(deliberation, Level.of(command.level()));
    deliberation.audit(
        "raise_level",
        deliberation.catalog.cluster().id(),
        "from %d to %d".formatted(former, command.level()),
        null);
    return deliberation.done();
  }
}
