package dev.furrow.store.table;

import dev.furrow.core.LoadState;
import dev.furrow.store.Loads;
import java.util.List;

/** One table's loads, as if one had been reverted. See {@link BackdatedLoads} for its index. */
public final class RevertedLoads implements Loads {
  private final List<LoadState> loads;
  private final LoadIndex index;

  public RevertedLoads(List<LoadState> real, long loadId, long time) {
    loads =
        real.stream()
            .map(
                each ->
                    each.id() == loadId
                        ? each.with(each.sealedAt(), each.publishedAt(), time, each.abandoned())
                        : each)
            .toList();
    index = new LoadIndex(loads);
  }

  @Override
  public List<LoadState> of(int tableId) {
    return loads;
  }

  LoadIndex index() {
    return index;
  }
}
