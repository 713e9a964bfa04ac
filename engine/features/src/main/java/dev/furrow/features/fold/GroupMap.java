package dev.furrow.features.fold;

import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of some {@link GroupKeys} a number that is not negative. It keeps no object for one,
 * as {@link PackedTexts} explains.
 */
final class GroupMap {
  static final long ABSENT = -1;

  private static final int FEW = 4;

  /** Fewer texts that were removed are not worth packing the others again. */
  private static final int FEW_UNUSED = 64;

  private final Long2LongOpenHashMap ofLongs = new Long2LongOpenHashMap(FEW);
  private @Nullable PackedTexts texts;

  /** By the texts' numbers, which count from 1. */
  private LongArrayList ofTexts = new LongArrayList();

  private int size;

  GroupMap() {
    ofLongs.defaultReturnValue(ABSENT);
  }

  /** About the memory that a key takes here. */
  static int bytesOf(Object key) {
    return 32 + (key instanceof String text ? text.length() * 3 / 2 : 0);
  }

  int size() {
    return size;
  }

  long get(Object key) {
    if (key instanceof String text) {
      int number = texts == null ? 0 : texts.find(text);
      return number == 0 ? ABSENT : ofTexts.getLong(number - 1);
    }
    return ofLongs.get(((Long) key).longValue());
  }

  /** Returns what the key had. */
  long put(Object key, long value) {
    assert value >= 0;
    long old =
        key instanceof String text
            ? putText(text, value)
            : ofLongs.put(((Long) key).longValue(), value);
    size += old == ABSENT ? 1 : 0;
    return old;
  }

  /** Returns what the key had. */
  long remove(Object key) {
    if (get(key) == ABSENT) {
      return ABSENT;
    }
    size--;
    if (key instanceof String text) {
      long old = putText(text, ABSENT);
      dropUnusedTexts();
      return old;
    }
    return ofLongs.remove(((Long) key).longValue());
  }

  void forEach(ObjLongConsumer<Object> action) {
    Long2LongMaps.fastForEach(ofLongs, one -> action.accept(one.getLongKey(), one.getLongValue()));
    for (int i = 0; texts != null && i < ofTexts.size(); i++) {
      if (ofTexts.getLong(i) != ABSENT) {
        action.accept(texts.text(i + 1), ofTexts.getLong(i));
      }
    }
  }

  private long putText(String text, long value) {
    if (texts == null) {
      texts = new PackedTexts(new FoldAllowance(Long.MAX_VALUE));
    }
    int number = texts.numberOf(text);
    if (number > ofTexts.size()) {
      ofTexts.add(ABSENT);
    }
    return ofTexts.set(number - 1, value);
  }

  private void dropUnusedTexts() {
    if (ofTexts.size() - size > FEW_UNUSED + size / 2) {
      GroupMap kept = new GroupMap();
      forEach(kept::put);
      texts = kept.texts;
      ofTexts = kept.ofTexts;
    }
  }
}
