package dev.furrow.store.bytes;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Compiled code that meets an unreadable page carries on with garbage. The JVM throws only when a
 * call next returns, which inlining can put far from the read and from whoever knows its file.
 */
final class MappingFaults {
  @SuppressWarnings("FieldCanBeFinal") // A call through a constant would be inlined.
  private static MethodHandle nothing = MethodHandles.empty(MethodType.methodType(void.class));

  private MappingFaults() {}

  /** Throws {@link InternalError} if this thread's last read of a mapping failed. */
  static void check() {
    try {
      nothing.invokeExact();
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
