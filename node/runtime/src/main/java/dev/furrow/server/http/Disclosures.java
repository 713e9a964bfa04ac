package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.core.EntityKey;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The log of who was given restricted values. Every call that gives values out tells it. */
public interface Disclosures {
  /** The kind of call. Stored by name. */
  enum Way {
    READ,
    SCORE,
    HISTORY,
    EXPLANATION,
    DECISION,
    TRAINING_SET,
    DISTRIBUTION,
    LOAD_REPORT,
    REJECT
  }

  /** In place of the key of a rejected record that has none. */
  EntityKey NOBODY = EntityKey.of("(unknown)");

  /**
   * What one call gives out. Making one throws FORBIDDEN if its recipient lacks the right.
   *
   * @param asOf the acceptance time of the values
   */
  record Grant(Actor recipient, Way way, Restrictions restrictions, long asOf) {
    public Grant {
      restrictions.require(recipient);
    }
  }

  /**
   * Completes once the entry is stored, and no value may leave before. Never blocks. Throws
   * OVERLOADED if the log is too far behind.
   */
  CompletableFuture<Void> record(Grant grant, EntityKey entity);

  /** Returns once all are stored. Without restrictions the stream is not read. */
  void recordAll(Grant grant, Stream<EntityKey> entities);
}
