package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.Feature;
import dev.furrow.core.Level;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.TableSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A field that rows may leave out, and that none has had: it may well be misspelt or nested. */
public record UnseenField(String target, String field, String problem) {
  public static List<UnseenField> ofAll(Catalog catalog) {
    return catalog.tables().stream().flatMap(table -> of(catalog, table).stream()).toList();
  }

  public static List<UnseenField> of(Catalog catalog, Table table) {
    if (catalog.unnamedFields(table.id()).awaitsRows()) {
      return List.of();
    }
    Omissible omissible = catalog.omissible(table);
    Set<String> excused = new HashSet<>(omissible.optional());
    excused.addAll(omissible.awaited());
    String remedy =
        table.stream() == null
            ? "load a row with a value in it"
            : "send a row that names it, if only as null";
    // Release 0.3.0 did not tell a field that half of the rows have from one that none has.
    String since =
        catalog.cluster().follows(Level.V0_4, table.createdAt()) ? "" : " since the upgrade";
    return catalog.unnamedFields(table.id()).fields().stream()
        .filter(field -> field < table.schema().fields().size())
        .map(field -> table.schema().fields().get(field).name())
        .filter(excused::contains)
        .map(
            name ->
                new UnseenField(
                    table.name(),
                    name,
                    "no row of %s has had the field '%s'%s, so it reads as null (check its spelling, or %s)"
                        .formatted(table.name(), name, since, remedy)))
        .toList();
  }

  boolean isReadBy(Feature feature, TableSchema schema) {
    return feature.reads(field, schema);
  }
}
