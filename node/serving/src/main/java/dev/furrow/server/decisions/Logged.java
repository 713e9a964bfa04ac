package dev.furrow.server.decisions;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Row;

/** An entry of a log that is kept in its entity's shard. */
public interface Logged {
  DecisionId id();

  EntityKey entity();

  /** Roughly its size in JSON. */
  long weight();

  Row writeTo(Row row);
}
