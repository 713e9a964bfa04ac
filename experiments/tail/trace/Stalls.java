package dev.furrow.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.io.FileWriter;
import java.io.Writer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Logs each stretch in which an event loop lost its core or worked long without a look at its sockets. */
@SuppressWarnings("restricted")
public final class Stalls {
  public static final String NODE = System.getProperty("trace.node", "0");

  private static final long LONG_NANOS = 2_000_000;
  private static final int RUSAGE_THREAD = 1;
  private static final ThreadLocal<Stalls> OF_THREAD = ThreadLocal.withInitial(Stalls::new);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final BlockingQueue<String> LINES = new LinkedBlockingQueue<>();
  private static final MethodHandle GETRUSAGE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getrusage"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.ADDRESS));

  static {
    Thread.ofPlatform().daemon().name("trace").start(Stalls::write);
  }

  private final MemorySegment usage = Arena.global().allocate(144, 8);
  private final EpollTcpInfo info = new EpollTcpInfo();
  private long at = System.nanoTime();
  private long cpu;
  private long faults;
  private long sleeps;
  private long preemptions;

  /** Linux counts this in ticks, of 4 ms on most machines. */
  public static long microsInSocket(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? socket.tcpInfo(OF_THREAD.get().info).lastDataRecv() * 1000
        : 0;
  }

  static void roundEnded() {
    OF_THREAD.get().note(false);
  }

  static void pollEnded() {
    OF_THREAD.get().note(true);
  }

  private void note(boolean polled) {
    try {
      GETRUSAGE.invokeExact(RUSAGE_THREAD, usage);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    long ran = THREADS.getCurrentThreadCpuTime();
    long now = System.nanoTime();
    long took = now - at;
    if (!polled && took > LONG_NANOS) {
      long slept = field(16) - sleeps;
      LINES.add(
          Thread.currentThread().threadId() + " " + (now - took) / 1000 + " " + now / 1000 + " " + (ran - cpu) / 1000
              + " " + (field(9) - faults) + " " + slept + " " + (field(17) - preemptions) + "\n");
    }
    at = now;
    cpu = ran;
    faults = field(9);
    sleeps = field(16);
    preemptions = field(17);
  }

  private long field(int index) {
    return usage.getAtIndex(ValueLayout.JAVA_LONG, index);
  }

  private static void write() {
    try (Writer out = new FileWriter(System.getProperty("trace.stalls", "/dev/null"), true)) {
      while (true) {
        out.write(LINES.take());
        if (LINES.isEmpty()) {
          out.flush();
          Thread.sleep(500);
        }
      }
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
