package dev.furrow.features.fold;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The objects of a plan that every read uses. A node's plans don't all stay in the processor's
 * cache, and a read would wait for each object in turn.
 */
public final class Footprint {
  private static final int INTS_PER_LINE = 16;
  private static final Interner<Object> SHARED = Interner.newWeakInterner();

  private final Object[] objects;

  /** Shorter ones come with their first line, and those of their neighbours. */
  private final int[][] longArrays;

  public Footprint(List<Object> used) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    objects = used.stream().filter(seen::add).toArray();
    longArrays =
        Arrays.stream(objects)
            .filter(object -> object instanceof int[] array && array.length > 2 * INTS_PER_LINE)
            .toArray(int[][]::new);
  }

  /** The one object that all plans have for a value, and that so stays in the cache. */
  @SuppressWarnings("unchecked") // An equal record is of the same class.
  public static <T> T shared(T value) {
    return (T) SHARED.intern(value);
  }

  /** Brings them into the cache all at once. The caller must keep the sum, or the loads go too. */
  public long touch() {
    long sum = 0;
    for (Object object : objects) {
      sum += object instanceof Footprint ? 1 : 0;
    }
    for (int[] array : longArrays) {
      for (int i = 0; i < array.length; i += INTS_PER_LINE) {
        sum += array[i];
      }
    }
    return sum;
  }
}
