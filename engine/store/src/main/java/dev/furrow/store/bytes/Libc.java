package dev.furrow.store.bytes;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The C functions that direct reads take. Use it only if {@link DirectReads#ARE_SUPPORTED}. */
final class Libc {
  private static final MethodHandle SYSCALL =
      find(
          "syscall",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));
  private static final MethodHandle CALLOC =
      find("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = find("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle OPEN =
      find(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));

  private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
  private static final int O_DIRECT = IS_ARM ? 0x10000 : 0x4000;
  static final int CLOSE_ON_EXEC = 0x80000;

  /** System calls, by their numbers on x86-64 and on ARM64. */
  enum Call {
    CLOSE(3, 57),
    EVENTFD(290, 19),
    IO_SETUP(206, 0),
    IO_DESTROY(207, 1),
    IO_SUBMIT(209, 2),
    MADVISE(28, 233),
    MLOCK(149, 228),
    WRITE(1, 64);

    private final long number;

    Call(int onIntel, int onArm) {
      number = IS_ARM ? onArm : onIntel;
    }

    /** Returns -1 on failure. */
    long make(long first, long second, long third, long fourth, long fifth) {
      try {
        return (long) SYSCALL.invokeExact(number, first, second, third, fourth, fifth);
      } catch (Throwable e) {
        throw new LinkageError(name(), e);
      }
    }

    long make(long first, long second) {
      return make(first, second, 0, 0, 0);
    }
  }

  private Libc() {}

  private static MethodHandle find(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  /** Returns -1 if the file is gone, or its file system has no direct reads. */
  static int openDirect(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      return (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_DIRECT | CLOSE_ON_EXEC);
    } catch (Throwable e) {
      throw new LinkageError("open", e);
    }
  }

  /** Zeroed pages that, unlike an arena's, take no memory until used. The collector frees them. */
  static MemorySegment reserve(long bytes) {
    long padded = bytes + ByteSource.PAGE_BYTES;
    MemorySegment memory;
    try {
      memory = (MemorySegment) CALLOC.invokeExact(1L, padded);
    } catch (Throwable e) {
      throw new LinkageError("calloc", e);
    }
    if (memory.address() == 0) {
      throw new OutOfMemoryError("Could not reserve " + bytes + " bytes");
    }
    return memory
        .reinterpret(padded, Arena.ofAuto(), Libc::free)
        .asSlice(-memory.address() & (ByteSource.PAGE_BYTES - 1), bytes);
  }

  private static void free(MemorySegment memory) {
    try {
      FREE.invokeExact(memory);
    } catch (Throwable e) {
      throw new LinkageError("free", e);
    }
  }
}
