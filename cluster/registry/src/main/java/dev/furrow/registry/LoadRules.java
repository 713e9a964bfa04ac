package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A load's life: begun, sealed, then published and perhaps reverted, or else abandoned. */
final class LoadRules {
  /** How long a load may go without being published or renewed. */
  static final long LIFETIME = 2 * Times.DAY;

  /** For losses that were logged before the cluster kept its {@code lostNumbers}. */
  private static final long IDS_BETWEEN_LOSSES = 1_000_000;

  private static final int MAX_FILES = 10_000;
  private static final int MAX_OPTIONS = 64_000;
  private static final int MAX_FILE_TEXT = 1_000;

  private LoadRules() {}

  static Result begin(Decision decision, Command.BeginLoad command) {
    Table table = decision.catalog.table(command.target());
    decision.actor.require(Role.WRITER, table.team(), table.name());
    decision.catalog.requireFed(table);
    TimeRange range =
        command.kind() == LoadState.Kind.PATCH
            ? TimeRange.ALL
            : ownedRange(decision, command.range());
    if (command.availableAfter() != null && command.kind() != LoadState.Kind.IMPORT) {
      throw FurrowException.badInput("available_after is only for imports");
    }
    if (command.files().size() > MAX_FILES) {
      throw FurrowException.badInput("a load lists at most " + MAX_FILES + " files");
    }
    command
        .files()
        .forEach(
            file ->
                Decision.requireAtMost(
                    MAX_FILE_TEXT, file.name() + file.sha256(), "a file's name"));
    if (command.options() != null) {
      Decision.requireAtMost(MAX_OPTIONS, command.options(), "the text of a load's options");
    }
    long id = nextId(decision);
    LoadState state =
        new LoadState(
            id,
            command.kind(),
            range,
            command.availableAfter(),
            Times.NEVER,
            Times.NEVER,
            Times.NEVER,
            false);
    Load load =
        new Load(
            state,
            table.id(),
            decision.actor.name(),
            decision.time,
            decision.time + LIFETIME,
            table.schema().fields().size(),
            command.files(),
            command.options());
    save(decision, load, "begin_load", "", command.reason());
    return new Result.LoadChanged(id, decision.time);
  }

  /** Loaders may still hold ids from a time that was lost, and those must name no other load. */
  private static long nextId(Decision decision) {
    List<Load> loads = decision.catalog.loads();
    int losses = decision.since(Level.V0_3) ? decision.catalog.cluster().lost().size() : 0;
    long last = loads.isEmpty() ? 0 : loads.getLast().id();
    return decision.catalog.cluster().numberAfter(Math.max(last, losses * IDS_BETWEEN_LOSSES));
  }

  private static TimeRange ownedRange(Decision decision, TimeRange range) {
    if (range.to() == Times.NEVER || range.from() >= range.to()) {
      throw FurrowException.badInput("a load needs `from` and `to`, with `from` the earlier");
    }
    if (range.to() > decision.time) {
      throw FurrowException.badInput(
          "`to` can't be in the future: it is %s, and the cluster's time is %s"
              .formatted(Times.format(range.to()), Times.format(decision.time)));
    }
    return range;
  }

  static Result advance(Decision decision, Command.OnLoad command) {
    Load load = decision.catalog.load(command.id());
    Table table = decision.catalog.table(load.tableId());
    decision.actor.require(Role.WRITER, table.team(), table.name());
    return new Result.LoadChanged(load.id(), take(decision, load, command));
  }

  private static long take(Decision decision, Load load, Command.OnLoad step) {
    return switch (step) {
      case Command.Answering answering -> take(decision, load, answering.step());
      case Command.RenewLoad _ -> renew(decision, load);
      case Command.CountLoad counted -> count(decision, load, counted.count());
      case Command.SealLoad _ -> seal(decision, load);
      case Command.PublishLoad publish -> publish(decision, load, publish);
      case Command.AbandonLoad _ -> abandon(decision, load);
      case Command.RevertLoad revert -> revert(decision, load, revert.reason());
    };
  }

  static Result expire(Decision decision) {
    for (Load load : decision.catalog.pendingLoads()) {
      if (load.expiresAt() <= decision.time) {
        save(decision, load.abandoned(decision.time), "abandon_load", ", expired", null);
      }
    }
    return decision.done();
  }

  private static long renew(Decision decision, Load load) {
    require(load, load.pending(), "renewed");
    decision.change(new Change.PutLoad(load.renewed(decision.time + LIFETIME)));
    return decision.time;
  }

  private static long count(Decision decision, Load load, Load.Count count) {
    if (load.pending() && !count.equals(load.count())) {
      save(decision, load.withCount(count), "count_load", ": " + count.rows() + " rows", null);
    }
    return decision.time;
  }

  private static long seal(Decision decision, Load load) {
    require(load, !load.state().abandoned(), "sealed");
    if (load.status() != Load.Status.STAGING) {
      return load.state().sealedAt();
    }
    decision.change(new Change.PutLoad(load.sealed(decision.time)));
    return decision.time;
  }

  private static long publish(Decision decision, Load load, Command.PublishLoad command) {
    if (load.state().publishedAt() != Times.NEVER) {
      require(load, load.status() == Load.Status.PUBLISHED, "published again");
      return load.state().publishedAt();
    }
    require(load, load.status() == Load.Status.SEALED, "published");
    decision.catalog.requireFed(decision.catalog.table(load.tableId()));
    String summary = "load " + load.id() + " was not published";
    if (!comparisonHolds(decision, load, command.comparedAt())) {
      Decision.failFor(ErrorCode.REFUSED, summary, List.of(Command.PublishLoad.COMPARE_AGAIN));
    }
    if (load.state().ownsRange()) {
      Decision.failFor(ErrorCode.REFUSED, summary, objections(command));
    } else if (decision.since(Level.V0_3)) {
      Decision.failFor(ErrorCode.REFUSED, summary, fieldsAddedSince(decision, load));
    }
    LoadReport report = command.report();
    String counts =
        ": %d added, %d changed, %d removed, %d unchanged"
            .formatted(report.added(), report.changed(), report.removed(), report.unchanged());
    Load published = load.published(decision.time, report);
    save(decision, published, "publish_load", counts, null);
    FieldRules.notePublished(decision, published);
    GapRules.openBetweenLoads(decision, published);
    return decision.time;
  }

  /** Whether the comparison saw all of the load, and every other batch that it will meet. */
  private static boolean comparisonHolds(Decision decision, Load load, long comparedAt) {
    TableHistory history = decision.catalog.history(load.tableId());
    return comparedAt >= load.state().sealedAt()
        && comparedAt < decision.time
        && (!history.mayHaveChangedAfter(comparedAt)
            || history.loadStates().stream()
                .filter(other -> other.range().overlaps(load.state().range()))
                .allMatch(other -> other.visibleAt(comparedAt) == other.visibleAt(decision.time)));
  }

  private static List<String> objections(Command.PublishLoad command) {
    LoadReport report = command.report();
    List<String> objections = new ArrayList<>();
    if (!(command.maxRemoved() >= 0 && command.maxRemoved() <= 1)) {
      throw FurrowException.badInput("max_removed is a share from 0 to 1");
    }
    if (report.removedShare() > command.maxRemoved()) {
      objections.add(
          String.format(
              Locale.ROOT,
              "it would remove %d of the rows, %.2f%% of the range, over the limit of %.2f%% (check that the files are complete, or raise --max-removed)",
              report.removed(),
              100 * report.removedShare(),
              100 * command.maxRemoved()));
    }
    if (report.hiddenPatches() > 0 && !command.hidePatches()) {
      objections.add(
          "it would hide %d rows of an earlier patch (put those corrections in the files, or pass --hide-patches)"
              .formatted(report.hiddenPatches()));
    }
    return objections;
  }

  /** A patch owns no range that could be marked as lacking a field, so it would blank it unsaid. */
  private static List<String> fieldsAddedSince(Decision decision, Load patch) {
    List<Field> fields = decision.catalog.table(patch.tableId()).schema().fields();
    List<String> added = fields.stream().skip(patch.fieldCount()).map(Field::name).toList();
    return added.isEmpty()
        ? List.of()
        : List.of(
            "its table has gained %s since it began, which its rows would blank (abandon it, and send the patch again)"
                .formatted(ApplyPlan.list("field", added)));
  }

  private static long abandon(Decision decision, Load load) {
    if (!load.state().abandoned()) {
      require(load, load.pending(), "abandoned");
      save(decision, load.abandoned(decision.time), "abandon_load", "", null);
    }
    return decision.time;
  }

  private static long revert(Decision decision, Load load, @Nullable String reason) {
    if (load.status() == Load.Status.REVERTED) {
      return load.state().revertedAt();
    }
    require(load, load.status() == Load.Status.PUBLISHED, "reverted");
    RetentionRules.requireRevertible(decision.catalog, load);
    Load reverted = load.reverted(decision.time);
    save(decision, reverted, "revert_load", "", reason);
    GapRules.openBetweenLoads(decision, reverted);
    return decision.time;
  }

  private static void require(Load load, boolean allowed, String step) {
    if (!allowed) {
      throw FurrowException.refused(
          "load %d is %s, so it can't be %s"
              .formatted(load.id(), load.status().name().toLowerCase(Locale.ROOT), step));
    }
  }

  private static void save(
      Decision decision, Load load, String action, String more, @Nullable String reason) {
    LoadState state = load.state();
    String what =
        state.kind().name().toLowerCase(Locale.ROOT)
            + " "
            + load.id()
            + (state.ownsRange() ? " of " + state.range() : "");
    decision.change(new Change.PutLoad(load));
    decision.audit(action, decision.catalog.table(load.tableId()).name(), what + more, reason);
  }
}
