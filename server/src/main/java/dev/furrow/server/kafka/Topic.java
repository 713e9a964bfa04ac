package dev.furrow.server.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Mark;
import java.util.List;

/**
 * A topic as its broker describes it.
 *
 * <p>An offset means something only within one topic, so shards store each with a tag made from the
 * topic's id and {@code start_from}. When either changes, stored offsets no longer match, and the
 * topic is read from {@code start_from}.
 *
 * @param own the partitions that this node reads
 */
record Topic(long tag, int partitionCount, List<Integer> own) {
  private static final int OFFSET_BITS = 44;
  private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

  /**
   * Stored in place of an offset once the broker has lost records that were read. It will give
   * their offsets to new records, which a later reader would skip without noticing.
   */
  static final long TRUNCATED = OFFSET_MASK;

  static Topic of(Assignment assignment, String topicId, int partitionCount) {
    String name = assignment.kafka().topic();
    byte[] identity = (name + " " + topicId + " " + assignment.kafka().startFrom()).getBytes(UTF_8);
    return new Topic(
        EntityKey.hash(identity, 0, identity.length) & Long.MAX_VALUE & ~OFFSET_MASK,
        partitionCount,
        assignment.partitions().stream().filter(partition -> partition < partitionCount).toList());
  }

  long tagged(long offset) {
    if (offset > OFFSET_MASK) {
      throw new IllegalStateException("offset " + offset + " is over the limit of " + OFFSET_MASK);
    }
    return tag | offset;
  }

  boolean issued(long stored) {
    return stored != Mark.NO_OFFSET && (stored & ~OFFSET_MASK) == tag;
  }

  static long offsetOf(long stored) {
    return stored & OFFSET_MASK;
  }
}
