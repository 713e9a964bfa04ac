package dev.furrow.features.fold;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.EntityKey;
import java.util.Arrays;

/**
 * Numbers distinct texts, and holds them in three arrays. The collector would copy a million small
 * objects in pauses that every request on the node waits for, but it never copies a large array.
 */
final class PackedTexts {
  private static final int FIRST_PLACES = 64;

  private final FoldAllowance allowance;
  private byte[] bytes = {};

  /** Text n, counting from 1, lies from {@code ends[n - 1]} to {@code ends[n]}. */
  private int[] ends = {0};

  /** The texts' numbers by open addressing, with 0 for a free place. */
  private int[] places = {};

  private int count;
  private long taken;

  PackedTexts(FoldAllowance allowance) {
    this.allowance = allowance;
  }

  int numberOf(String text) {
    if (count == ends.length - 1) {
      makeMorePlaces();
    }
    byte[] utf8 = text.getBytes(UTF_8);
    int place = placeOf(utf8, 0, utf8.length);
    if (places[place] == 0) {
      append(utf8);
      places[place] = count;
    }
    return places[place];
  }

  /** The number of a text that has one, and else 0. */
  int find(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return count == 0 ? 0 : places[placeOf(utf8, 0, utf8.length)];
  }

  String text(int number) {
    return new String(bytes, ends[number - 1], bytesOf(number), UTF_8);
  }

  int bytesOf(int number) {
    return ends[number] - ends[number - 1];
  }

  int count() {
    return count;
  }

  void clear() {
    allowance.giveBack(taken);
    taken = 0;
    count = 0;
    bytes = new byte[0];
    ends = new int[1];
    places = new int[0];
  }

  private int placeOf(byte[] text, int from, int to) {
    int mask = places.length - 1;
    int place = (int) EntityKey.hash(text, from, to - from) & mask;
    for (int held = places[place];
        held != 0 && !Arrays.equals(bytes, ends[held - 1], ends[held], text, from, to);
        held = places[place]) {
      place = (place + 1) & mask;
    }
    return place;
  }

  private void append(byte[] text) {
    int end = ends[count] + text.length;
    if (end > bytes.length) {
      int length = end + end / 2;
      take(length - bytes.length);
      bytes = Arrays.copyOf(bytes, length);
    }
    System.arraycopy(text, 0, bytes, ends[count], text.length);
    ends[++count] = end;
  }

  private void makeMorePlaces() {
    int length = Math.max(FIRST_PLACES, 2 * places.length);
    take(Integer.BYTES * 3L * (length - places.length) / 2);
    ends = Arrays.copyOf(ends, length / 2 + 1);
    places = new int[length];
    for (int number = 1; number <= count; number++) {
      places[placeOf(bytes, ends[number - 1], ends[number])] = number;
    }
  }

  private void take(long more) {
    allowance.take(more);
    taken += more;
  }
}
