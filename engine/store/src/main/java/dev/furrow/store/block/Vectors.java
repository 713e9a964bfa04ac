package dev.furrow.store.block;

import org.slf4j.LoggerFactory;

/**
 * Whether the inner loops use the Vector API. They give the same results either way.
 *
 * <p>Only classes named {@code Vector...} may mention the API, since a JVM that was started without
 * its module cannot load them.
 */
public final class Vectors {
  private static final String MODULE = "jdk.incubator.vector";

  /** The JVM has the module, and the processor has vectors of 256 or 512 bits. */
  public static final boolean ENABLED =
      (ModuleLayer.boot().findModule(MODULE).isPresent() || loadsLate())
          && VectorUnpacker.isNative();

  private Vectors() {}

  /**
   * A JVM that starts with an incubating module cannot use a start cache's linked classes. So a
   * node with such a cache loads the module afterwards, as the JDK does for its own agents.
   */
  private static boolean loadsLate() {
    if (!Boolean.getBoolean("furrow.loadVectors")) {
      return false;
    }
    try {
      Class.forName("jdk.internal.module.Modules")
          .getMethod("loadModule", String.class)
          .invoke(null, MODULE);
      return true;
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(Vectors.class).warn("Aggregates will do without vectors", e);
      return false;
    }
  }

  /** Runs the kernels behind {@link Block#narrowValues}, so that they get compiled. */
  public static void rehearseUnpacking(byte[] packed, int cells, int[] target) {
    VectorUnpacker.unpack(packed, 0, cells % 25, 0, cells % 3, cells + cells % 3, target, 0);
    VectorUnpacker.extract(target, 0, cells, cells % 32, 7, 0, target, 0);
  }
}
