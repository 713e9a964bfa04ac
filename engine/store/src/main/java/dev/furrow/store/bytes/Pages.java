package dev.furrow.store.bytes;

import java.lang.foreign.MemorySegment;

/** Asks Linux to treat some memory specially. A refusal, or another system, only costs speed. */
public final class Pages {
  private static final long HUGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  private Pages() {}

  /** Zeroed pages that take no memory until used. Only if {@link DirectReads#ARE_SUPPORTED}. */
  public static MemorySegment small(long bytes) {
    return Libc.reserve(bytes);
  }

  /** The same, but each use takes 2 MiB. A direct read pins and maps each page that it fills. */
  public static MemorySegment huge(long bytes) {
    MemorySegment padded = Libc.reserve(bytes + HUGE_BYTES);
    MemorySegment aligned = padded.asSlice(-padded.address() & (HUGE_BYTES - 1), bytes);
    Libc.Call.MADVISE.make(aligned.address(), bytes, MADV_HUGEPAGE, 0, 0);
    return aligned;
  }

  /** Takes the faults that stores to some pages of a mapping would, and changes no byte. */
  public static void makeWritable(MemorySegment pages) {
    if (DirectReads.ARE_SUPPORTED) {
      Libc.Call.MADVISE.make(pages.address(), pages.byteSize(), MADV_POPULATE_WRITE, 0, 0);
    }
  }

  /** Keeps a mapping in memory until it is unmapped, if the process may lock so much. */
  public static void lock(MemorySegment mapping) {
    if (DirectReads.ARE_SUPPORTED) {
      Libc.Call.MLOCK.make(mapping.address(), mapping.byteSize());
    }
  }
}
