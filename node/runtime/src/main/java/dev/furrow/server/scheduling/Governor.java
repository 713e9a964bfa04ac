package dev.furrow.server.scheduling;

import dev.furrow.core.Bursts;
import dev.furrow.store.pacing.Background;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;

/**
 * Decides what gives way when a node is short of CPU. The streams come first, since without them
 * every score is stale. Requests that were admitted come next, then new ones, and {@link
 * Background} work last.
 *
 * <p>It needs no figure for the node's capacity. While a stream loses ground, it cuts the time that
 * the event loops may work. Admitted work then waits here, and other nodes' {@link DoorWindow}s
 * close on hearing of that. Only a {@link Door} refuses anything.
 *
 * <p>It reads no clock: those that report give the time. Threads that yield must call nothing that
 * is synchronized, since the loops would wait for them.
 */
public final class Governor {
  static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();

  /** However far behind a stream is, since requests that don't need it must go on. */
  static final double LEAST_SHARE = 0.1;

  /** A write passes dozens of threads and a read one or two, so equal turns would stop writes. */
  private static final double STARVED_SHARE = 0.05;

  /** A stream that is less behind has time to catch up by itself, since scores allow it five. */
  private static final long BEARABLE_NANOS = Duration.ofSeconds(1).toNanos();

  /** One that has needed the loops' time is held about this far behind. */
  private static final double AIM_SECONDS = 0.3;

  /** One that is less behind has caught up. */
  static final long CAUGHT_UP_NANOS = (long) (1e9 * AIM_SECONDS / 2);

  /** The time in which it is to make up what it lags beyond that. */
  private static final double CATCH_UP_SECONDS = 2;

  /** However far behind it is, it need only go this much faster than its records come. */
  static final double MOST_GAIN = 0.15;

  /** A step that is so far behind helps no score soon, so a brief cut would gain nothing. */
  static final long LOST_NANOS = Duration.ofSeconds(10).toNanos();

  /** One for its reader, which can use no more, and one for storing what that reads. */
  private static final int CORES_OF_A_STREAM = 2;

  /** The shortfall of a stream that needs nothing. */
  private static final double CONTENT = -MOST_GAIN;

  /** How much of a shortfall one review takes from the loops. More would swing. */
  private static final double RESPONSE = 0.3;

  /** For each review with nothing behind. A reader may only seem so, between two large fetches. */
  private static final double RECOVERY = 1.6;

  /** Fewer requests in a review find a free core, or the kernel soon gives them one. */
  private static final int FEW_REQUESTS = 10;

  /** The requests of a busier loop are about to be late. */
  private static final double FULL = 0.85;

  private static final long LATE_NANOS = Duration.ofMillis(400).toNanos();

  /** The writes that piled up meanwhile have yet to get through. */
  private static final long AFTERMATH_NANOS = Duration.ofSeconds(1).toNanos();

  /** What was found longer ago than this says nothing of the present. */
  private static final long MEMORY_NANOS = Duration.ofMillis(500).toNanos();

  /** It must come after the constants, or it would be made while they are still zero. */
  public static final Governor OF_PROCESS = ofProcess(Runtime.getRuntime().availableProcessors());

  /**
   * How late the steps are that every write takes on this node.
   *
   * @param newsNanos the age of the registry's last proof
   * @param applyingNanos how much of what the registry has accepted its usual copy has yet to apply
   */
  public record Delays(long newsNanos, long applyingNanos) {}

  /**
   * @param part how much faster a step of a stream must go, as a part of its pace
   */
  private record Shortfall(double part, long at) {}

  /** New requests, at all of the node's doors. */
  final LongAdder arrivals = new LongAdder();

  private volatile Supplier<Delays> delays = () -> new Delays(0, 0);
  private volatile double loopShare = 1;
  private volatile boolean isShortOfCpu;
  private volatile boolean putsWritesFirst;
  private volatile long starvedUntil = Long.MIN_VALUE;

  private final Lately reviewed = new Lately(REVIEW_NANOS);
  private final Lately remembered = new Lately(MEMORY_NANOS);

  /** Only those that are behind. */
  private final Map<Backlog, Shortfall> streams = new HashMap<>();

  private final Lately writesStarved = new Lately(AFTERMATH_NANOS);
  private long ranNanos;
  private long waitedNanos;
  private long applyingNanos;
  private double coresLeft;

  private final int cores;
  private final Leftovers ofCores;
  private final Leftovers ofDisk;
  private final Waits forLoops = new Waits();
  private final Waits forDisk = new Waits();
  private boolean aLoopIsFull;
  private long reviewedAt;

  Governor(int cores, Leftovers ofCores, Leftovers ofDisk) {
    this.cores = cores;
    this.ofCores = ofCores;
    this.ofDisk = ofDisk;
  }

  private static Governor ofProcess(int cores) {
    return new Governor(
        cores,
        Leftovers.ofCores(cores, Background.UPKEEP.cpu(), Background.BULK.cpu()),
        Leftovers.ofDisk(cores, Background.UPKEEP.disk(), Background.BULK.disk()));
  }

  /** The supplier is asked on an event loop, and only while the node is short of CPU. */
  public void watch(Supplier<Delays> ofThisNode) {
    delays = ofThisNode;
  }

  /**
   * Takes over an event loop's counts of its requests' waits.
   *
   * @param busy the part of that time for which it had a core or wanted one
   */
  synchronized void noteWaits(Waits forLoop, Waits forItsDisk, double busy) {
    aLoopIsFull |= busy > FULL;
    forLoops.takeFrom(forLoop);
    forDisk.takeFrom(forItsDisk);
  }

  /** Hears from an event loop how long it has run, and waited for a core, since it last said. */
  synchronized void noteLoop(long ran, long waited, long now) {
    ranNanos += ran;
    waitedNanos += waited;
    if (!reviewed.holdsAt(now)) {
      review(now);
    }
  }

  /**
   * Hears from a topic's reader how far behind it is.
   *
   * @param growth by how many records its backlog has grown for each that it read
   * @param curable how much faster it would go with a core to itself, as a part of its pace
   */
  synchronized void noteStream(
      Backlog reader, long behindNanos, double growth, double curable, long now) {
    // Beside cores that the loops leave, threads still queue for up to as long as they run.
    boolean hasItsCores = coresLeft >= CORES_OF_A_STREAM * Math.max(1, streams.size());
    double cure = curable + (hasItsCores ? -1 : CONTENT);
    streams.put(reader, new Shortfall(Math.min(shortfall(behindNanos, growth), cure), now));
  }

  synchronized void noteCaughtUp(Backlog reader) {
    streams.remove(reader);
  }

  /** The part of its time for which each event loop may work. */
  double loopShare() {
    return loopShare;
  }

  /** Whether the loops have lately queued for a core, and so no further loop would help. */
  public boolean isShortOfCpu() {
    return isShortOfCpu;
  }

  /** Whether the loops spend most of their time queueing for a core. */
  boolean areLoopsStarved(long now) {
    return now < starvedUntil;
  }

  /** Whether reads wait because the node is starved and the registry's news comes late. */
  boolean putsWritesFirst() {
    return putsWritesFirst;
  }

  private void review(long now) {
    double share = remembered.holdsAt(now) ? loopShare : 1;
    reviewed.happened(now);
    remembered.happened(now);
    isShortOfCpu = 8 * waitedNanos > ranNanos;
    boolean isStarved = waitedNanos > 2 * ranNanos && 2 * waitedNanos > now - reviewedAt;
    starvedUntil = isStarved ? now + 2 * REVIEW_NANOS : Long.MIN_VALUE;
    // Beside idle cores, loops still wait a quarter as long as they run, and then no write lacks
    // one.
    boolean writesLackCores = waitedNanos > ranNanos;
    Delays late = writesLackCores || share < 1 ? delays.get() : new Delays(0, 0);
    if (waitedNanos > 4 * ranNanos && late.newsNanos() > LATE_NANOS) {
      writesStarved.happened(now);
    }
    coresLeft = cores - (double) ranNanos / Math.max(now - reviewedAt, REVIEW_NANOS);
    ranNanos = 0;
    waitedNanos = 0;
    OptionalDouble shortfall = worstShortfall(late.applyingNanos(), writesLackCores, now);
    putsWritesFirst = writesStarved.holdsAt(now);
    if (putsWritesFirst) {
      loopShare = STARVED_SHARE;
    } else if (shortfall.isEmpty()) {
      loopShare = Math.clamp(share * RECOVERY, LEAST_SHARE, 1);
    } else {
      double needed = isShortOfCpu ? shortfall.getAsDouble() : CONTENT;
      loopShare = Math.clamp(share * Math.exp(-RESPONSE * needed), LEAST_SHARE, 1);
    }
    paceBackground(shortfall.isPresent(), now);
  }

  private void paceBackground(boolean aStreamIsBehind, long now) {
    if (forLoops.count() > FEW_REQUESTS) {
      long span = Math.max(now - reviewedAt, REVIEW_NANOS);
      // Loops that never queue for a core would gain nothing from one.
      boolean isLate = isShortOfCpu && (forLoops.areLate() || aLoopIsFull || aStreamIsBehind);
      ofCores.review(isLate || loopShare < 1, span, now);
      ofDisk.review(forDisk.areLate(), span, now);
      Bursts.giveWayUntil(aStreamIsBehind || loopShare < 1 ? now : now + MEMORY_NANOS);
    }
    reviewedAt = now;
    aLoopIsFull = false;
    forLoops.clear();
    forDisk.clear();
  }

  /** Empty if nothing is behind. Copies that are far behind are replaced by other nodes'. */
  private OptionalDouble worstShortfall(long applying, boolean lacksCores, long now) {
    double growth = (double) (applying - applyingNanos) / REVIEW_NANOS;
    applyingNanos = applying;
    streams.values().removeIf(stream -> now - stream.at() > MEMORY_NANOS);
    DoubleStream ofApplying =
        applying < CAUGHT_UP_NANOS || applying > LOST_NANOS
            ? DoubleStream.empty()
            : DoubleStream.of(lacksCores ? shortfall(applying, growth) : CONTENT);
    return DoubleStream.concat(ofApplying, streams.values().stream().mapToDouble(Shortfall::part))
        .max();
  }

  private double shortfall(long behindNanos, double growth) {
    if (loopShare == 1 && behindNanos < BEARABLE_NANOS) {
      return CONTENT;
    }
    double behind = behindNanos / 1e9;
    double gain = Math.min((behind - AIM_SECONDS) / CATCH_UP_SECONDS, MOST_GAIN);
    return Math.clamp(growth + gain, -1, 1);
  }
}
