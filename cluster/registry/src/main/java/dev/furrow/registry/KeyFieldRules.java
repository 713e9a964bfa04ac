package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.Purges;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.KeyField;
import dev.furrow.core.Level;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks {@code key_of}, and takes {@code purged} back where earlier purges did not look. */
final class KeyFieldRules {
  private static final String NEW_FIELD = "the next purge, since a field was declared such a key";

  private KeyFieldRules() {}

  /** The purges of a catalog that has been given the declarations of another. */
  static Purges purgesAfter(Catalog before, Catalog after) {
    return reopened(after, LaterKeyFields.typesAdded(before, after), NEW_FIELD);
  }

  /** Gives a table the declarations that it had before a recovery, and changes nothing else. */
  static void declareAgain(Deliberation deliberation, Table lost) {
    Catalog before = deliberation.soFar();
    Table table = LaterKeyFields.declared(before.table(lost.id()), lost, false, before);
    deliberation.change(new Change.PutTable(table));
    deliberation.change(new Change.PutPurges(purgesAfter(before, deliberation.soFar())));
  }

  static void check(Deliberation deliberation, Definitions definitions, Catalog after) {
    List<String> problems = new ArrayList<>();
    Set<String> inStoredRows = new HashSet<>();
    for (Table table : after.tables()) {
      Table before = deliberation.catalog.findTable(table.id());
      List<Field> former = before == null ? List.of() : before.schema().fields();
      List<Field> fields = table.schema().fields();
      for (int index = 0; !fields.equals(former) && index < fields.size(); index++) {
        Field field = fields.get(index);
        boolean isOld = index < former.size();
        if (field.keyOf() instanceof String type && !(isOld && field.equals(former.get(index)))) {
          if (objection(deliberation, after, field) instanceof String problem) {
            problems.add(definitions.locate(table.name(), field.name() + ": " + problem));
          } else if (isOld) {
            inStoredRows.add(type);
          }
        }
      }
    }
    Deliberation.failFor(ErrorCode.BAD_INPUT, "nothing was applied", problems);
    reopen(deliberation, inStoredRows, NEW_FIELD);
  }

  private static @Nullable String objection(Deliberation deliberation, Catalog after, Field field) {
    Set<String> types = ErasureRules.entityTypes(after);
    if (!deliberation.since(Level.V0_6)) {
      return "key_of needs `furrow upgrade finish` first";
    } else if (!types.contains(field.keyOf()) && !KeyField.NO_KEYS.equals(field.keyOf())) {
      return "key_of names no entity type; there are %s, or write `none`".formatted(types);
    }
    return types.contains(field.name()) && !field.name().equals(field.keyOf())
        ? "a field with the name of an entity type is a key of that type; give it another name"
        : null;
  }

  /**
   * Release 0.5.0 left keys in other entities' rows and decisions, and in rejects that did not
   * spell them. Release 0.6.0 left some in a split's files, in rejects and in undeclared fields.
   */
  static void migrate(Deliberation deliberation) {
    Set<String> types = new HashSet<>();
    for (Table table : deliberation.catalog.tables()) {
      KeyFields.of(deliberation.catalog, table.id())
          .forEach(field -> types.add(field.entityType()));
      deliberation.catalog.erasures().entityTypes().stream()
          .filter(type -> KeyFields.keepsIds(table, type))
          .forEach(types::add);
      if (table.kafka() != null) {
        types.addAll(table.schema().keyColumns());
      }
    }
    if (!deliberation.catalog.models().isEmpty()) {
      types.addAll(deliberation.catalog.erasures().entityTypes());
    }
    reopen(deliberation, types, "the first purge since the upgrade, which looks further");
  }

  private static void reopen(Deliberation deliberation, Set<String> types, String waitingFor) {
    var _ =
        ErasureRules.movePurges(
            deliberation, _ -> reopened(deliberation.catalog, types, waitingFor));
  }

  private static Purges reopened(Catalog catalog, Set<String> types, String waitingFor) {
    long through = catalog.purges().latest().through();
    Set<Long> erasures =
        types.isEmpty()
            ? Set.of()
            : catalog.allErasures().stream()
                .filter(one -> one.since() <= through && types.contains(one.entityType()))
                .map(Erasure::at)
                .collect(Collectors.toSet());
    return erasures.isEmpty()
        ? catalog.purges()
        : catalog.purges().holding(new Purge.Hold(waitingFor, erasures));
  }
}
