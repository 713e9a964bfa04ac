package dev.furrow.catalog;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list that shares all but one chunk with the list that it was made from. An element
 * takes one reference, where a persistent tree would take a node.
 */
public final class ChunkedList<T> extends AbstractList<T> implements RandomAccess {
  private static final int CHUNK = 512;
  private static final ChunkedList<?> EMPTY = new ChunkedList<>(new Object[0][], new Object[0]);

  private final Object[][] full;
  private final Object[] tail;

  private ChunkedList(Object[][] full, Object[] tail) {
    this.full = full;
    this.tail = tail;
  }

  @SuppressWarnings("unchecked")
  public static <T> ChunkedList<T> empty() {
    return (ChunkedList<T>) EMPTY;
  }

  public static <T> ChunkedList<T> from(Collection<T> values) {
    Object[] all = values.toArray();
    Object[][] full = new Object[all.length / CHUNK][];
    Arrays.setAll(full, i -> Arrays.copyOfRange(all, i * CHUNK, (i + 1) * CHUNK));
    return new ChunkedList<>(full, Arrays.copyOfRange(all, full.length * CHUNK, all.length));
  }

  @Override
  @SuppressWarnings("unchecked")
  public T get(int index) {
    int chunk = Objects.checkIndex(index, size()) / CHUNK;
    return (T) (chunk == full.length ? tail : full[chunk])[index % CHUNK];
  }

  @Override
  public int size() {
    return full.length * CHUNK + tail.length;
  }

  public ChunkedList<T> plus(T value) {
    Object[] longer = Arrays.copyOf(tail, tail.length + 1);
    longer[tail.length] = value;
    if (longer.length < CHUNK) {
      return new ChunkedList<>(full, longer);
    }
    Object[][] more = Arrays.copyOf(full, full.length + 1);
    more[full.length] = longer;
    return new ChunkedList<>(more, EMPTY.tail);
  }

  public ChunkedList<T> with(int index, T value) {
    int chunk = Objects.checkIndex(index, size()) / CHUNK;
    Object[] changed = (chunk == full.length ? tail : full[chunk]).clone();
    changed[index % CHUNK] = value;
    if (chunk == full.length) {
      return new ChunkedList<>(full, changed);
    }
    Object[][] others = full.clone();
    others[chunk] = changed;
    return new ChunkedList<>(others, tail);
  }

  /** For a list in that order. The value replaces one that ranks the same. */
  public ChunkedList<T> put(T value, Comparator<T> order) {
    if (isEmpty() || order.compare(getLast(), value) < 0) {
      return plus(value);
    }
    int found = Collections.binarySearch(this, value, order);
    if (found >= 0) {
      return with(found, value);
    }
    List<T> all = new ArrayList<>(this);
    all.add(-found - 1, value);
    return from(all);
  }
}
