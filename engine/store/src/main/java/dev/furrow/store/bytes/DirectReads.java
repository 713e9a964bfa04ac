package dev.furrow.store.bytes;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.furrow.store.bytes.Libc.Call;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's asynchronous reads past the page cache. They use Linux's AIO, which unlike io_uring
 * is allowed in containers by default.
 *
 * <p>The kernel puts to sleep whoever starts a read while the device's queue is full, and no flag
 * prevents that. So the owner starts its reads itself only while the disk keeps up, and otherwise
 * leaves that to a stand-in. See journal/score-waits.md.
 */
public final class DirectReads implements AutoCloseable {
  public static final boolean ARE_SUPPORTED =
      System.getProperty("os.name").equals("Linux")
          && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
          && DirectReads.class.getModule().isNativeAccessEnabled();

  /** Further reads wait here. A set of slots is a word, with a bit for each. */
  private static final int SLOTS = Long.SIZE;

  /** A disk that takes longer is stalled. A shorter hitch is not worth a wait for a second core. */
  static final long LATE_NANOS = Duration.ofMillis(10).toNanos();

  // struct iocb and struct io_event, from linux/aio_abi.h.
  private static final int REQUEST_BYTES = 64;
  private static final int DESCRIPTOR = 20;
  private static final int BUFFER = 24;
  private static final int LENGTH = 32;
  private static final int OFFSET = 40;
  private static final int RESERVED = 48;
  private static final int FLAGS = 56;
  private static final int SIGNAL = 60;
  private static final int SIGNALS_COMPLETION = 1;
  private static final int EVENT_BYTES = 32;
  private static final int RESULT = 16;
  private static final int EINVAL = 22;

  // struct aio_ring, from fs/aio.c, where the kernel leaves the events. A context is its address.
  private static final int RING_SIZE = 4;
  private static final int RING_HEAD = 8;
  private static final int RING_TAIL = 12;
  private static final int RING_MAGIC = 16;
  private static final int RING_INCOMPATIBILITIES = 24;
  private static final int RING_EVENTS = 32;
  private static final int KNOWN_MAGIC = 0xa10a10a1;
  private static final VarHandle INTS = JAVA_INT.varHandle();

  /** Its offset, length and address are multiples of {@link #sectorBytes}. */
  public interface Read {
    LocalFile file();

    long offset();

    int length();

    long address();

    /** Takes the number of bytes read, which is negative after a failure. It may add reads. */
    void finish(long bytes);
  }

  private final MemorySegment ring;
  private final int ringSize;
  private final int signal;
  private final LongSupplier nanoTime;
  private final ExecutorService standIn;

  /** One for each slot, and then one that the kernel rejects. */
  private final MemorySegment requests = Libc.reserve((SLOTS + 1) * REQUEST_BYTES);

  private final MemorySegment ownList = Libc.reserve((SLOTS + 1) * Long.BYTES);
  private final MemorySegment standInsList = Libc.reserve((SLOTS + 1) * Long.BYTES);
  private final Deque<Read> waiting = new ArrayDeque<>();
  private final @Nullable Read[] inFlight = new Read[SLOTS];

  /** Held, or a read might go to whatever took the number of a descriptor that was just closed. */
  private final @Nullable Mapping[] files = new Mapping[SLOTS];

  private final long[] startedAt = new long[SLOTS];
  private final AtomicLong refusedSlots = new AtomicLong();
  private long busySlots;
  private int sectorBytes = 512;
  private long startedReads;
  private long startedBytes;
  private long handedOver;
  private boolean isClosed;

  private DirectReads(
      MemorySegment header, int signal, LongSupplier nanoTime, ExecutorService standIn) {
    ringSize = header.get(JAVA_INT, RING_SIZE);
    ring = header.reinterpret(RING_EVENTS + (long) ringSize * EVENT_BYTES);
    this.signal = signal;
    this.nanoTime = nanoTime;
    this.standIn = standIn;
    requests.set(JAVA_LONG, SLOTS * REQUEST_BYTES + RESERVED, 1);
  }

  /** Null if the kernel refuses, or only imitates Linux. */
  public static @Nullable DirectReads open() {
    return open(
        System::nanoTime,
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("read-starter").daemon().factory()));
  }

  static @Nullable DirectReads open(LongSupplier nanoTime, ExecutorService standIn) {
    MemorySegment context = Libc.reserve(Long.BYTES);
    int signal = (int) Call.EVENTFD.make(0, Libc.CLOSE_ON_EXEC);
    if (signal >= 0 && Call.IO_SETUP.make(SLOTS + 1, context.address()) == 0) {
      MemorySegment ring = context.get(ADDRESS, 0).reinterpret(RING_EVENTS);
      if (ring.get(JAVA_INT, RING_MAGIC) == KNOWN_MAGIC
          && ring.get(JAVA_INT, RING_INCOMPATIBILITIES) == 0) {
        return new DirectReads(ring, signal, nanoTime, standIn);
      }
      Call.IO_DESTROY.make(ring.address(), 0);
    }
    Call.CLOSE.make(signal, 0);
    return null;
  }

  /** A descriptor that has an edge for epoll whenever there is something to {@link #reap}. */
  public int signal() {
    return signal;
  }

  public int sectorBytes() {
    return sectorBytes;
  }

  /** How many reads it has handed to the kernel. */
  public long startedReads() {
    return startedReads;
  }

  public long startedBytes() {
    return startedBytes;
  }

  /** How many of those it has left to the stand-in. */
  long handedOver() {
    return handedOver;
  }

  public void add(Read read) {
    Residency.noteMiss();
    waiting.add(read);
  }

  /** Starts the reads that were added, with one system call. */
  public void submit() {
    while (!waiting.isEmpty() && busySlots != -1) {
      long now = nanoTime.getAsLong();
      boolean keepsUp = !isClosed && diskKeepsUp(now);
      long slots = describeWaiting(now);
      if (isClosed) {
        fail(slots);
      } else if (keepsUp) {
        fail(start(slots, ownList));
      } else {
        handedOver += Long.bitCount(slots);
        standIn.execute(() -> startForOwner(slots));
      }
    }
  }

  private boolean diskKeepsUp(long now) {
    long late = 0;
    for (long rest = busySlots; rest != 0; rest &= rest - 1) {
      boolean isLate = now - startedAt[Long.numberOfTrailingZeros(rest)] > LATE_NANOS;
      late |= isLate ? Long.lowestOneBit(rest) : 0;
    }
    // A read that only waits to be reaped shows that the owner is late, and not the disk.
    for (int event = oldestEvent(); late != 0 && hasEvent(event); event = after(event)) {
      late &= ~(1L << slotOf(event));
    }
    return late == 0;
  }

  private int oldestEvent() {
    return ring.get(JAVA_INT, RING_HEAD);
  }

  private boolean hasEvent(int event) {
    return event != (int) INTS.getAcquire(ring, (long) RING_TAIL);
  }

  private int after(int event) {
    return event + 1 == ringSize ? 0 : event + 1;
  }

  private int slotOf(int event) {
    return (int) ring.get(JAVA_LONG, RING_EVENTS + (long) event * EVENT_BYTES);
  }

  private long describeWaiting(long now) {
    long wereBusy = busySlots;
    while (!waiting.isEmpty() && busySlots != -1) {
      Read read = waiting.remove();
      int slot = Long.numberOfTrailingZeros(~busySlots);
      Mapping file = read.file().holdMapping();
      busySlots |= 1L << slot;
      inFlight[slot] = read;
      files[slot] = file;
      startedAt[slot] = now;
      startedReads++;
      startedBytes += read.length();
      long at = (long) slot * REQUEST_BYTES;
      requests.set(JAVA_LONG, at, slot);
      requests.set(
          JAVA_INT, at + DESCRIPTOR, file == null ? -1 : file.directDescriptor(read.file().path()));
      requests.set(JAVA_LONG, at + BUFFER, read.address());
      requests.set(JAVA_LONG, at + LENGTH, read.length());
      requests.set(JAVA_LONG, at + OFFSET, read.offset());
      requests.set(JAVA_INT, at + FLAGS, SIGNALS_COMPLETION);
      requests.set(JAVA_INT, at + SIGNAL, signal);
    }
    return busySlots & ~wereBusy;
  }

  /**
   * Returns the slots whose reads were refused. The kernel stops at each of those. It signals the
   * device once for a list of three or more, and else for each read, so the list has an extra end.
   */
  private long start(long slots, MemorySegment list) {
    long refused = 0;
    for (long left = slots; left != 0; ) {
      int count = 0;
      for (long rest = left; rest != 0; rest &= rest - 1) {
        list.setAtIndex(JAVA_LONG, count++, addressOf(Long.numberOfTrailingZeros(rest)));
      }
      list.setAtIndex(JAVA_LONG, count++, addressOf(SLOTS));
      long started = Call.IO_SUBMIT.make(ring.address(), count, list.address(), 0, 0);
      refused |= started > 0 ? 0 : Long.lowestOneBit(left);
      for (long done = 0; done < Math.max(1, started); done++) {
        left &= left - 1;
      }
    }
    return refused;
  }

  private long addressOf(int request) {
    return requests.address() + (long) request * REQUEST_BYTES;
  }

  private void startForOwner(long slots) {
    long refused = start(slots, standInsList);
    if (refused != 0) {
      refusedSlots.addAndGet(refused);
      standInsList.set(JAVA_LONG, 0, 1);
      Call.WRITE.make(signal, standInsList.address(), Long.BYTES, 0, 0);
    }
  }

  private void fail(long slots) {
    for (long rest = slots; rest != 0; rest &= rest - 1) {
      take(Long.numberOfTrailingZeros(rest)).finish(-1);
    }
  }

  /** Finishes the reads that are done, and starts those that follow. It does not wait. */
  public void reap() {
    while (!isClosed && hasEvent(oldestEvent())) {
      int event = oldestEvent();
      int slot = slotOf(event);
      long result = ring.get(JAVA_LONG, RING_EVENTS + (long) event * EVENT_BYTES + RESULT);
      INTS.setRelease(ring, (long) RING_HEAD, after(event));
      if (result == -EINVAL) {
        sectorBytes = ByteSource.PAGE_BYTES;
      }
      take(slot).finish(result);
    }
    if (!isClosed && refusedSlots.get() != 0) {
      fail(refusedSlots.getAndSet(0));
    }
    submit();
  }

  private Read take(int slot) {
    Read read = Objects.requireNonNull(inFlight[slot]);
    if (files[slot] instanceof Mapping file) {
      file.leave();
    }
    inFlight[slot] = null;
    files[slot] = null;
    busySlots &= ~(1L << slot);
    return read;
  }

  /** Waits until the kernel has let go of the buffers, and fails the unfinished reads. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      standIn.close();
      Call.IO_DESTROY.make(ring.address(), 0);
      Call.CLOSE.make(signal, 0);
      fail(busySlots);
      submit();
    }
  }
}
