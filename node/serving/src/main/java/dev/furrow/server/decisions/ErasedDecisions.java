package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.util.List;

/**
 * Tells which entries of the logs went with an entity: those about it, up to its erasure. Another's
 * decision that only read it stays. For one thread.
 */
public final class ErasedDecisions {
  private final Catalog catalog;
  private final Subjects subjects;
  private final long through;

  public ErasedDecisions(Catalog catalog) {
    this(catalog, Times.NEVER);
  }

  /** Counts only the erasures up to a time. */
  public ErasedDecisions(Catalog catalog, long through) {
    this.through = through;
    this.catalog = catalog;
    subjects = new Subjects(catalog);
  }

  public boolean test(Decision decision) {
    return decision.asOf() <= catalog.erasures().newestAt()
        && isErased(
            List.of(subjects.of(decision).orElse(Catalog.UNNAMED_TYPE)),
            decision.entity(),
            decision.asOf());
  }

  public boolean test(Disclosure disclosure) {
    return disclosure.time() <= catalog.erasures().newestAt()
        && disclosure.targets().stream()
            .anyMatch(target -> isErased(keyTypes(target), disclosure.entity(), disclosure.time()));
  }

  private List<String> keyTypes(String target) {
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
    return catalog.erasures().of(keyTypes).erasedAt(key, through) >= time;
  }
}
