package dev.furrow.store.read;

import dev.furrow.core.LoadState;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Stamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that happened to an entity in a stored view. */
sealed interface Step {
  /**
   * A record's key.
   *
   * @param hash the short one, if no other was stored
   * @param shortHash as a {@link Stamp} has it
   */
  record RecordKey(long hash, long shortHash, Provenance.KeyRole role) {
    static RecordKey of(Provenance record) {
      long hash = record.key();
      return new RecordKey(
          hash,
          Stamp.isShortKey(hash) ? hash : Stamp.key(hash + record.partition()),
          record.role());
    }
  }

  /**
   * A streamed or patched row, or a retraction.
   *
   * @param version null for a record that a later one had replaced before it was replayed
   * @param key null unless it came from a topic
   */
  record Put(long time, @Nullable Version version, @Nullable RecordKey key) implements Step {}

  /**
   * A tombstone or {@code __deleted} record, which counts from its event time.
   *
   * @param nulls the row that stands for it, if one was stored
   */
  record Deletion(long time, boolean isOfEntity, RecordKey key, @Nullable Version nulls)
      implements Step {}

  /** The publication of a load or import, which may have no row of the entity. */
  record Load(LoadState load, List<Version> rows) implements Step {}
}
