package dev.furrow.store.read;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.Lifetime;
import dev.furrow.store.RowVersion;
import dev.furrow.store.table.LoadIndex;
import dev.furrow.store.table.Visibility;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Works out when each version of one row was visible, by asking at every instant that may change
 * it.
 */
final class Lifetimes {
  private static final int MAX_VERSIONS = 100_000;

  private record Ranked(RowVersion row, long rank) {}

  private final LoadIndex loads;
  private final long asOf;
  private final Visibility visibility = new Visibility();
  private final List<RowVersion> streamed = new ArrayList<>();

  /** By load. Its other versions came with this one, and so were never seen. */
  private final Map<Long, Ranked> loaded = new HashMap<>();

  private long eventTime;

  Lifetimes(LoadIndex loads, long asOf) {
    this.loads = loads;
    this.asOf = asOf;
  }

  /** Takes the versions of the stream, and those of each load, in the order of the log. */
  void add(RowVersion version, long rank) {
    eventTime = version.eventTime();
    if (version.loadId() != LoadState.STREAMED) {
      loaded.merge(
          version.loadId(),
          new Ranked(version, rank),
          (old, next) -> next.rank >= old.rank ? next : old);
    } else if (streamed.size() < MAX_VERSIONS) {
      streamed.add(version);
    } else {
      throw new FurrowException(
          ErrorCode.TOO_LARGE,
          "a row at %s has over %d versions; leave that time out"
              .formatted(Times.format(eventTime), MAX_VERSIONS));
    }
  }

  /** Those of what was added, in order. It is then ready for the next row. */
  List<Lifetime> finish() {
    List<Lifetime> lifetimes = new ArrayList<>();
    RowVersion standing = null;
    long since = Times.BEGINNING;
    int accepted = 0;
    for (long instant : instants()) {
      while (accepted < streamed.size() && streamed.get(accepted).acceptedAt() <= instant) {
        accepted++;
      }
      RowVersion visible = visibleAt(instant, accepted == 0 ? null : streamed.get(accepted - 1));
      if (!Objects.equals(visible, standing)) {
        if (standing != null) {
          lifetimes.add(new Lifetime(standing, since, instant));
        }
        standing = visible;
        since = instant;
      }
    }
    if (standing != null) {
      lifetimes.add(new Lifetime(standing, since, Times.NEVER));
    }
    streamed.clear();
    loaded.clear();
    return lifetimes;
  }

  private long[] instants() {
    LongSortedSet instants = new LongRBTreeSet();
    streamed.forEach(version -> instants.add(version.acceptedAt()));
    for (LoadState load : loads.all()) {
      if (loaded.containsKey(load.id()) || (load.ownsRange() && load.range().contains(eventTime))) {
        instants.add(load.publishedAt());
        instants.add(load.revertedAt());
        instants.add(load.unseenFrom());
      }
    }
    return instants.headSet(asOf + 1).toLongArray();
  }

  private @Nullable RowVersion visibleAt(long instant, @Nullable RowVersion lastStreamed) {
    visibility.reset(loads, instant, instant);
    RowVersion winner =
        lastStreamed == null || visibility.isHidden(null, eventTime) ? null : lastStreamed;
    long best = Visibility.UNSEEN;
    for (Ranked one : loaded.values()) {
      long precedence = visibility.precedence(one.row.loadId());
      if (precedence > best && !visibility.isHidden(visibility.load(one.row.loadId()), eventTime)) {
        winner = one.row;
        best = precedence;
      }
    }
    return winner == null || winner.retraction() ? null : winner;
  }
}
