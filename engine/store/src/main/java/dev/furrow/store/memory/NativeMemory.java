package dev.furrow.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Memory outside the heap, by its raw location. Pieces of {@link #SLAB_BYTES} are cut from huge
 * pages and reused, so a node in its stride takes no page faults. The process never returns them.
 */
final class NativeMemory {
  static final int SLAB_BYTES = 64 << 10;

  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long MAX_REGION_BYTES = 32 << 20;

  /** Linux's number. It is only advice, so a system that refuses it loses nothing else. */
  private static final int MADV_HUGEPAGE = 14;

  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final VarHandle WORDS = JAVA_LONG.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
  private static final VarHandle UNALIGNED =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
  private static final MethodHandle ALIGNED_ALLOC =
      function("aligned_alloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(JAVA_LONG));

  /** What the C library aligns everything to. Sizes must be multiples of their alignment. */
  private static final long LEAST_ALIGNMENT = 16;

  private static final LongArrayList FREE_SLABS = new LongArrayList();
  private static long pooledBytes;

  private NativeMemory() {}

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    return Linker.nativeLinker()
        .downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow(name), signature);
  }

  /** The memory is not cleared. */
  static long allocate(long bytes) {
    return bytes == SLAB_BYTES ? takeSlab() : allocate(LEAST_ALIGNMENT, bytes);
  }

  private static long allocate(long alignment, long bytes) {
    long location;
    try {
      location = (long) ALIGNED_ALLOC.invokeExact(alignment, (bytes + alignment - 1) & -alignment);
      if (location != 0 && alignment == HUGE_PAGE_BYTES) {
        MADVISE.invokeExact(location, bytes, MADV_HUGEPAGE);
      }
    } catch (Throwable e) {
      throw new LinkageError("aligned_alloc", e);
    }
    if (location == 0) {
      throw new OutOfMemoryError("Could not get " + bytes + " bytes outside the heap");
    }
    return location;
  }

  private static synchronized long takeSlab() {
    if (FREE_SLABS.isEmpty()) {
      long bytes =
          Math.clamp(Long.highestOneBit(pooledBytes / 8), HUGE_PAGE_BYTES, MAX_REGION_BYTES);
      long region = allocate(HUGE_PAGE_BYTES, bytes);
      pooledBytes += bytes;
      for (long slab = region + bytes - SLAB_BYTES; slab >= region; slab -= SLAB_BYTES) {
        FREE_SLABS.push(slab);
      }
    }
    return FREE_SLABS.popLong();
  }

  static synchronized void free(long location, long bytes) {
    if (bytes == SLAB_BYTES) {
      FREE_SLABS.push(location);
      return;
    }
    try {
      FREE.invokeExact(location);
    } catch (Throwable e) {
      throw new LinkageError("free", e);
    }
  }

  static long word(long location) {
    return (long) WORDS.get(ALL, location);
  }

  static void setWord(long location, long value) {
    WORDS.set(ALL, location, value);
  }

  /** Also sees whatever was written before the word was {@linkplain #publish published}. */
  static long publishedWord(long location) {
    return (long) WORDS.getAcquire(ALL, location);
  }

  static void publish(long location, long value) {
    WORDS.setRelease(ALL, location, value);
  }

  /** Sets bits of a byte that no other thread writes. */
  static void setBits(long location, int bits) {
    ALL.set(JAVA_BYTE, location, (byte) (ALL.get(JAVA_BYTE, location) | bits));
  }

  static void read(long location, byte[] target, int offset, int length) {
    MemorySegment.copy(ALL, JAVA_BYTE, location, target, offset, length);
  }

  /** Quicker than {@link #write} for a few words. */
  static void writeShort(long location, byte[] source, int offset, int length) {
    if (length < Long.BYTES) {
      write(location, source, offset, length);
      return;
    }
    int last = length - Long.BYTES;
    for (int at = 0; at < last; at += Long.BYTES) {
      UNALIGNED.set(ALL, location + at, Buffer.longAt(source, offset + at));
    }
    UNALIGNED.set(ALL, location + last, Buffer.longAt(source, offset + last));
  }

  static void write(long location, byte[] source, int offset, int length) {
    MemorySegment.copy(source, offset, ALL, JAVA_BYTE, location, length);
  }
}
