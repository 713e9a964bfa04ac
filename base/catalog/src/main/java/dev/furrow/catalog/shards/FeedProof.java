package dev.furrow.catalog.shards;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a change feed's heartbeats have been checked. Every break before that place is a gap. Its
 * times are the connector's.
 *
 * @param topicId that of the heartbeats' topic
 * @param offsets by partition, the first heartbeat that is not checked yet
 * @param link the last heartbeat's own number, or 0 if it had none
 * @param history the database's, as that heartbeat named it
 * @param sentAt when it was sent
 * @param committedAt when the database committed it, by its own clock
 * @param lead by how much the database's clock has been seen to be ahead
 * @param snapshotAt when the last snapshot began whose rows are counted
 * @param wasWholeBefore whether no change had been missed by then, so that it should end no row
 * @param reportedAt for each unlogged change that the heartbeats report, the time from which a
 *     snapshot makes up for it
 * @param nulls what the heartbeats have shown of the connector's converter
 */
public record FeedProof(
    String topicId,
    List<Long> offsets,
    long link,
    String history,
    long sentAt,
    long committedAt,
    long lead,
    long snapshotAt,
    long snapshotEndedAt,
    boolean wasWholeBefore,
    Map<String, Long> reportedAt,
    Nulls nulls) {
  /** What becomes of a null whose column has a default. */
  public enum Nulls {
    UNSEEN,
    KEPT,
    /** They had been kept before. */
    REPLACED
  }

  public FeedProof {
    offsets = List.copyOf(offsets);
    reportedAt = Collections.unmodifiableMap(new TreeMap<>(reportedAt));
  }
}
