package dev.furrow.store.table;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A table of the store's own that keeps notes on another's streamed rows. A note has its row's
 * identity, and is flushed, merged and copied like any row. Their order is part of their ids.
 */
@SuppressWarnings("EnumOrdinal")
public enum Companion {
  /** The provenance of a view's rows. */
  RECORDS,
  /** That of its deletions, apart, so that a read finds out at once whether there are any. */
  DELETIONS,
  /** That of a change feed's events. */
  CHANGES,
  /** The times from and to which a change feed has moved its events. */
  MOVED,
  /** One row for each entity, of what this copy has given up to a retention. No log has them. */
  EXPIRED,
  /** The times at which nobody can tell which of a row's records has the last word. */
  DOUBTED,
  /** The times of a change feed's events that a batch has at another time. */
  OUTDATED,
  /**
   * Which entity has each row. A note is filed under a hash of its event's id, or in a view of its
   * record's key, and has the entity as its id.
   */
  OWNERS,
  /**
   * The provenance of an erased key's changes that found no row. A note is filed under a few bits
   * of a hash, and has neither the key nor the id.
   */
  UNOPENED,
  /** For each row of a mirror, the stamp of its last change, and whether that left it there. */
  STAMPS,
  /** What has become of a mirror's truncations and snapshots, step by step. */
  RESETS;

  private static final Companion[] ALL = values();

  /** Above every table's id. The history of a table's watermarks has the id {@code ~tableId}. */
  private static final int SHIFT = 24;

  /** Those whose notes have the ids of a source's rows, or of a mirrored view's. */
  public static final List<Companion> WITH_IDS = List.of(CHANGES, MOVED, DOUBTED, OUTDATED, STAMPS);

  public int idFor(int tableId) {
    return ~((ordinal() + 1) << SHIFT | tableId);
  }

  /** Null for the id of any other table. */
  public static @Nullable Companion of(int id) {
    int number = id < 0 ? ~id >>> SHIFT : 0;
    return number == 0 || number > ALL.length ? null : ALL[number - 1];
  }

  public static int ownerOf(int id) {
    return ~id & ((1 << SHIFT) - 1);
  }

  /** What the names of a table's segments start with. */
  public static String filePrefix(int id) {
    if (of(id) instanceof Companion companion) {
      return companion.name().toLowerCase(Locale.ROOT) + ownerOf(id);
    }
    return id < 0 ? "lag" + ~id : "table" + id;
  }
}
