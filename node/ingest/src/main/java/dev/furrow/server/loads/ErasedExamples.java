package dev.furrow.server.loads;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.FieldType;
import dev.furrow.core.KeyField;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.server.node.Annex;
import dev.furrow.store.Removal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a purge does about the examples in loads' {@link Reports}. */
public final class ErasedExamples {
  private ErasedExamples() {}

  public static Removal.Rule rule(Catalog catalog, Purge purge) {
    return key -> {
      if (!(catalog.findLoad(Long.parseLong(key.text())) instanceof Load load)) {
        return null;
      }
      ErasedRows erased = catalog.erased(load.tableId());
      Predicate<Reports.Kept> goes =
          kept ->
              kept.example().eventTime() < purge.horizon(load.tableId())
                  || erased.erasedSince(entityOf(kept.example()), purge.through()) >= load.begunAt()
                  || (catalog.cluster().follows(Level.V0_6, purge.instant())
                      && namesErased(kept.field(), kept.example(), load, catalog, purge.through()));
      return row -> row.value(0) instanceof String json && goes.test(Reports.exampleIn(json));
    };
  }

  /**
   * The times of the erasures whose key is in an example from release 0.3.0 or earlier. Those are
   * in the registry's log and the annex, which no purge rewrites.
   */
  public static Set<Long> heldUp(Catalog catalog, Annex annex) {
    List<Load> old =
        catalog.loads().stream()
            .filter(load -> !catalog.cluster().follows(Level.V0_4, load.begunAt()))
            .toList();
    return annex
        .detailsOf(old)
        .flatMap(
            load ->
                Objects.requireNonNullElse(load.report(), LoadReport.EMPTY).fields().stream()
                    .flatMap(field -> field.examples().stream())
                    .map(
                        example ->
                            catalog
                                .erased(load.tableId())
                                .erasedAt(entityOf(example), Times.NEVER)))
        .collect(Collectors.toSet());
  }

  /** Whether it is of a {@link KeyField}, and one of its two values is an erased key. */
  static boolean namesErased(
      String field, LoadReport.Example example, Load load, Catalog catalog, long erasedBy) {
    int index = catalog.table(load.tableId()).schema().indexOf(field);
    // Nothing says when the row that the load replaced was stored, so it may have been at any time.
    long replacedCame =
        catalog.cluster().follows(Level.V0_7, erasedBy) ? Times.BEGINNING : load.begunAt();
    return KeyFields.of(catalog, load.tableId()).stream()
        .filter(key -> key.index() == index)
        .map(key -> new KeyField(index, FieldType.STRING, key.entityType()))
        .anyMatch(
            asText ->
                ErasedRows.covers(
                        asText.erasedAt(catalog.erasures(), example.before(), erasedBy),
                        example.eventTime(),
                        replacedCame)
                    || ErasedRows.covers(
                        asText.erasedAt(catalog.erasures(), example.after(), erasedBy),
                        example.eventTime(),
                        load.begunAt()));
  }

  static EntityKey entityOf(LoadReport.Example example) {
    return EntityKey.ofCanonical(example.entity().getBytes(StandardCharsets.UTF_8));
  }
}
