package dev.furrow.store.bytes;

import java.lang.foreign.MemorySegment;

/** Asks Linux to treat some memory specially. A refusal, or another system, only costs speed. */
public final class Pages {
  private Pages() {}

  /** Keeps a mapping in memory until it is unmapped, if the process may lock so much. */
  public static void lock(MemorySegment mapping) {
    if (DirectReads.ARE_SUPPORTED) {
      Libc.Call.MLOCK.make(mapping.address(), mapping.byteSize());
    }
  }
}
