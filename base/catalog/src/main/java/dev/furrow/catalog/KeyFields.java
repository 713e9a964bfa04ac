package dev.furrow.catalog;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.KeyField;
import dev.furrow.core.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where tables may name erased entities other than their own. */
public final class KeyFields {
  private KeyFields() {}

  /** A table's fields that have keys of a type of which some entity has been erased. */
  public static List<KeyField> of(Catalog catalog, int tableId) {
    return !catalog.erasures().isEmpty()
            && catalog.findTable(tableId) instanceof Table table
            && catalog.cluster().level().isAtLeast(Level.V0_6)
        ? among(table, catalog.erasures().entityTypes())
        : List.of();
  }

  /**
   * The {@link KeyField#index}es at which a table's rows may lack an erased key. No apply makes
   * them fewer, as it may those of {@link #of}: {@code key_of} can be changed, but never taken
   * away.
   */
  public static int[] everIn(Catalog catalog, int tableId) {
    if (catalog.erasures().isEmpty()
        || !(catalog.findTable(tableId) instanceof Table table)
        || !catalog.cluster().level().isAtLeast(Level.V0_6)) {
      return new int[0];
    }
    Set<String> types = catalog.erasures().entityTypes();
    List<Field> fields = table.schema().fields();
    return IntStream.concat(
            IntStream.range(0, fields.size())
                .filter(i -> fields.get(i).keyOf() != null || types.contains(fields.get(i).name())),
            otherId(table) instanceof String id && types.contains(id)
                ? IntStream.of(indexOfId(table))
                : IntStream.empty())
        .toArray();
  }

  /** The indexes of the fields that could hold keys, and of which nobody has said whether so. */
  public static List<Integer> undeclared(Catalog catalog, Table table) {
    Set<String> types = new HashSet<>(catalog.erasures().entityTypes());
    catalog.tables().forEach(each -> types.addAll(each.schema().keyColumns()));
    List<Field> fields = table.schema().fields();
    return IntStream.range(0, fields.size())
        .filter(i -> fields.get(i).keyOf() == null && !types.contains(fields.get(i).name()))
        .filter(i -> List.of(FieldType.STRING, FieldType.LONG).contains(fields.get(i).type()))
        .boxed()
        .toList();
  }

  private static int indexOfId(Table table) {
    return table.schema().hasIds() ? KeyField.ID : KeyField.VIEW_ID;
  }

  /** A flattened feed looks its ids up as it stores rows, so copies must not lose them apart. */
  private static List<KeyField> among(Table table, Set<String> types) {
    List<KeyField> found = KeyField.among(table.schema().fields(), types);
    if (otherId(table) instanceof String id && types.contains(id) && !table.hasFixedEntity()) {
      found.add(new KeyField(indexOfId(table), FieldType.STRING, id));
    }
    return found;
  }

  /** Whether a table's ids are keys of a type, and can't be purged while it is a flattened feed. */
  public static boolean keepsIds(Table table, String entityType) {
    return table.hasFixedEntity() && entityType.equals(otherId(table));
  }

  /** The column of a table's ids, unless that is its entity's. */
  private static @Nullable String otherId(Table table) {
    String id =
        !table.schema().hasIds() && table.connector() instanceof Connector connector
            ? connector.viewId()
            : table.schema().idColumn();
    return id == null || table.schema().keyColumns().contains(id) ? null : id;
  }

  /**
   * The entity types of which a table's record may have a key besides that of its own entity. A key
   * that any reader of the topic finds there counts, unless it is known to be that very one.
   */
  public static Set<String> otherTypesInRecords(Catalog catalog, Table table) {
    Set<String> types = new HashSet<>();
    for (Table reader : catalog.tables()) {
      if (reader.id() == table.id() || readSameTopic(reader, table)) {
        among(reader, catalog.erasures().entityTypes())
            .forEach(field -> types.add(field.entityType()));
        reader.schema().keyColumns().stream()
            .filter(type -> !findOnlyTheSameKey(reader, table, type))
            .forEach(types::add);
      }
    }
    return types;
  }

  /** A database's change has the row twice, and may move it to another entity. */
  private static boolean findOnlyTheSameKey(Table reader, Table table, String type) {
    return !reader.isMirror()
        && !table.isMirror()
        && table.schema().keyColumns().contains(type)
        && table.schema().stepsTo(type).equals(reader.schema().stepsTo(type));
  }

  private static boolean readSameTopic(Table one, Table other) {
    return one.kafka() instanceof KafkaSettings first
        && other.kafka() instanceof KafkaSettings second
        && first.topic().equals(second.topic());
  }
}
