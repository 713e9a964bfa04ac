package dev.furrow.net;

import dev.furrow.net.Crew.Load;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a {@link Crew}'s loops takes the sockets that are ready, and how many. The first loop
 * takes all that it can keep up with, since a request costs least on a busy loop. The others step
 * in once a socket may have waited too long: they are called, or find out between two naps. It
 * reads no clock. See journal/shared-sockets.md.
 */
final class Rota {
  /** A request waits for several of its loop's rounds, and for any stall, so rounds are short. */
  static final int HANDFUL = 4;

  /** The jobs that a loop may be passed before it shows that it runs. */
  static final int MOST_PASSED = 8;

  static final int MOST_TAKEN = 1_024;

  /** How long a socket may wait for the first loop. */
  static final long PATIENCE_NANOS = Duration.ofNanos(1_500_000).toNanos();

  /** The same while the others take a good share anyway, and so are warm and cost no more. */
  static final long SHORT_PATIENCE_NANOS = Duration.ofNanos(400_000).toNanos();

  private static final double GOOD_SHARE = 0.25;

  /** By then, whatever help there is has come. */
  static final long HELP_COMES_NANOS = Duration.ofMillis(3).toNanos();

  static final long SHORTEST_NAP_NANOS = Duration.ofMillis(1).toNanos();
  static final long LONGEST_NAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** A loop watches the one before it once in so many sockets, which bounds what watching costs. */
  static final int TAKEN_PER_NAP = 16;

  /** It watches each loop further back so much less closely, for when several stall at once. */
  private static final double FADING = 0.25;

  /** A loop with jobs is prodded once it has begun no round for so long, and then has as long. */
  static final long SILENCE_NANOS = Duration.ofMillis(1).toNanos();

  /** What one loop finds of another. */
  enum Finding {
    NOTHING,
    SILENT,
    STALLED
  }

  static final long LATELY_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Post> posts;
  private volatile long lookedAt;
  private volatile long emptiedAt;
  private volatile int allowed;
  private volatile long patience = PATIENCE_NANOS;

  // Only the first loop uses these.
  private long reviewedAt;
  private long firstTookBefore;
  private long allTookBefore;

  Rota(int size, long now) {
    posts = IntStream.range(0, size).mapToObj(place -> new Post(place, now)).toList();
    lookedAt = now;
    emptiedAt = now;
    allowed = size;
    reviewedAt = now;
  }

  Post post(int place) {
    return posts.get(place);
  }

  /** Lets only that share of the loops take work, and at least one. */
  void allow(double share) {
    allowed = Math.max(1, (int) Math.ceil(share * posts.size()));
  }

  /** One loop's part. Only that loop calls it. */
  final class Post {
    final int place;
    private final AtomicInteger unansweredCalls = new AtomicInteger();
    private volatile Load load = Load.FREE;
    private volatile int waiting;
    private volatile long behindAt;
    private volatile long taken;
    private volatile boolean hasJobs;
    private volatile long roundAt;
    private volatile long proddedAt;
    private boolean hasProdded;
    private volatile boolean leftSome;

    /** It knows of sockets that may be ready, and can't be sure that anybody else does. */
    private boolean owesALook;

    private boolean hasNews;
    private int appetite = HANDFUL;
    private long tookAt;
    private long nap = LONGEST_NAP_NANOS;
    private long nappedAt;
    private double seenBeforeNap;

    private Post(int place, long now) {
      this.place = place;
      behindAt = now - LATELY_NANOS;
      roundAt = now;
      proddedAt = now;
      tookAt = now;
      nappedAt = now;
    }

    /** Whether the kernel wakes this loop for each socket that becomes ready. */
    boolean listens() {
      return place == 0;
    }

    void hearOfASocket() {
      owesALook = true;
      hasNews = true;
    }

    /** A loop that is behind comes round again by itself. */
    boolean maySleep() {
      return !owesALook || load == Load.BEHIND;
    }

    /** How many sockets to take in this round. Unless that is none, {@link #took} follows. */
    int toTake(long now) {
      roundAt = now;
      if (place >= allowed) {
        owesALook = false;
        leftSome = false;
        return 0;
      }
      if (listens() && !owesALook) {
        lookedAt = now;
        emptiedAt = now;
        return 0;
      }
      // If no loop is better off, requests must queue where they are in sight, and can be refused.
      boolean takes =
          load == Load.BEHIND
              ? now - lookedAt > HELP_COMES_NANOS || hasNoMoreThanOthers()
              : owesALook || mayHaveWaited(now);
      if (!takes) {
        return 0;
      }
      boolean isFlooded =
          leftSome
              && tookAt - emptiedAt > 0
              && (load == Load.BEHIND || now - emptiedAt > HELP_COMES_NANOS);
      appetite = isFlooded ? Math.min(2 * appetite, MOST_TAKEN) : Math.max(appetite / 2, HANDFUL);
      lookedAt = now;
      return appetite;
    }

    private boolean hasNoMoreThanOthers() {
      int loops = allowed;
      long ofAll = 0;
      for (int other = 0; other < loops; other++) {
        ofAll += posts.get(other).waiting;
      }
      return (long) waiting * loops <= ofAll;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    void took(int count, long now) {
      taken += count;
      if (listens() && now - reviewedAt >= LATELY_NANOS) {
        reviewPatience(now);
      }
      tookAt = now;
      owesALook = count == appetite;
      leftSome = owesALook;
      hasNews = owesALook;
      if (!owesALook) {
        emptiedAt = now;
      }
    }

    /** The loop to wake for the sockets that this one has left in this round, if any. */
    @Nullable Post callForSockets(long now) {
      Post helper = hasNews && mayHaveWaited(now) ? call(1) : null;
      hasNews = false;
      return helper;
    }

    /** The loop to pass a job to, if any is free. */
    @Nullable Post callForAJob() {
      return call(MOST_PASSED);
    }

    /**
     * Calls go past a loop that is taking sockets already, or that has stalled and answers none.
     */
    private @Nullable Post call(int mostUnanswered) {
      for (int other = 0; other < allowed; other++) {
        Post post = posts.get(other);
        if (other != place
            && post.load == Load.FREE
            && !post.leftSome
            && post.unansweredCalls.get() < mostUnanswered) {
          post.unansweredCalls.incrementAndGet();
          return post;
        }
      }
      return null;
    }

    /** Once for each time that it was called. */
    void answer() {
      unansweredCalls.decrementAndGet();
      owesALook = true;
    }

    Load load() {
      return load;
    }

    void report(Load present, int jobs, long now) {
      load = present;
      waiting = jobs;
      if (present == Load.BEHIND) {
        behindAt = now;
      }
    }

    /** Whether it has requests that wait for their turn or the disk. */
    void noteJobs(boolean hasAny) {
      if (hasJobs != hasAny) {
        hasJobs = hasAny;
      }
    }

    /** A silent loop may only be asleep, so it must be woken. A stalled one is found so once. */
    Finding examine(Post other, long now) {
      long lastRound = other.roundAt;
      if (load != Load.FREE
          || place >= allowed
          || !other.hasJobs
          || now - lastRound < SILENCE_NANOS) {
        return Finding.NOTHING;
      }
      if (other.proddedAt - lastRound <= 0) {
        other.proddedAt = now;
        hasProdded = true;
        return Finding.SILENT;
      }
      if (now - other.proddedAt < SILENCE_NANOS) {
        return Finding.NOTHING;
      }
      other.hasJobs = false;
      return Finding.STALLED;
    }

    /** Whether another loop has had time to spare lately. */
    boolean hasReserves(long now) {
      for (int other = allowed - 1; other >= 0; other--) {
        if (other != place && now - posts.get(other).behindAt >= LATELY_NANOS) {
          return true;
        }
      }
      return false;
    }

    /** How long this loop may sleep before it sees whether the others still look. */
    long nextNap(long now) {
      double seen = 0;
      for (Post post : posts) {
        seen = (post.place < place ? seen * FADING : seen) + post.taken;
      }
      double wanted = (double) (now - nappedAt) * TAKEN_PER_NAP / (seen - seenBeforeNap + 1e-9);
      nap = Math.clamp((long) wanted, SHORTEST_NAP_NANOS, Math.min(2 * nap, LONGEST_NAP_NANOS));
      nappedAt = now;
      seenBeforeNap = seen;
      long next = hasProdded ? SILENCE_NANOS : nap;
      hasProdded = false;
      return next;
    }
  }

  private boolean mayHaveWaited(long now) {
    return now - emptiedAt > patience;
  }

  private void reviewPatience(long now) {
    long first = posts.getFirst().taken;
    long all = posts.stream().mapToLong(post -> post.taken).sum();
    boolean isShared = first - firstTookBefore < (1 - GOOD_SHARE) * (all - allTookBefore);
    patience = isShared ? SHORT_PATIENCE_NANOS : PATIENCE_NANOS;
    reviewedAt = now;
    firstTookBefore = first;
    allTookBefore = all;
  }
}
