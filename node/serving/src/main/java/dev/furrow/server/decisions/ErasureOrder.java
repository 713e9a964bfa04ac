package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.Level;
import dev.furrow.core.Times;

/**
 * Which entries of the logs come before an erasure. An answer at its very instant has seen it, as a
 * read does, and so comes after it.
 *
 * @param from earlier erasures also took the entries of their own instant
 */
public record ErasureOrder(long from) {
  public static ErasureOrder of(Catalog catalog) {
    return new ErasureOrder(
        catalog.created() ? catalog.cluster().levels().beganAt(Level.V0_7) : Times.NEVER);
  }

  boolean precedes(long entry, long erasure) {
    return entry < erasure || (entry == erasure && erasure < from);
  }
}
