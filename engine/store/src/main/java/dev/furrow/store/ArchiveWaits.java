package dev.furrow.store;

import java.util.function.Supplier;

/** Lets a pool of threads know when one of them waits for the archive, which may take seconds. */
public interface ArchiveWaits {
  ScopedValue<ArchiveWaits> OF_THREAD = ScopedValue.newInstance();

  /** Runs the wait, or throws to refuse it. */
  <T> T during(Supplier<T> wait);

  static <T> T run(Supplier<T> wait) {
    return OF_THREAD.isBound() ? OF_THREAD.get().during(wait) : wait.get();
  }
}
