package dev.furrow.store.block;

import dev.furrow.store.Segment;
import dev.furrow.store.bytes.ByteSource;
import org.jspecify.annotations.Nullable;

/** A part whose large blocks stay in its file until they are read. */
public interface StoredPart extends Part, Segment {
  ByteSource file();

  /** The {@link Segment#ARCHIVED_SIDECAR} of one that is in the archive, if it had any. */
  @Nullable ByteSource archivedSidecar();
}
