package dev.furrow.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * One node's network plug. While it is pulled, Linux drops every packet to or from that node's
 * sockets, and tells neither end. A proxy could do so too, but would slow all the calm traffic.
 *
 * <p>A socket stays in the cgroup in which it was made, so a node gets its plug as it starts.
 */
record Plug(Cgroup group) implements AutoCloseable {
  // From linux/bpf.h.
  private static final long SYS_BPF = System.getProperty("os.arch").equals("aarch64") ? 280 : 321;
  private static final long PROG_LOAD = 5;
  private static final long LINK_CREATE = 28;
  private static final int PROG_TYPE_CGROUP_SKB = 8;
  private static final List<Integer> INGRESS_AND_EGRESS = List.of(0, 1);
  private static final long ATTRIBUTES_BYTES = 128;

  /** The program {@code r0 = 0; exit}, which lets no packet pass. */
  private static final long[] DROP = {0xb7, 0x95};

  private static final MethodHandle BPF =
      Libc.function(
          "syscall",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  static Plug of(long pid) {
    try {
      return new Plug(Cgroup.around(pid, Cgroup.VERSION_2));
    } catch (IOException e) {
      throw impossible(e);
    }
  }

  /** Returns what puts it back. So does the end of this process, which holds the descriptors. */
  Runnable pull() {
    List<Integer> descriptors = new ArrayList<>();
    Runnable putBack = () -> descriptors.forEach(Plug::close);
    try (Arena arena = Arena.ofConfined()) {
      int folder = (int) Libc.OPEN.invokeExact(arena.allocateFrom(group.folder().toString()), 0);
      descriptors.add(folder);
      MemorySegment load = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      load.set(JAVA_INT, 0, PROG_TYPE_CGROUP_SKB);
      load.set(JAVA_INT, 4, DROP.length);
      load.set(ADDRESS, 8, arena.allocateFrom(JAVA_LONG, DROP));
      load.set(ADDRESS, 16, arena.allocateFrom("")); // Its licence.
      int program = bpf(PROG_LOAD, load);
      descriptors.add(program);
      for (int direction : INGRESS_AND_EGRESS) {
        MemorySegment link = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
        link.copyFrom(MemorySegment.ofArray(new int[] {program, folder, direction}));
        descriptors.add(bpf(LINK_CREATE, link));
      }
      return putBack;
    } catch (Throwable e) {
      putBack.run();
      throw impossible(e);
    }
  }

  private static int bpf(long command, MemorySegment attributes) throws Throwable {
    long descriptor = (long) BPF.invokeExact(SYS_BPF, command, attributes, attributes.byteSize());
    if (descriptor < 0) {
      throw new IOException("Linux refused bpf command " + command);
    }
    return (int) descriptor;
  }

  private static void close(int descriptor) {
    try {
      Libc.CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    group.close();
  }

  private static FurrowException impossible(Throwable cause) {
    return FurrowException.unavailable(
        "a node can be cut off only by root, on Linux with cgroups of version 2: " + cause);
  }
}
