package dev.furrow.store;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Knows, cheaply and nearly always rightly, which pages of a mapping are in memory. The kernel is
 * asked, and a yes is trusted for a while. A wrong guess costs one page fault.
 *
 * <p>A chunk that is in memory whole is likely to stay, and is trusted for long. A page among
 * absent ones shows that memory is short, and may be gone in seconds.
 */
public final class Residency {
  private static final int PAGE_BITS = 12;
  private static final int CHUNK_BITS = PAGE_BITS + 6;
  private static final int CHUNK_TRUST_SECONDS = 30;
  private static final int PAGE_TRUST_SECONDS = 1;
  private static final int RANDOM = 1;
  private static final int WILL_NEED = 3;
  private static final @Nullable MethodHandle MADVISE = findMadvise();
  private static final AtomicInteger SECONDS = new AtomicInteger();

  static {
    countSeconds();
  }

  private final MemorySegment mapping;

  // Threads race on these. A lost update only means that the kernel is asked again.
  private final long[] wholeChunks;
  private final long[] askedChunks;
  private long[] pages = {};
  private int chunksExpire;
  private int pagesExpire;

  /** Also tells the kernel that reads of the mapping are random. */
  public Residency(MemorySegment mapping) {
    this.mapping = mapping;
    wholeChunks = bitmap(CHUNK_BITS);
    askedChunks = bitmap(CHUNK_BITS);
    // By default a fault reads 128 KiB or more, nearly all of it other entities' rows.
    advise(mapping, RANDOM);
  }

  /** Throws {@link NotResidentException} if reading these bytes would wait for the disk. */
  public void require(long offset, int length) {
    if (!request(offset, length)) {
      throw new NotResidentException();
    }
  }

  /** Whether some bytes are in memory. If not, one read for them all is started. */
  public boolean request(long offset, int length) {
    if (isResident(offset, length)) {
      return true;
    }
    readAhead(offset, length);
    return false;
  }

  boolean isResident(long offset, int length) {
    long first = offset >>> CHUNK_BITS;
    boolean isTrusted =
        SECONDS.get() < chunksExpire
            && first == (offset + length - 1) >>> CHUNK_BITS
            && has(wholeChunks, first);
    return isTrusted || hasPages(offset, Math.min(offset + length, mapping.byteSize()));
  }

  private boolean hasPages(long offset, long end) {
    forgetExpired();
    long[] known = pages;
    for (long page = offset >>> PAGE_BITS; page << PAGE_BITS < end; page++) {
      if (!has(wholeChunks, page >>> (CHUNK_BITS - PAGE_BITS)) && !has(known, page)) {
        return ask(page << PAGE_BITS, end);
      }
    }
    return true;
  }

  private void forgetExpired() {
    int now = SECONDS.get();
    if (now >= chunksExpire) {
      Arrays.fill(wholeChunks, 0);
      Arrays.fill(askedChunks, 0);
      chunksExpire = now + CHUNK_TRUST_SECONDS;
    }
    if (now >= pagesExpire) {
      Arrays.fill(pages, 0);
      pagesExpire = now + PAGE_TRUST_SECONDS;
    }
  }

  private boolean ask(long start, long end) {
    if (!mapping.asSlice(start, end - start).isLoaded()) {
      return false;
    }
    for (long at = start; at < end; at += 1 << PAGE_BITS) {
      if (!isWhole(at >>> CHUNK_BITS)) {
        long[] known = pages.length == 0 ? bitmap(PAGE_BITS) : pages;
        set(known, at >>> PAGE_BITS);
        pages = known;
      }
    }
    return true;
  }

  /** A question about a chunk costs as much as eight about a page, so it is asked only once. */
  private boolean isWhole(long chunk) {
    if (!has(askedChunks, chunk)) {
      set(askedChunks, chunk);
      long start = chunk << CHUNK_BITS;
      if (mapping
          .asSlice(start, Math.min(1 << CHUNK_BITS, mapping.byteSize() - start))
          .isLoaded()) {
        set(wholeChunks, chunk);
      }
    }
    return has(wholeChunks, chunk);
  }

  private long[] bitmap(int unitBits) {
    return new long[(int) (mapping.byteSize() >>> unitBits >>> 6) + 1];
  }

  private static boolean has(long[] bitmap, long bit) {
    return bit >>> 6 < bitmap.length && (bitmap[(int) (bit >>> 6)] & (1L << bit)) != 0;
  }

  private static void set(long[] bitmap, long bit) {
    bitmap[(int) (bit >>> 6)] |= 1L << bit;
  }

  void readAhead(long offset, long length) {
    long start = Math.max(0, offset) >>> PAGE_BITS << PAGE_BITS;
    long end = Math.min(offset + length, mapping.byteSize());
    if (start < end) {
      advise(mapping.asSlice(start, end - start), WILL_NEED);
    }
  }

  private static void advise(MemorySegment range, int advice) {
    if (MADVISE == null) {
      return;
    }
    try {
      int ignored = (int) MADVISE.invokeExact(range, range.byteSize(), advice);
    } catch (Throwable e) {
      LoggerFactory.getLogger(Residency.class).debug("madvise failed", e);
    }
  }

  private static @Nullable MethodHandle findMadvise() {
    if (!Residency.class.getModule().isNativeAccessEnabled()) {
      return null;
    }
    FunctionDescriptor signature =
        FunctionDescriptor.of(
            ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find("madvise")
        .map(address -> linker.downcallHandle(address, signature))
        .orElse(null);
  }

  private static void countSeconds() {
    SECONDS.incrementAndGet();
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(Residency::countSeconds);
  }
}
