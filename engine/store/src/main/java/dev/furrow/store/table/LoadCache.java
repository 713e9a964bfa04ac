package dev.furrow.store.table;

import dev.furrow.core.LoadState;
import java.util.List;

/**
 * One table's {@link LoadIndex}. A node's stores share it, which keeps it in the processor's cache.
 */
public final class LoadCache {
  // Two, because readers may hold an older catalog than the writer for a while.
  private volatile LoadIndex newer = LoadIndex.EMPTY;
  private volatile LoadIndex older = LoadIndex.EMPTY;

  LoadIndex indexOf(List<LoadState> loads) {
    LoadIndex recent = newer;
    if (recent.isOf(loads)) {
      return recent;
    }
    LoadIndex previous = older;
    if (previous.isOf(loads)) {
      return previous;
    }
    LoadIndex built = recent.next(loads);
    older = recent;
    newer = built;
    return built;
  }
}
