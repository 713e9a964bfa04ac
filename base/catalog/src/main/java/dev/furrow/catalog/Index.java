package dev.furrow.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One section of a catalog: an immutable map that keeps the order in which keys were added. */
final class Index<K, V> {
  private final Map<K, Integer> places;
  private final ChunkedList<V> values;

  Index() {
    this(Map.of(), ChunkedList.empty());
  }

  private Index(Map<K, Integer> places, ChunkedList<V> values) {
    this.places = places;
    this.values = values;
  }

  @Nullable V get(K key) {
    return places.get(key) instanceof Integer place ? values.get(place) : null;
  }

  List<V> values() {
    return values;
  }

  Draft<K, V> edit() {
    return new Draft<>(this);
  }

  /** Copies the keys only if one is added or removed. */
  static final class Draft<K, V> {
    private Index<K, V> current;
    private boolean ownsPlaces;

    private Draft(Index<K, V> base) {
      current = base;
    }

    @Nullable V get(K key) {
      return current.get(key);
    }

    void put(K key, V value) {
      if (current.places.get(key) instanceof Integer place) {
        current = new Index<>(current.places, current.values.with(place, value));
      } else {
        Map<K, Integer> places = writablePlaces();
        places.put(key, current.values.size());
        current = new Index<>(places, current.values.plus(value));
      }
    }

    void remove(K key) {
      if (current.places.get(key) instanceof Integer gone) {
        Map<K, Integer> places = writablePlaces();
        places.remove(key);
        places.replaceAll((_, place) -> place > gone ? place - 1 : place);
        List<V> rest = new ArrayList<>(current.values);
        rest.remove(gone.intValue());
        current = new Index<>(places, ChunkedList.from(rest));
      }
    }

    Index<K, V> finish() {
      return current;
    }

    private Map<K, Integer> writablePlaces() {
      Map<K, Integer> places = ownsPlaces ? current.places : new HashMap<>(current.places);
      ownsPlaces = true;
      return places;
    }
  }
}
