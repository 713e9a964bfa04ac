package dev.furrow.features.fold;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FieldType;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import dev.furrow.store.Dictionary;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Exactly how often each value occurs. A number is held as its order key, and a text as its code.
 * One that outgrows its allowance is dropped, and a {@link Recount} then answers for it.
 *
 * <p>It is saved as the numbers, each after its distance from the last, and then the texts that
 * have no code. Each list follows its length, and each value is followed by its count.
 */
public final class Frequencies extends Partial {
  private static final int MAX_SAVED_BYTES = 16 << 10;

  /**
   * A value and how often it occurs.
   *
   * @param key its order key, unless it is a text
   */
  public record Counted(long count, long key, @Nullable String text) {
    static final Counted NONE = new Counted(0, 0, null);

    /** The commoner of two, or else the lesser. */
    Counted or(Counted other) {
      if (count != other.count) {
        return count > other.count ? this : other;
      }
      int order =
          text != null && other.text != null
              ? Arrays.compareUnsigned(text.getBytes(UTF_8), other.text.getBytes(UTF_8))
              : Long.compare(key, other.key);
      return order <= 0 ? this : other;
    }
  }

  private final Fold fold;
  private final ValueCounts counts;

  /** Its own, since the batch's codes need not outlast the batch. */
  private final UncodedTexts uncoded;

  private Measure measure = Measure.ofRows(Measure.Kind.FREQUENCIES, Condition.always());
  private int window;
  private boolean holdsTexts;

  Frequencies(Fold fold) {
    this.fold = fold;
    counts = new ValueCounts(fold.partials().allowance());
    uncoded = new UncodedTexts(fold.partials().allowance());
  }

  public boolean isEmpty() {
    return !isDropped() && counts.total() == 0;
  }

  /** The order key at a rank, which is worked out from how many values there are. */
  public long keyAt(LongUnaryOperator rank) {
    return isDropped()
        ? new Recount(fold, measure, window).keyAt(rank)
        : at(rank.applyAsLong(counts.total())).key();
  }

  ValueCounts.Ranked at(long rank) {
    return counts.at(rank);
  }

  /** Of several, the least. */
  public Counted commonest() {
    try {
      return commonestHeld();
    } catch (FoldAllowance.Exceeded _) {
      drop();
      return new Recount(fold, measure, window).commonest();
    }
  }

  /** Throws {@link FoldAllowance.Exceeded} if the values are too many to hold. */
  Counted commonestHeld() {
    if (isDropped() || (uncoded.bytes() > 0 && !settle())) {
      throw new FoldAllowance.Exceeded();
    }
    Counted best = Counted.NONE;
    int most = counts.countCommonest();
    for (int number = counts.size(); number > 0; number--) {
      if (counts.count(number) == most) {
        long key = counts.key(number);
        best = best.or(new Counted(most, key, holdsTexts ? textOf(key) : null));
      }
    }
    return best;
  }

  @Override
  void reset(Measure next, int nextWindow) {
    measure = next;
    window = nextWindow;
    holdsTexts = next.column().type().equals(FieldType.STRING);
    counts.clear();
    uncoded.clear();
  }

  @Override
  void add(BatchFolder batch, PackedSlots steps, int run, int step, Selection rows) {
    int count = batch.listKeys(steps, run, step, rows);
    long[] keys = batch.passingValues();
    try {
      for (int i = 0; holdsTexts && i < count; i++) {
        if (isUncoded(keys[i])) {
          keys[i] = keyOf(batch.column(steps, run).text((int) keys[i]));
        }
      }
      counts.addAll(keys, count);
      dropIfUseless();
    } catch (FoldAllowance.Exceeded _) {
      drop();
      fold.onHeavyWork().run(); // A recount is now certain.
    }
  }

  /** This and the next may throw {@link FoldAllowance.Exceeded}. */
  void add(long key, int count) {
    counts.add(key, count);
  }

  void add(String text, int count) {
    counts.add(keyOf(text), count);
  }

  /** A summary has room for more values than a checkpoint. */
  @Override
  boolean maySaveMoreThanACheckpoint() {
    return fold.dropsLargeSets() && !isDropped();
  }

  private void dropIfUseless() {
    // With more than the usual, a checkpoint would be large beside its rows and save little.
    int most = fold.dropsLargeSets() ? LargeSets.MOST_VALUES : LargeSets.USUAL_VALUES;
    if (fold.partials().areOnlySaved() && counts.countWaiting() > most) {
      drop();
    }
  }

  /** Leaves each value under one key, with its whole count. */
  @Override
  boolean settle() {
    try {
      int last = isDropped() ? 0 : counts.countWaiting();
      // The dictionary grows meanwhile, so a text may have come both with and without a code.
      for (int number = 1; uncoded.bytes() > 0 && number <= last; number++) {
        long key = counts.key(number);
        int code = isUncoded(key) ? codeOf(textOf(key)) : -1;
        if (code >= 0) {
          counts.add(code, counts.count(number));
          counts.add(key, -counts.count(number));
        }
      }
    } catch (FoldAllowance.Exceeded _) {
      drop();
    }
    return !isDropped();
  }

  @Override
  boolean save(Buffer tail) {
    if (!settle()) {
      return false;
    }
    int[] coded = numbersOf(/* areUncoded= */ false);
    int[] texts = uncoded.bytes() == 0 ? IntArrays.EMPTY_ARRAY : numbersOf(/* areUncoded= */ true);
    int start = tail.size();
    counts.save(coded, tail);
    IntArrays.unstableSort(texts, (a, b) -> textOf(counts.key(a)).compareTo(textOf(counts.key(b))));
    tail.varint(texts.length);
    for (int number : texts) {
      Page.saveText(textOf(counts.key(number)), tail);
      tail.varint(counts.count(number));
    }
    int bytes = tail.size() - start;
    return bytes <= MAX_SAVED_BYTES && fold.admitsSet(coded.length + texts.length, bytes);
  }

  private int[] numbersOf(boolean areUncoded) {
    int[] numbers = new int[counts.countWaiting()];
    int found = 0;
    for (int number = 1; number <= numbers.length; number++) {
      if (counts.count(number) > 0 && isUncoded(counts.key(number)) == areUncoded) {
        numbers[found++] = number;
      }
    }
    return IntArrays.setLength(numbers, found);
  }

  @Override
  void merge(Buffer.Cursor saved) {
    try {
      counts.addSaved(saved, saved.count());
      for (int left = saved.count(); left > 0; left--) {
        counts.add(keyOf(Page.readText(saved)), saved.count());
      }
      dropIfUseless();
    } catch (FoldAllowance.Exceeded _) {
      drop();
    }
  }

  @Override
  boolean mergeWithout(Partial lost, Buffer.Cursor saved) {
    merge(saved);
    Frequencies gone = (Frequencies) lost;
    for (int number = gone.counts.countWaiting(); number > 0 && !isDropped(); number--) {
      long key = gone.counts.key(number);
      counts.add(isUncoded(key) ? keyOf(gone.textOf(key)) : key, -gone.counts.count(number));
    }
    return true;
  }

  @Override
  long bytes() {
    return counts.bytes() + uncoded.bytes();
  }

  private boolean isUncoded(long key) {
    return holdsTexts && key >= UncodedTexts.FIRST_CODE;
  }

  private long keyOf(String text) {
    int code = codeOf(text);
    return code >= 0 ? code : uncoded.code(text);
  }

  private int codeOf(String text) {
    if (!(dictionary() instanceof Dictionary dictionary)) {
      return -1;
    }
    int code = dictionary.codeOf(text);
    return fold.partials().areOnlySaved() && code >= dictionary.savedSize() ? -1 : code;
  }

  private String textOf(long key) {
    return isUncoded(key)
        ? uncoded.text((int) key)
        : Objects.requireNonNull(dictionary()).text((int) key);
  }

  /** Null for computed texts. A fold that has a field's must have some row too. */
  private @Nullable Dictionary dictionary() {
    return measure.column() instanceof Expr.Variable field
        ? fold.sliceAt(0).block().dictionary(field.slot())
        : null;
  }
}
