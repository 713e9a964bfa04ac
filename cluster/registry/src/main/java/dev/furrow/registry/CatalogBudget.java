package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.CatalogSize;
import dev.furrow.catalog.access.Actor;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.util.function.Supplier;

/**
 * Keeps the catalog, which every node holds, to a part of the heap. A node asks before it proposes
 * a command, since heaps may differ and the registry's decisions must not.
 */
public record CatalogBudget(long bytes) {
  public static final CatalogBudget OF_THIS_NODE =
      new CatalogBudget(Runtime.getRuntime().maxMemory() / 16);

  private static final int LARGE_COMMAND_BYTES = 64 << 10;
  private static final int FEW_MONITORS = 4;

  /** How much of the audit log, of loads and of gate results stays out of the annex. */
  public long recentBytes() {
    return Math.min(4 << 20, bytes / 32);
  }

  /**
   * Throws if the command is not to be proposed. A large one is tried first, so that it is judged
   * by what it adds, and stays out of the log if it would be refused.
   *
   * @param current waits for a catalog with every committed change
   */
  public void admit(
      Catalog known, Supplier<Catalog> current, long time, Actor actor, Command command) {
    Catalog after = known;
    if (mayAddMuch(command)) {
      Catalog before = current.get();
      Outcome preview = Registry.preview(before, time, actor, command);
      preview.result(Result.class);
      if (preview.changes().isEmpty()) {
        return;
      }
      after = before.with(preview.changes());
    }
    // Nobody is asked before a result is added, so a new monitor needs room for all that will come.
    CatalogSize size =
        addsMonitor(known, command) ? after.size().withGrown(after.monitors()) : after.size();
    if (!hasRoom(size, actor, command)) {
      throw FurrowException.refused(
          "the catalog has no room for more from team %s, whose records take %d KiB of %d in all; this node's heap allows %d KiB (give the nodes more memory)"
              .formatted(
                  actor.team(), size.of(actor.team()) >> 10, size.total() >> 10, bytes >> 10));
    }
  }

  private static boolean addsMonitor(Catalog known, Command command) {
    return command instanceof Command.Apply apply
        && apply.definitions().monitors().stream()
            .anyMatch(one -> known.findMonitor(one.name()) == null);
  }

  private static boolean mayAddMuch(Command command) {
    return (command instanceof Command.Apply apply
            && apply.definitions().monitors().size() > FEW_MONITORS)
        || (Json.bytes(command).length > LARGE_COMMAND_BYTES
            && !(command instanceof Command.OnLoad));
  }

  private boolean hasRoom(CatalogSize size, Actor actor, Command command) {
    long own = size.of(actor.team());
    return switch (command) {
      case Command.Answering answering -> hasRoom(size, actor, answering.step());
      // Each undoes something that was admitted, and only once.
      case Command.Rollback _,
          Command.Withdraw _,
          Command.RevokeToken _,
          Command.AbandonLoad _,
          Command.RevertLoad _ ->
          true;
      case Command.Apply _,
          Command.BeginLoad _,
          Command.RegisterModel _,
          Command.RecordResult _,
          Command.RecordGateRun _ ->
          actor.administrator()
              ? size.total() <= bytes
              : own <= (bytes - (size.total() - own)) / 4 * 3;
      // The rest finish what has begun, or deal with an incident.
      default -> actor.administrator() || (own <= bytes / 8 * 7 && size.total() <= bytes / 4 * 5);
    };
  }
}
