package dev.furrow.store;

import java.util.List;

/**
 * A new segment that lasts for days, and that the shard's other copies write at about the same
 * time. So one copy can derive its sidecars for all.
 */
public interface SharedSegment {
  Segment segment();

  String sha256();

  /** That of one of its entities, which tells its shard. */
  long someHash();

  /** The codes that a file derived from it by now may have. */
  List<FileSet.Codes> codes();

  /** Throws unless the store can read another copy's files, and has room for them. */
  void prepareFor(FileSet files);
}
