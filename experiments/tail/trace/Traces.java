package dev.furrow.bench;

import dev.furrow.core.Stamps;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.BufferedWriter;
import java.io.FileWriter;
import java.io.Writer;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.AccessibleObject;
import java.net.Socket;
import java.net.SocketImpl;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Writes a line for each measured request. Needs java.io, java.net and sun.nio.ch opened. */
@SuppressWarnings("restricted")
final class Traces {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int LAST_DATA_RECV = 13;
  private static final Queue<Trace> TRACES = new ConcurrentLinkedQueue<>();
  private static final Map<Object, Integer> DESCRIPTORS = new ConcurrentHashMap<>();
  private static final MethodHandle GETSOCKOPT =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.ADDRESS));

  private record Trace(long due, long latency, boolean answered, long dueAt, long late, Stamps stamps, long inSocket) {}

  static {
    Thread.ofPlatform().daemon().name("trace").start(Traces::write);
  }

  static void add(long due, long latency, boolean answered, long handedAt, long late) {
    Stamps stamps = answered ? Stamps.LAST.get() : null;
    Stamps.LAST.remove();
    long inSocket = stamps == null ? 0 : microsInSocket(stamps.socket());
    TRACES.add(new Trace(due, latency, answered, handedAt / 1000 - late, late, stamps, inSocket));
  }

  private static long microsInSocket(Object socket) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(64, 8);
      int descriptor = DESCRIPTORS.computeIfAbsent(socket, Traces::descriptorOf);
      GETSOCKOPT.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, info, arena.allocateFrom(ValueLayout.JAVA_INT, 64));
      return 1000L * info.getAtIndex(ValueLayout.JAVA_INT, LAST_DATA_RECV);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static int descriptorOf(Object socket) {
    try {
      if (socket instanceof AbstractNioChannel channel) {
        Object inner = channel.unsafe().ch();
        return (int) open(inner.getClass().getDeclaredField("fdVal")).get(inner);
      }
      Object inner = open(Socket.class.getDeclaredField("impl")).get(socket);
      Object file = open(SocketImpl.class.getDeclaredMethod("getFileDescriptor")).invoke(inner);
      return (int) open(file.getClass().getDeclaredField("fd")).get(file);
    } catch (ReflectiveOperationException | RuntimeException _) {
      return -1;
    }
  }

  private static <T extends AccessibleObject> T open(T member) {
    member.setAccessible(true);
    return member;
  }

  private static void write() {
    try (Writer out = new BufferedWriter(new FileWriter(System.getProperty("trace.requests", "/dev/null")))) {
      while (true) {
        while (TRACES.poll() instanceof Trace t) {
          Stamps s = t.stamps();
          out.write(t.due() + " " + t.latency() + " " + (t.answered() ? 1 : 0) + " " + t.dueAt() + " " + t.late() + " ");
          out.write(
              s == null
                  ? "0 0 0 -1 0 0 0 0 0 0 0 0 0\n"
                  : (s.sentAt() / 1000 - t.dueAt()) + " " + (s.readAt() / 1000 - t.dueAt()) + " " + t.inSocket() + " " + s.ofNode() + "\n");
        }
        out.flush();
        Thread.sleep(20);
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
