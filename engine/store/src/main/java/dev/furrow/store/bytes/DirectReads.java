package dev.furrow.store.bytes;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.furrow.store.bytes.Libc.Call;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * One thread's asynchronous reads past the page cache. They use Linux's AIO, which unlike io_uring
 * is allowed in containers by default.
 */
public final class DirectReads implements AutoCloseable {
  public static final boolean ARE_SUPPORTED =
      System.getProperty("os.name").equals("Linux")
          && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
          && DirectReads.class.getModule().isNativeAccessEnabled();

  /** Further reads wait here, since the kernel blocks a thread that overfills a device's queue. */
  private static final int MAX_IN_FLIGHT = 64;

  // struct iocb and struct io_event, from linux/aio_abi.h.
  private static final int REQUEST_BYTES = 64;
  private static final int DESCRIPTOR = 20;
  private static final int BUFFER = 24;
  private static final int LENGTH = 32;
  private static final int OFFSET = 40;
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

  /** Or a read might go to whatever took the number of a descriptor that was just closed. */
  private static final ReadWriteLock DESCRIPTORS = new ReentrantReadWriteLock();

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
  private final MemorySegment requests = Libc.reserve(MAX_IN_FLIGHT * REQUEST_BYTES);
  private final MemorySegment pointers = Libc.reserve(MAX_IN_FLIGHT * Long.BYTES);
  private final Deque<Read> waiting = new ArrayDeque<>();
  private final Deque<Read> refused = new ArrayDeque<>();
  private final @Nullable Read[] inFlight = new Read[MAX_IN_FLIGHT];
  private final IntArrayList freeSlots = new IntArrayList();
  private int sectorBytes = 512;
  private long startedReads;
  private long startedBytes;
  private boolean isClosed;

  private DirectReads(MemorySegment header, int signal) {
    ringSize = header.get(JAVA_INT, RING_SIZE);
    ring = header.reinterpret(RING_EVENTS + (long) ringSize * EVENT_BYTES);
    this.signal = signal;
    for (int slot = 0; slot < MAX_IN_FLIGHT; slot++) {
      freeSlots.add(slot);
      pointers.setAtIndex(JAVA_LONG, slot, requests.address() + (long) slot * REQUEST_BYTES);
    }
  }

  /** Null if the kernel refuses, or only imitates Linux. */
  public static @Nullable DirectReads open() {
    MemorySegment context = Libc.reserve(Long.BYTES);
    int signal = (int) Call.EVENTFD.make(0, Libc.CLOSE_ON_EXEC);
    if (signal >= 0 && Call.IO_SETUP.make(MAX_IN_FLIGHT, context.address()) == 0) {
      MemorySegment ring = context.get(ADDRESS, 0).reinterpret(RING_EVENTS);
      if (ring.get(JAVA_INT, RING_MAGIC) == KNOWN_MAGIC
          && ring.get(JAVA_INT, RING_INCOMPATIBILITIES) == 0) {
        return new DirectReads(ring, signal);
      }
      Call.IO_DESTROY.make(ring.address(), 0);
    }
    Call.CLOSE.make(signal, 0);
    return null;
  }

  static void closeDescriptor(int descriptor) {
    DESCRIPTORS.writeLock().lock();
    try {
      Call.CLOSE.make(descriptor, 0);
    } finally {
      DESCRIPTORS.writeLock().unlock();
    }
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

  public void add(Read read) {
    Residency.noteMiss();
    waiting.add(read);
  }

  /** Starts the reads that were added, with one system call. */
  public void submit() {
    while (!waiting.isEmpty() && !freeSlots.isEmpty()) {
      DESCRIPTORS.readLock().lock();
      try {
        start(describeWaiting());
      } finally {
        DESCRIPTORS.readLock().unlock();
      }
      while (!refused.isEmpty()) {
        refused.remove().finish(-1);
      }
    }
  }

  private int describeWaiting() {
    int count = 0;
    while (!waiting.isEmpty() && !freeSlots.isEmpty()) {
      Read read = waiting.remove();
      int slot = freeSlots.popInt();
      inFlight[slot] = read;
      startedReads++;
      startedBytes += read.length();
      long at = (long) count++ * REQUEST_BYTES;
      requests.set(JAVA_LONG, at, slot);
      requests.set(JAVA_INT, at + DESCRIPTOR, read.file().directDescriptor());
      requests.set(JAVA_LONG, at + BUFFER, read.address());
      requests.set(JAVA_LONG, at + LENGTH, read.length());
      requests.set(JAVA_LONG, at + OFFSET, read.offset());
      requests.set(JAVA_INT, at + FLAGS, SIGNALS_COMPLETION);
      requests.set(JAVA_INT, at + SIGNAL, signal);
    }
    return count;
  }

  /** The kernel stops at the first read that it refuses. */
  private void start(int count) {
    for (long next = 0; next < count; ) {
      long list = pointers.address() + next * Long.BYTES;
      long started = isClosed ? -1 : Call.IO_SUBMIT.make(ring.address(), count - next, list, 0, 0);
      if (started <= 0) {
        refused.add(take(requests.get(JAVA_LONG, next * REQUEST_BYTES)));
      }
      next += Math.max(1, started);
    }
  }

  /** Finishes the reads that are done, and starts those that follow. It does not wait. */
  public void reap() {
    while (!isClosed) {
      int head = ring.get(JAVA_INT, RING_HEAD);
      if (head == (int) INTS.getAcquire(ring, (long) RING_TAIL)) {
        break;
      }
      long at = RING_EVENTS + (long) head * EVENT_BYTES;
      Read read = take(ring.get(JAVA_LONG, at));
      long result = ring.get(JAVA_LONG, at + RESULT);
      INTS.setRelease(ring, (long) RING_HEAD, head + 1 == ringSize ? 0 : head + 1);
      if (result == -EINVAL) {
        sectorBytes = ByteSource.PAGE_BYTES;
      }
      read.finish(result);
    }
    submit();
  }

  private Read take(long slot) {
    Read read = Objects.requireNonNull(inFlight[(int) slot]);
    inFlight[(int) slot] = null;
    freeSlots.add((int) slot);
    return read;
  }

  /** Waits until the kernel has let go of the buffers, and fails the unfinished reads. */
  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      Call.IO_DESTROY.make(ring.address(), 0);
      Call.CLOSE.make(signal, 0);
      for (int slot = 0; slot < MAX_IN_FLIGHT; slot++) {
        if (inFlight[slot] != null) {
          take(slot).finish(-1);
        }
      }
      submit();
    }
  }
}
