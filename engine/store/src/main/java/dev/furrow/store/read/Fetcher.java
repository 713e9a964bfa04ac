package dev.furrow.store.read;

import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.bytes.Extents;
import dev.furrow.store.bytes.Pages;
import dev.furrow.store.segment.ExtentFinder;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Lends a {@link Fetch} to each of one event loop's requests. */
public final class Fetcher {
  private static final int MAX_FETCHES = 256;

  /** As many as a loop usually has under way. They take 6 MiB. */
  private static final int ON_HUGE_PAGES = 16;

  private static final int RECENT_RANGES = 4096;

  /** After so many requests in a row found all in the page cache, they go straight there. */
  private static final int WARM_STREAK = 32;

  // An extent in the page cache pays for so many more questions, up to a limit. With none left, it
  // is asked about one in so many.
  private static final int ASKS_PER_HIT = 4;
  private static final int MOST_ASKS = 16;
  private static final int COLD_STREAK = 64;

  final DirectReads reads;
  final ExtentCache cache;
  final ExtentFinder finder = new ExtentFinder();

  /** Those on huge pages are a stack on top, so that the same few are used over and over. */
  private final Deque<Fetch> idle = new ConcurrentLinkedDeque<>();

  private final MemorySegment hugePages = Pages.huge((long) ON_HUGE_PAGES * Extents.MEMORY_BYTES);
  private final long[] recentRanges = new long[RECENT_RANGES];
  private final Executor afterRound;
  private boolean isSubmitting;
  private int made;
  private int sinceLastNeed;
  private long asksLeft = MOST_ASKS;

  /**
   * @param afterRound runs a task once the loop has taken all the requests that are waiting
   */
  public Fetcher(DirectReads reads, ExtentCache cache, Executor afterRound) {
    this.afterRound = afterRound;
    this.reads = reads;
    this.cache = cache;
  }

  /**
   * The node's cache keeps no ranges, so one that is wanted twice in a short time is left to the
   * page cache.
   */
  boolean isWantedAgain(Piece range) {
    long mark = HashCommon.mix(HashCommon.mix(range.start) + range.end + range.file().hashCode());
    int slot = (int) mark & (RECENT_RANGES - 1);
    boolean isRecent = recentRanges[slot] == mark;
    recentRanges[slot] = mark;
    return isRecent;
  }

  /** Asking takes a system call, so this may say no without. */
  boolean isInPageCache(Piece piece) {
    boolean asks = asksLeft > 0 || asksLeft % COLD_STREAK == 0;
    boolean isResident = asks && piece.file().isSurelyResident(piece.start, piece.size());
    asksLeft =
        isResident ? Math.clamp(asksLeft + ASKS_PER_HIT, ASKS_PER_HIT, MOST_ASKS) : asksLeft - 1;
    return isResident;
  }

  /** Says that the page cache lacked something. */
  public void noteNeed() {
    sinceLastNeed = 0;
  }

  /** Null if it would not pay, or too many requests are waiting for the disk already. */
  public @Nullable Fetch lend() {
    if (sinceLastNeed == WARM_STREAK) {
      return null;
    }
    sinceLastNeed++;
    Fetch fetch = idle.poll();
    if (fetch != null || made == MAX_FETCHES) {
      return fetch;
    }
    long at = (long) made++ * Extents.MEMORY_BYTES;
    return made <= ON_HUGE_PAGES
        ? new Fetch(this, hugePages.asSlice(at, Extents.MEMORY_BYTES), true)
        : new Fetch(this, Pages.small(Extents.MEMORY_BYTES), false);
  }

  /** The reads of a round's requests share a system call, and one signal to the device. */
  void submitSoon() {
    if (!isSubmitting) {
      isSubmitting = true;
      afterRound.execute(
          () -> {
            isSubmitting = false;
            reads.submit();
          });
    }
  }

  void takeBack(Fetch fetch) {
    if (fetch.hasHugePages) {
      idle.addFirst(fetch);
    } else {
      idle.addLast(fetch);
    }
  }
}
