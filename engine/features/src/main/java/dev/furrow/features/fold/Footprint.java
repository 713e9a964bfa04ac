package dev.furrow.features.fold;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * The objects of a plan that every read uses. A node's plans don't all stay in the processor's
 * cache, and a read would wait for each object in turn.
 */
public final class Footprint {
  private static final int CACHE_LINE = 64;

  private final Object[] objects;
  private final int[][] ints;
  private final long[][] longs;
  private final Object[][] references;

  public Footprint(List<Object> used) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    objects = used.stream().filter(seen::add).toArray();
    ints = only(int[].class, int[][]::new);
    longs = only(long[].class, long[][]::new);
    references = only(Object[].class, Object[][]::new);
  }

  private <T> T[] only(Class<T> kind, IntFunction<T[]> array) {
    return Arrays.stream(objects).filter(kind::isInstance).map(kind::cast).toArray(array);
  }

  /** Brings them into the cache all at once. The caller must keep the sum, or the loads go too. */
  public long touch() {
    long sum = 0;
    for (Object object : objects) {
      sum += object instanceof Footprint ? 1 : 0;
    }
    for (int[] array : ints) {
      for (int i = array.length - 1; i > 0; i -= CACHE_LINE / Integer.BYTES) {
        sum += array[i];
      }
    }
    for (long[] array : longs) {
      for (int i = array.length - 1; i > 0; i -= CACHE_LINE / Long.BYTES) {
        sum += array[i];
      }
    }
    for (Object[] array : references) {
      for (int i = array.length - 1; i > 0; i -= CACHE_LINE / Integer.BYTES) {
        sum += array[i] == null ? 1 : 0;
      }
    }
    return sum;
  }
}
