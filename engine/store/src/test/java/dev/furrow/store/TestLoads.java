package dev.furrow.store;

import static dev.furrow.core.Times.NEVER;

import dev.furrow.core.Cutoff;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The registry's part in a load's life. */
final class TestLoads implements Loads {
  private final Map<Integer, List<LoadState>> byTable = new ConcurrentHashMap<>();
  private final Map<Long, Integer> tables = new ConcurrentHashMap<>();
  private final Map<Integer, List<Cutoff>> cutoffs = new ConcurrentHashMap<>();

  volatile Level level = Level.NEWEST;

  volatile ErasedRows erased = ErasedRows.NONE;

  @Override
  public ErasedRows erased(int tableId) {
    return erased;
  }

  @Override
  public Level level() {
    return level;
  }

  @Override
  public List<Cutoff> cutoffs(int tableId) {
    return cutoffs.getOrDefault(tableId, List.of());
  }

  /** Returns the horizons of the purge that begins. */
  Map<Integer, Long> cutOff(int table, long at, long before, boolean keepsLatest) {
    List<Cutoff> all = new ArrayList<>(cutoffs(table));
    all.add(new Cutoff(at, at, before, keepsLatest, Times.BEGINNING, true));
    cutoffs.put(table, all.stream().distinct().toList());
    return Map.of(table, before);
  }

  @Override
  public List<LoadState> of(int tableId) {
    return byTable.getOrDefault(tableId, List.of());
  }

  LoadState get(long id) {
    return of(tables.get(id)).stream().filter(load -> load.id() == id).findFirst().orElseThrow();
  }

  long begin(int table, LoadState.Kind kind, TimeRange range, Duration availableAfter) {
    long id = tables.size() + 1L;
    tables.put(id, table);
    // Every third stands for an import of an earlier release.
    boolean ranks = kind == LoadState.Kind.IMPORT && id % 3 != 0;
    put(new LoadState(id, kind, range, availableAfter, NEVER, NEVER, NEVER, false, ranks));
    return id;
  }

  void seal(long id, long at) {
    change(get(id), at, NEVER, NEVER, false);
  }

  void publish(long id, long at) {
    change(get(id), Math.min(at, get(id).sealedAt()), at, NEVER, false);
  }

  void revert(long id, long at) {
    change(get(id), get(id).sealedAt(), get(id).publishedAt(), at, false);
  }

  void abandon(long id) {
    change(get(id), get(id).sealedAt(), NEVER, NEVER, true);
  }

  private void change(
      LoadState was, long sealed, long published, long reverted, boolean abandoned) {
    put(was.with(sealed, published, reverted, abandoned));
  }

  private void put(LoadState load) {
    List<LoadState> all = new ArrayList<>(of(tables.get(load.id())));
    all.removeIf(other -> other.id() == load.id());
    all.add(load);
    byTable.put(tables.get(load.id()), List.copyOf(all));
  }
}
