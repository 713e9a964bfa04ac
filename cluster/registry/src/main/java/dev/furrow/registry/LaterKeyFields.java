package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Field;
import dev.furrow.core.Level;
import dev.furrow.core.rows.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Carries {@code key_of} over a restore, since it says where the erasures that last must reach. */
final class LaterKeyFields {
  private LaterKeyFields() {}

  /**
   * The tables with the declarations of a later catalog.
   *
   * @param isNewest whether its declaration replaces another
   */
  static List<Change> changes(Catalog restored, Catalog later, boolean isNewest) {
    List<Change> changes = new ArrayList<>();
    for (Table table : restored.tables()) {
      if (later.findTable(table.id()) instanceof Table since
          && !declared(table, since, isNewest, restored).equals(table)) {
        changes.add(new Change.PutTable(declared(table, since, isNewest, restored)));
      }
    }
    return changes;
  }

  /** Fields are only ever appended, so one table has each at the same place in every catalog. */
  static Table declared(Table table, Table since, boolean isNewest, Catalog catalog) {
    if (table.createdAt() != since.createdAt()
        || !catalog.cluster().level().isAtLeast(Level.V0_6)) {
      return table;
    }
    TableSchema schema = table.schema();
    List<Field> later = since.schema().fields();
    List<Field> fields = new ArrayList<>(schema.fields());
    for (int index = 0; index < Math.min(fields.size(), later.size()); index++) {
      Field field = fields.get(index);
      if (later.get(index).keyOf() instanceof String type
          && later.get(index).name().equals(field.name())
          && (isNewest || field.keyOf() == null)) {
        fields.set(index, new Field(field.name(), field.type(), type));
      }
    }
    return fields.equals(schema.fields())
        ? table
        : table.with(schema.reading(schema.idColumn(), fields), table.stream());
  }

  /** The types of which one catalog has a field that the other has not declared so. */
  static Set<String> typesAdded(Catalog before, Catalog after) {
    Map<String, String> added = new HashMap<>(declarationsOf(after));
    added.entrySet().removeAll(declarationsOf(before).entrySet());
    return new HashSet<>(added.values());
  }

  static Map<String, String> declarationsOf(Catalog catalog) {
    return catalog.tables().stream()
        .flatMap(
            table ->
                table.schema().fields().stream()
                    .filter(field -> field.keyOf() != null)
                    .map(
                        field ->
                            Map.entry(
                                table.id() + "." + field.name(),
                                Objects.requireNonNull(field.keyOf()))))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
