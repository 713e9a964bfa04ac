package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The event ids of a batch. While they are all {@link Uuids}, it holds each as two numbers, as a
 * store does.
 */
public final class IdColumn {
  private static final byte[] NO_TEXT = {};

  /** For UUIDs, their high halves. */
  private long[] numbers;

  /** Null unless all are UUIDs. */
  private long @Nullable [] lows;

  /** Null while none is spelt. */
  private @Nullable Texts texts;

  private int size;

  IdColumn(int capacity) {
    numbers = new long[capacity];
  }

  private IdColumn(long[] numbers, long @Nullable [] lows, @Nullable Texts texts) {
    this.numbers = numbers;
    this.lows = lows;
    this.texts = texts;
    size = numbers.length;
  }

  /** Whether all are UUIDs that are held as numbers. Otherwise any UUID is spelt. */
  public boolean areUuids() {
    return lows != null;
  }

  /** Copies some rows' numbers, or their UUIDs' halves. */
  public void copyNumbers(int from, int to, long[] target, int offset, int offsetOfLows) {
    System.arraycopy(numbers, from, target, offset, to - from);
    if (lows != null) {
      System.arraycopy(lows, from, target, offsetOfLows, to - from);
    }
  }

  /** Empty where the id is a number. Null if no id is spelt. */
  public @Nullable Texts spelt() {
    return texts;
  }

  boolean isText(int row) {
    return lows != null || (texts != null && texts.length(row) > 0);
  }

  long number(int row) {
    return lows == null ? numbers[row] : 0;
  }

  String text(int row) {
    if (lows != null) {
      return new String(Uuids.spell(numbers[row], lows[row]), UTF_8);
    }
    return texts != null && isText(row) ? texts.string(row) : Long.toString(numbers[row]);
  }

  /** Returns the length of the id's text. */
  int add(IdColumn from, int row) {
    if (from.lows != null && (lows != null || size == 0)) {
      addUuid(from.numbers[row], from.lows[row]);
      return Uuids.LENGTH;
    }
    if (from.lows != null) {
      return add(0, Uuids.spell(from.numbers[row], from.lows[row]), 0, Uuids.LENGTH);
    }
    Texts spelt = from.texts;
    return spelt == null
        ? add(from.numbers[row])
        : add(from.numbers[row], spelt.bytes(), spelt.offset(row), spelt.length(row));
  }

  int add(long number) {
    return add(number, NO_TEXT, 0, 0);
  }

  int add(long number, byte[] text, int offset, int length) {
    if ((lows != null || size == 0) && Uuids.isCanonical(text, offset, length)) {
      addUuid(Uuids.high(text, offset), Uuids.low(text, offset));
      return length;
    }
    if (texts == null && (length > 0 || lows != null)) {
      texts = spellAll();
      if (lows != null) {
        Arrays.fill(numbers, 0);
        lows = null;
      }
    }
    if (texts != null) {
      texts.add(text, offset, length);
    }
    makeRoom();
    numbers[size++] = number;
    return length;
  }

  private void addUuid(long high, long low) {
    makeRoom();
    lows = lows == null ? new long[numbers.length] : lows;
    lows[size] = low;
    numbers[size++] = high;
  }

  private void makeRoom() {
    if (size == numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * size);
      lows = lows == null ? null : Arrays.copyOf(lows, 2 * size);
    }
  }

  private Texts spellAll() {
    Texts all = new Texts(numbers.length);
    for (int row = 0; row < size; row++) {
      byte[] text = lows == null ? NO_TEXT : Uuids.spell(numbers[row], lows[row]);
      all.add(text, 0, text.length);
    }
    return all;
  }

  int likelySize(boolean isCompact) {
    return lows != null
        ? size * (isCompact ? 2 * Long.BYTES : Uuids.LENGTH)
        : size * Long.BYTES + (texts == null ? 0 : texts.totalLength());
  }

  /** The compact form starts with whether they are UUIDs, which are then two columns of numbers. */
  void writeTo(Bytes.Writer out, boolean isCompact) {
    if (isCompact) {
      out.int8(lows == null ? 0 : 1);
    }
    PackedNumbers.write(lows == null || isCompact ? numbers : new long[size], size, out);
    if (lows != null && isCompact) {
      PackedNumbers.write(lows, size, out);
    } else if (lows != null) {
      spellAll().writeTo(out);
    } else if (texts != null) {
      texts.writeTo(out);
    } else {
      out.varint(0);
    }
  }

  static IdColumn read(int size, Bytes.Reader in, boolean isCompact) {
    boolean areUuids = isCompact && in.int8() != 0;
    long[] numbers = PackedNumbers.read(size, in).toArray(size);
    if (areUuids) {
      return new IdColumn(numbers, PackedNumbers.read(size, in).toArray(size), null);
    }
    Texts texts = Texts.read(size, in);
    return new IdColumn(numbers, null, texts.totalLength() == 0 ? null : texts);
  }
}
