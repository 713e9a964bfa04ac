package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.core.Field;
import dev.furrow.core.LoadState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps each table's {@link UnnamedFields}. */
final class FieldRules {
  private FieldRules() {}

  static void noteNewFields(Deliberation deliberation, @Nullable Table before, Table table) {
    int known = before == null ? 0 : before.schema().fields().size();
    List<Integer> added = IntStream.range(known, table.schema().fields().size()).boxed().toList();
    save(
        deliberation,
        before == null
            ? UnnamedFields.beforeAnyRow(table.id(), added)
            : deliberation.catalog.unnamedFields(table.id()).plus(added));
  }

  static Result report(Deliberation deliberation, Command.ReportNamedFields command) {
    UnnamedFields known = deliberation.catalog.unnamedFields(command.tableId());
    if (command.withUndeclared()) {
      Table table = deliberation.catalog.table(command.tableId());
      known = known.minus(command.fields(), deliberation.time).suspecting(table, deliberation.time);
    }
    save(
        deliberation,
        command.loadId() == LoadState.STREAMED
            ? known.minus(command.fields(), deliberation.time)
            : known
                .stagedBy(command.loadId(), command.fields())
                .keepingLoads(id -> isPending(deliberation.catalog, id)));
    return deliberation.done();
  }

  static Result report(Deliberation deliberation, Command.ReportLeftOut command) {
    Catalog catalog = deliberation.catalog;
    save(
        deliberation,
        catalog
            .unnamedFields(catalog.load(command.loadId()).tableId())
            .withLeftOut(command.loadId(), command.fields())
            .keepingLoads(id -> isPending(catalog, id)));
    return deliberation.done();
  }

  private static boolean isPending(Catalog catalog, long loadId) {
    return catalog.findLoad(loadId) instanceof Load load && load.pending();
  }

  static void notePublished(Deliberation deliberation, Load load) {
    UnnamedFields known = deliberation.catalog.unnamedFields(load.tableId());
    if (known.staged().get(load.id()) instanceof List<Integer> named) {
      known = known.minus(named, deliberation.time);
    }
    save(deliberation, known.keepingLoads(id -> id != load.id()));
  }

  /** Declares what release 0.3.0 had learnt, so that the rows that it took plainly still pass. */
  static void migrate(Deliberation deliberation) {
    for (Table table : deliberation.catalog.tables()) {
      if (table.stream() instanceof StreamSettings stream) {
        migrate(deliberation, table, stream);
      }
    }
  }

  private static void migrate(Deliberation deliberation, Table table, StreamSettings stream) {
    Catalog catalog = deliberation.catalog;
    TableHistory history = catalog.history(table.id());
    UsualFields learnt = catalog.usualFields(table.id());
    boolean sawRows = !learnt.fields().isEmpty() || !learnt.lacked().isEmpty();
    // Its loads had to have every column, and no stream has shown that one may be lacking.
    boolean onlyLoaded = !sawRows && !history.loads().isEmpty();
    List<String> optional =
        new ArrayList<>(Objects.requireNonNullElse(stream.optional(), List.of()));
    Set<String> declared = new HashSet<>(optional);
    if (stream.kafka() instanceof KafkaSettings kafka) {
      declared.addAll(kafka.optional());
      declared.addAll(kafka.required());
    }
    List<String> filled = new ArrayList<>();
    List<Integer> unnamed = new ArrayList<>();
    List<Field> fields = table.schema().fields();
    for (int field = 0; field < fields.size(); field++) {
      String name = fields.get(field).name();
      boolean isSparse = stream.sparse().contains(name);
      boolean isUsual = learnt.fields().contains(name) && !isSparse;
      if (!isUsual && !onlyLoaded && !declared.contains(name) && !isInDoubt(history, name)) {
        filled.add(name);
      }
      if (!isUsual && !isSparse && !onlyLoaded) {
        unnamed.add(field);
      }
    }
    optional.addAll(filled);
    Table next =
        table.with(
            table.schema().withOptional(optional.isEmpty() ? null : optional),
            stream.presuming(filled));
    if (!next.equals(table)) {
      deliberation.change(new Change.PutTable(next));
    }
    if (!filled.isEmpty()) {
      deliberation.audit(
          "upgrade", table.name(), "optional gains " + ApplyPlan.list("field", filled), null);
    }
    save(
        deliberation,
        sawRows
            ? UnnamedFields.none(table.id()).plus(unnamed)
            : UnnamedFields.beforeAnyRow(table.id(), unnamed));
  }

  /** A file that has not changed since before the upgrade leaves what the upgrade added. */
  static boolean keepsOptional(Table table, @Nullable List<String> declared) {
    Set<String> stated =
        new HashSet<>(Objects.requireNonNullElse(table.schema().optional(), List.of()));
    boolean gained = stated.removeAll(table.presumedOptional());
    return declared == null || (gained && !stated.isEmpty() && stated.equals(Set.copyOf(declared)));
  }

  /** To call such a field optional would close its gap, which is for the team to do. */
  private static boolean isInDoubt(TableHistory history, String field) {
    return history.gaps().stream()
        .filter(gap -> !gap.closed())
        .map(Gap::key)
        .anyMatch(
            key -> key.startsWith(Gap.droppedKey(field)) || key.startsWith(Gap.vanishedKey(field)));
  }

  /** By today's definitions, or where release 0.3.0 kept the list. */
  static boolean isCalledOptional(Table table, String field) {
    return table.optionalFields().contains(field)
        || (table.stream() instanceof StreamSettings stream
            && stream.optional() != null
            && stream.optional().contains(field));
  }

  private static void save(Deliberation deliberation, UnnamedFields next) {
    if (!next.equals(deliberation.catalog.unnamedFields(next.tableId()))) {
      deliberation.change(new Change.PutUnnamedFields(next));
    }
  }
}
