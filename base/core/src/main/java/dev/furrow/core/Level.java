package dev.furrow.core;

/**
 * Every set of rules and formats that a cluster has had, oldest first. A cluster is at one level,
 * and writes nothing that belongs to a higher one. A read follows the level of its instant, or of
 * its training snapshot.
 *
 * <p>A release that changes a stored format, a message between nodes or the answer to a read adds a
 * level here, and says what came with it.
 */
public enum Level {
  /** Releases 0.1.0 and 0.2.0. Segments of format 1. */
  V0_2(1),
  /** Commit 7a663c9, a release without a number. Segments of format 2. */
  V0_2_LATE(2),
  /** Release 0.3.0. A view's deletions have stamps. */
  V0_3(3),
  /**
   * Release 0.4.0. The registry logs outcomes in place of commands. A reject marks its entity. Rows
   * of views and change feeds have a provenance.
   */
  V0_4(4),
  /**
   * Release 0.5.0. A definition says what its topic is, and doubts of order are stored. Gaps mark
   * past their range. A stream's lag counts behind {@code ago}. A move may name the state that it
   * starts from. A recovery from one disk awaits confirmation. A call's entities share an instant.
   * An HTTP write has an id. Every record has a provenance. Features count their source's days, and
   * an import stands for loads. Outages are recorded. A purge commits its cutoffs. An erasure takes
   * rows on their way. A recovery takes all that its disk has. Tokens have holders.
   */
  V0_5(5),
  /**
   * Release 0.6.0. A table may read Debezium's envelope, and flattened feeds are marked. Undeclared
   * names are asked about. A lane keeps a long print, and a floor leaves out its shard's own lanes.
   * Shards' stalls are recorded. An import ranks versions by when they were available. A time's
   * parts go by its table's zone. A purge nulls keys in other entities' rows, and a cutoff takes
   * withdrawn rows. Logs have compact rows, and a node keeps its newest catalog in parts.
   */
  V0_6(6),
  /**
   * Release 0.7.0. A record that is older than a field marks its null. A closed hole between loads
   * is whole, and a view is read inside an accepted one. Gaps and rejects go by where a window
   * ends. A derived time under {@code ago} goes by a stored view's zone. A set of an earlier event
   * time keeps its streams' lag. An export asks the shards what it lacks, and no new source is
   * named {@code decisions}. A change feed's proof, breaks and key are in the catalog, its stamps
   * have a key, and its values are marked during a reset. It has one reader, which gives a shard
   * whole transactions, or a stamp that marks it. A purge searches undeclared fields, the leader
   * bounds erasures, and the shards try a patch's revert. The catalog has the fields that a pending
   * load leaves out. A replay or discard of rejects keeps its answer. A decision's id tells its
   * subject's type, and one at an erasure's instant stays. A part's copy judges its lag, and sends
   * a key's refusal in place of its values. A batch table of unknown cadence is current for two
   * days. A streamed correction is refused or marked if it leaves out an optional field that has a
   * value. A part says whether a table knows its key.
   */
  V0_7(7);

  /**
   * The lowest level at which this release runs. It opens the data of a lower one after a full
   * stop, and raises the cluster to this one at once.
   */
  public static final Level OLDEST_RUN = V0_5;

  /** Where a new cluster starts. */
  public static final Level NEWEST = values()[values().length - 1];

  private final int number;

  Level(int number) {
    this.number = number;
  }

  /** What users see, and what is stored and sent. They count up from 1. */
  public int number() {
    return number;
  }

  public static Level of(int number) {
    if (number < 1 || number > NEWEST.number()) {
      throw new UnknownLevelException(number);
    }
    return values()[number - 1];
  }

  public boolean isAtLeast(Level other) {
    return compareTo(other) >= 0;
  }
}
