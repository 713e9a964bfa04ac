package dev.furrow.net;

import static java.util.Objects.requireNonNull;

import dev.furrow.net.EpollSet.Change;
import io.netty.channel.Channel;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sockets of a {@link Crew}'s strands, which any of its loops may find ready.
 *
 * <p>The kernel tells of each edge once, to one loop, so a socket that a stalled loop holds keeps
 * no other loop busy. Netty expects to be told again of whatever it leaves, so the socket is then
 * armed anew.
 */
final class SharedSockets {
  private static final Logger LOG = LoggerFactory.getLogger(SharedSockets.class);

  private record Event(EpollIoOps ops) implements EpollIoEvent {}

  private static final Event READABLE = new Event(EpollIoOps.EPOLLIN);

  private final EpollSet set = new EpollSet();

  /** Not by descriptor: a loop may stall with an event in hand until another socket has that. */
  private final Map<Long, Entry> entries = new ConcurrentHashMap<>();

  private final AtomicLong keys = new AtomicLong();
  private volatile boolean isClosing;

  /** It has an edge whenever a socket does. */
  FileDescriptor signal() {
    return set.descriptor;
  }

  /** Call it on the strand. */
  IoRegistration add(Strand strand, EpollIoHandle handle) {
    Entry entry = new Entry(strand, handle);
    entries.put(entry.key, entry);
    if (isClosing) {
      entries.remove(entry.key);
      throw new RejectedExecutionException("the loops are shutting down");
    }
    handle.registered();
    return entry;
  }

  /** Serves up to so many ready sockets, or has their holders do so. Returns how many. */
  int serve(Crew.Member here, EpollSet.Events room, int most) {
    int count = set.take(room, most);
    for (int i = 0; i < count; i++) {
      if (entries.get(room.key(i)) instanceof Entry entry) {
        entry.onEdge(here, room.flags(i));
      }
    }
    return count;
  }

  /** Has every socket closed. The loops must still run. */
  void closeSockets() {
    if (!isClosing) {
      isClosing = true;
      entries.values().forEach(entry -> entry.strand.execute(entry::close));
    }
  }

  /** The loops must have ended. */
  void close() {
    set.close();
  }

  /** Apart from {@link #onEdge}, it is used only on its strand. */
  private final class Entry implements IoRegistration {
    private final long key = keys.incrementAndGet();
    private final Strand strand;
    private final EpollIoHandle handle;

    /** What other loops have found, and the holder has yet to see. */
    private final AtomicInteger passedOn = new AtomicInteger();

    private int wanted;
    private boolean isInSet;
    private boolean isCancelled;

    Entry(Strand strand, EpollIoHandle handle) {
      this.strand = strand;
      this.handle = handle;
    }

    void onEdge(Crew.Member here, int flags) {
      if (strand.tryHold(here)) {
        try {
          serve(flags);
        } finally {
          strand.release();
        }
      } else if (passedOn.getAndAccumulate(flags, (old, more) -> old | more) == 0) {
        try {
          strand.execute(() -> serve(passedOn.getAndSet(0)));
        } catch (RejectedExecutionException _) {
          // Its holder has shut down, and closed it.
        }
      }
    }

    private void serve(int found) {
      // The channel may have stopped reading since.
      int flags = found & (wanted | EpollIoOps.EPOLLERR.value());
      if (isCancelled || flags == 0) {
        return;
      }
      try {
        boolean isOnlyReadable = flags == READABLE.ops.value();
        handle.handle(this, isOnlyReadable ? READABLE : new Event(EpollIoOps.valueOf(flags)));
        if (!isCancelled && !(isOnlyReadable && hasReadAll())) {
          arm();
        }
      } catch (Throwable failure) {
        LOG.warn("Closing a connection", failure);
        close();
      }
    }

    /** A read that comes short has emptied the socket, as epoll(7) says of streams. */
    @SuppressWarnings("deprecation") // Nothing else tells how the last read went.
    private boolean hasReadAll() {
      RecvByteBufAllocator.Handle reads = ((Channel.Unsafe) handle).recvBufAllocHandle();
      return reads.lastBytesRead() < reads.attemptedBytesRead();
    }

    private void arm() {
      int flags = wanted | EpollIoOps.EPOLLET.value();
      set.change(isInSet ? Change.MODIFY : Change.ADD, handle.fd(), flags, key);
      isInSet = true;
    }

    void close() {
      try {
        handle.close();
      } catch (Exception failure) {
        LOG.warn("Could not close a connection", failure);
      }
    }

    @Override
    public long submit(IoOps ops) {
      if (isCancelled) {
        return -1;
      }
      wanted = ((EpollIoOps) ops).value();
      arm();
      return wanted;
    }

    @Override
    public boolean cancel() {
      if (isCancelled) {
        return false;
      }
      isCancelled = true;
      entries.remove(key);
      if (isInSet && handle.fd().isOpen()) {
        set.change(Change.DELETE, handle.fd(), 0, key);
      }
      handle.unregistered();
      return true;
    }

    @Override
    public boolean isValid() {
      return !isCancelled;
    }

    /** Netty's scratch space for a write, of which each loop has its own. */
    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals")
    public <T> T attachment() {
      return requireNonNull(Crew.Member.ofThisThread()).ownRegistration().attachment();
    }
  }
}
