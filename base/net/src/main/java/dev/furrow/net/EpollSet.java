package dev.furrow.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.netty.channel.epoll.Native;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** An epoll descriptor that any thread may use. Netty's own are each private to one loop. */
final class EpollSet {
  enum Change {
    ADD(1),
    DELETE(2),
    MODIFY(3);

    private final int number;

    Change(int number) {
      this.number = number;
    }
  }

  // struct epoll_event, from linux/eventpoll.h, which is packed on x86-64 alone.
  private static final int KEY = System.getProperty("os.arch").equals("amd64") ? 4 : 8;
  private static final int EVENT_BYTES = KEY + Long.BYTES;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));

  private static final MethodHandle CONTROL =
      function(
          "epoll_ctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle WAIT =
      function(
          "epoll_wait", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT));

  /** One thread's room for what it finds. */
  static final class Events {
    private final MemorySegment memory;

    Events(int most) {
      memory = Arena.ofAuto().allocate((long) most * EVENT_BYTES, Long.BYTES);
    }

    int flags(int index) {
      return memory.get(JAVA_INT, (long) index * EVENT_BYTES);
    }

    long key(int index) {
      return memory.get(JAVA_LONG_UNALIGNED, (long) index * EVENT_BYTES + KEY);
    }
  }

  final FileDescriptor descriptor = Native.newEpollCreate();

  static MethodHandle function(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  void change(Change change, FileDescriptor socket, int flags, long key) {
    int error;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment event = arena.allocate(EVENT_BYTES + CALL_STATE.byteSize(), Long.BYTES);
      event.set(JAVA_INT, 0, flags);
      event.set(JAVA_LONG_UNALIGNED, KEY, key);
      MemorySegment state = event.asSlice(EVENT_BYTES);
      int result =
          (int)
              CONTROL.invokeExact(
                  state, descriptor.intValue(), change.number, socket.intValue(), event);
      error = result == 0 ? 0 : state.get(JAVA_INT, ERRNO);
    } catch (Throwable e) {
      throw new LinkageError("epoll_ctl", e);
    }
    if (error != 0) {
      throw new UncheckedIOException(Errors.newIOException("epoll_ctl", -error));
    }
  }

  /** Returns how many it found. It does not wait, and so no signal can interrupt it. */
  int take(Events into, int most) {
    int count;
    try {
      count = (int) WAIT.invokeExact(descriptor.intValue(), into.memory, most, 0);
    } catch (Throwable e) {
      throw new LinkageError("epoll_wait", e);
    }
    if (count < 0) {
      throw new IllegalStateException("epoll_wait failed");
    }
    return count;
  }

  void close() {
    try {
      descriptor.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
