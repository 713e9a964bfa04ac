package dev.furrow.store.block;

/**
 * Whether the inner loops use the Vector API. They give the same results either way.
 *
 * <p>Only classes named {@code Vector...} may mention the API, since a JVM that was started without
 * its module cannot load them.
 */
public final class Vectors {
  /** The JVM has the module, and the processor has vectors of 256 or 512 bits. */
  public static final boolean ENABLED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && VectorUnpacker.isNative();

  private Vectors() {}

  /** Runs the kernels behind {@link Block#narrowValues}, so that they get compiled. */
  public static void rehearseUnpacking(byte[] packed, int cells, int[] target) {
    VectorUnpacker.unpack(packed, 0, cells % 25, 0, cells % 3, cells + cells % 3, target, 0);
    VectorUnpacker.extract(target, 0, cells, cells % 32, 7, 0, target, 0);
  }
}
