package dev.furrow.store.table;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Ranges of event time that loads own, by their start and then from the newest. */
final class Owners {
  record Claim(long from, long to, LoadState load) {
    static Claim whole(LoadState load) {
      return new Claim(load.range().from(), load.range().to(), load);
    }
  }

  private final Claim[] claims;

  /** How far the claims up to each one reach. */
  private final long[] reach;

  private Owners(List<Claim> unsorted) {
    claims =
        unsorted.stream()
            .sorted(
                Comparator.comparingLong(Claim::from)
                    .thenComparingLong(claim -> -claim.load.publishedAt()))
            .toArray(Claim[]::new);
    reach = new long[claims.length];
    for (int i = 0; i < claims.length; i++) {
      reach[i] = Math.max(claims[i].to, i == 0 ? Long.MIN_VALUE : reach[i - 1]);
    }
  }

  private Owners(Owners earlier, List<Claim> later) {
    int count = earlier.claims.length;
    claims = Arrays.copyOf(earlier.claims, count + later.size());
    reach = Arrays.copyOf(earlier.reach, claims.length);
    for (Claim claim : later) {
      claims[count] = claim;
      reach[count++] = claim.to;
    }
  }

  /** With claims that each begin at or after the {@link #end} of those before. */
  Owners followedBy(List<Claim> later) {
    return later.isEmpty() ? this : new Owners(this, later);
  }

  long end() {
    return reach.length == 0 ? Long.MIN_VALUE : reach[reach.length - 1];
  }

  /** The whole range of each. */
  static Owners ever(List<LoadState> published) {
    return new Owners(published.stream().map(Claim::whole).toList());
  }

  /** Only the newest that stands at each time, so a range loaded often costs what one load does. */
  static Owners now(List<LoadState> published) {
    TreeMap<Long, Optional<LoadState>> starts = new TreeMap<>();
    starts.put(Long.MIN_VALUE, Optional.empty());
    published.stream()
        .filter(load -> load.revertedAt() == Times.NEVER && load.range().from() < load.range().to())
        .sorted(Comparator.comparingLong(LoadState::publishedAt))
        .forEachOrdered(
            load -> {
              starts.put(load.range().to(), starts.floorEntry(load.range().to()).getValue());
              starts.subMap(load.range().from(), load.range().to()).clear();
              starts.put(load.range().from(), Optional.of(load));
            });
    List<Claim> claims = new ArrayList<>();
    starts.forEach(
        (from, owner) ->
            owner.ifPresent(load -> claims.add(new Claim(from, starts.higherKey(from), load))));
    return new Owners(claims);
  }

  Claim[] claims() {
    return claims;
  }

  /** The first claim that may reach past a time. Every one before it ends by then. */
  int firstPast(long time) {
    int high = claims.length;
    if (high == 0 || reach[high - 1] <= time) {
      return high;
    }
    int low = 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (reach[middle] <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
