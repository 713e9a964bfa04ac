package dev.furrow.store.bytes;

import dev.furrow.core.EntityKey;
import org.jspecify.annotations.Nullable;

/** What a request reads of one entity in one file: its record, and perhaps bytes just before. */
public class EntitySpan {
  public static final long UNKNOWN = -1;
  public static final long ABSENT = 0;

  public @Nullable LocalFile file;
  public EntityKey entity = EntityKey.of(0);

  /** The offset of the first record that may be the hash's, or one of the two constants. */
  public long record;

  public long start;
  public long end;

  /** Whether all of the entity's blocks lie within. */
  public boolean isWhole;

  /** Where {@link #start} is in the memory of its {@link Extents}, or negative if not there. */
  public long place;

  public final int size() {
    return (int) (end - start);
  }

  @SuppressWarnings("ReferenceEquality")
  public final boolean covers(LocalFile of, long offset, long length) {
    return file == of && offset >= start && offset + length <= end;
  }
}
