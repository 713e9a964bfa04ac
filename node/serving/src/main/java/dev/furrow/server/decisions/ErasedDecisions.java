package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Erasure;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.server.http.Disclosures.Grant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which entries of the logs went with an entity: those about it, up to its erasure. Another's
 * decision that only read it stays. For one thread.
 */
public final class ErasedDecisions {
  private final Catalog catalog;
  private final Subjects subjects;
  private final ErasureOrder order;
  private final long through;
  private final boolean isByType;

  public ErasedDecisions(Catalog catalog) {
    this(catalog, Times.NEVER, /* isByType= */ true);
  }

  /** What one purge takes, which is the same on every copy. */
  public ErasedDecisions(Catalog catalog, Purge purge) {
    this(catalog, purge.through(), catalog.cluster().follows(Level.V0_5, purge.instant()));
  }

  private ErasedDecisions(Catalog catalog, long through, boolean isByType) {
    this.isByType = isByType;
    this.through = through;
    this.catalog = catalog;
    subjects = new Subjects(catalog);
    order = ErasureOrder.of(catalog);
  }

  /** Why the log may lack a decision, as far as erasures go. */
  public enum Absence {
    NOT_ERASED,
    ERASED,
    /** A key like its subject's was erased, but the id does not tell whether it had that type. */
    MAYBE_ERASED
  }

  /** Once a purge has taken the record, only the id tells whose it was. */
  public Absence absenceOf(DecisionId id) {
    Set<String> erased =
        catalog
            .erasures()
            .ofHash(id.entityHash())
            .filter(one -> id.time() >= 0 && order.precedes(id.time(), one.since()))
            .map(Erasure::entityType)
            .collect(Collectors.toSet());
    Set<String> possible = erased.isEmpty() ? Set.of() : subjects.possibleFor(id);
    long matches =
        possible.stream()
            .filter(type -> type.equals(Grant.ANY_TYPE) || erased.contains(type))
            .count();
    if (matches == 0) {
      return Absence.NOT_ERASED;
    }
    return matches == possible.size() ? Absence.ERASED : Absence.MAYBE_ERASED;
  }

  public boolean test(Decision decision) {
    if (decision.asOf() > catalog.erasures().newestAt()) {
      return false;
    }
    return subjects
        .of(decision)
        .map(type -> isErased(List.of(type), decision.entity(), decision.asOf()))
        .orElseGet(() -> isErasedAsAnyType(decision.entity(), decision.asOf()));
  }

  public boolean test(Disclosure disclosure) {
    EntityKey key = disclosure.entity();
    long time = disclosure.time();
    if (time > catalog.erasures().newestAt()) {
      return false;
    }
    if (!isByType) {
      return disclosure.targets().stream()
          .anyMatch(target -> isErased(typesBy040(target), key, time));
    }
    return (disclosure.keyType() instanceof String stored
            ? List.of(stored)
            : possibleTypes(disclosure))
        .stream()
            .anyMatch(
                type ->
                    type.equals(Grant.ANY_TYPE)
                        ? isErasedAsAnyType(key, time)
                        : isErased(List.of(type.split("\\|", -1)), key, time));
  }

  /** Of an entry from before level 5. A derived view's may be under any subject of a model. */
  private List<String> possibleTypes(Disclosure disclosure) {
    List<String> ofTables =
        disclosure.targets().stream()
            .flatMap(target -> Stream.ofNullable(tableOf(target)))
            .map(table -> String.join("|", table.schema().keyColumns()))
            .toList();
    return !ofTables.isEmpty()
        ? ofTables
        : Stream.concat(
                disclosure.targets().stream().map(target -> String.join("|", typesBy040(target))),
                Stream.of(Grant.ANY_TYPE))
            .toList();
  }

  private @Nullable Table tableOf(String target) {
    return target.contains("@") && catalog.findView(ViewId.parse(target)) instanceof View view
        ? (view.tableId() == View.NO_TABLE ? null : catalog.table(view.tableId()))
        : catalog.findTable(target);
  }

  /** An erasure from before level 5 had to name the type that stands for none. */
  private boolean isErasedAsAnyType(EntityKey key, long time) {
    return catalog
        .erasures()
        .ofHash(key.hash())
        .filter(one -> order.precedes(time, one.since()) && one.since() <= through)
        .filter(
            one ->
                one.entityType().equals(Catalog.UNNAMED_TYPE)
                    || catalog.cluster().follows(Level.V0_5, one.at()))
        .anyMatch(one -> isErased(List.of(one.entityType()), key, time));
  }

  /** The guess of release 0.4.0, whose copies must lose the same entries. */
  private List<String> typesBy040(String target) {
    if (catalog.findTable(target) instanceof Table table) {
      return table.schema().keyColumns();
    }
    return target.contains("@")
            && catalog.findView(ViewId.parse(target)) instanceof View view
            && !view.entity().isEmpty()
        ? List.of(view.entity().split("\\|", -1))
        : List.of(Catalog.UNNAMED_TYPE);
  }

  private boolean isErased(List<String> keyTypes, EntityKey key, long time) {
    return order.precedes(time, catalog.erasures().of(keyTypes).erasedSince(key, through));
  }
}
