package dev.furrow.store;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import java.util.function.Predicate;

/** Reads the visible rows of one entity after another. One thread uses it at a time. */
public interface StandingRows {
  /** They come by event time and id, until the visitor returns false. It may wait for the disk. */
  void visit(EntityKey entity, TimeRange range, Predicate<RowCells> visitor);
}
