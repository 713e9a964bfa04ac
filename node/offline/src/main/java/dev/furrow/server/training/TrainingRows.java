package dev.furrow.server.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.features.Plan;
import dev.furrow.features.Values;
import dev.furrow.server.serving.Others;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evaluated rows in the labels' order, read in place from what the shards sent. A shard's answer is
 * rows of words, and then their texts. A row has a word for each feature, which is 0 for a null;
 * one with its count of simulated values above four flags; and a bitmap of its nulls.
 */
public final class TrainingRows {

  private static final int STALE = 1;
  private static final int DEGRADED = 2;
  private static final int UNKNOWN = 4;
  private static final int GONE = 8;
  private static final int FLAG_BITS = 4;

  /** So many rows are turned into columns at a time, within the processor's cache. */
  private static final int TILE_ROWS = 16;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final ColumnType[] types;
  private final List<Others> others;

  // For each label, its shard's answer and where in that its row starts.
  private final byte[][] answers;
  private final int[] starts;

  TrainingRows(Plan plan, List<Share> shares, List<byte[]> answersByShare, List<Others> others) {
    this.others = others;
    types = typesOf(plan);
    starts = new int[shares.stream().mapToInt(share -> share.rows().length).sum()];
    answers = new byte[starts.length][];
    for (int share = 0; share < shares.size(); share++) {
      int[] rows = shares.get(share).rows();
      for (int index = 0; index < rows.length; index++) {
        answers[rows[index]] = answersByShare.get(share);
        starts[rows[index]] = index * wordsPerRow(types.length) * Long.BYTES;
      }
    }
  }

  private TrainingRows(TrainingRows all, int[] rows) {
    types = all.types;
    others =
        all.others.isEmpty() ? List.of() : IntStream.of(rows).mapToObj(all.others::get).toList();
    answers = IntStream.of(rows).mapToObj(row -> all.answers[row]).toArray(byte[][]::new);
    starts = IntStream.of(rows).map(row -> all.starts[row]).toArray();
  }

  private static int wordsPerRow(int columns) {
    return columns + 1 + Math.ceilDiv(columns, Long.SIZE);
  }

  /** What was gathered for each row; empty if the plan has no parts. */
  public List<Others> others() {
    return others;
  }

  public int size() {
    return starts.length;
  }

  /** How many of the row's values are what serving would have seen, not what it saw. */
  public int simulated(int row) {
    return (int) (bits(row, types.length) >>> FLAG_BITS);
  }

  /**
   * Whether serving would have refused the row, because a feed lagged or, in a check, for any
   * cause.
   */
  public boolean isStale(int row) {
    return (bits(row, types.length) & STALE) != 0;
  }

  /**
   * Whether one of the row's values may lack rows, or is from a batch view that had missed a load.
   */
  public boolean isDegraded(int row) {
    return (bits(row, types.length) & DEGRADED) != 0;
  }

  void markUnknown(int row) {
    if (!isGone(row)) {
      LONGS.set(
          answers[row], starts[row] + types.length * Long.BYTES, bits(row, types.length) | UNKNOWN);
    }
  }

  /** Whether no table had any row of one of the label's keys, even by the snapshot. */
  public boolean isUnknown(int row) {
    return (bits(row, types.length) & UNKNOWN) != 0;
  }

  /** Whether the row is null, because an erasure or a retention limit took what it needs. */
  public boolean isGone(int row) {
    return (bits(row, types.length) & GONE) != 0;
  }

  /** The rows that are not gone. */
  public TrainingRows kept() {
    return new TrainingRows(this, IntStream.range(0, size()).filter(row -> !isGone(row)).toArray());
  }

  /** What a model gets: NaN for a null or a string. */
  public double number(int row, int column) {
    if (!isPresent(row, column)) {
      return Double.NaN;
    }
    return switch (types[column]) {
      case LONG -> (double) bits(row, column);
      case DOUBLE -> Double.longBitsToDouble(bits(row, column));
      case STRING -> Double.NaN;
    };
  }

  public boolean isPresent(int row, int column) {
    return ((nullsFrom(row, column) >>> column) & 1) == 0;
  }

  /** A text, which is empty if it is null. */
  public byte[] utf8(int row, int column) {
    int start = (int) (bits(row, column) >>> Integer.SIZE);
    return Arrays.copyOfRange(answers[row], start, start + textLength(row, column));
  }

  int textLength(int row, int column) {
    return (int) bits(row, column);
  }

  ColumnType type(int column) {
    return types[column];
  }

  interface CellVisitor {
    void visit(int row, int column);
  }

  void forEachNull(CellVisitor visitor) {
    for (int row = 0; row < size(); row++) {
      for (int first = 0; first < types.length; first += Long.SIZE) {
        for (long rest = nullsFrom(row, first); rest != 0; rest &= rest - 1) {
          visitor.visit(row, first + Long.numberOfTrailingZeros(rest));
        }
      }
    }
  }

  /**
   * Writes eight bytes for each row of each column that is no text, from that column's place on.
   */
  void copyNumbers(byte[] target, int[] places) {
    int rowBytes = types.length * Long.BYTES;
    byte[] tile = new byte[TILE_ROWS * rowBytes];
    for (int first = 0; first < size(); first += TILE_ROWS) {
      int count = Math.min(TILE_ROWS, size() - first);
      for (int i = 0; i < count; i++) {
        System.arraycopy(answers[first + i], starts[first + i], tile, i * rowBytes, rowBytes);
      }
      for (int column = 0; column < types.length; column++) {
        int from = column * Long.BYTES;
        int to = places[column] + first * Long.BYTES;
        for (int i = 0; types[column] != ColumnType.STRING && i < count; i++) {
          LONGS.set(target, to + i * Long.BYTES, (long) LONGS.get(tile, from + i * rowBytes));
        }
      }
    }
  }

  /** The word of a row's bitmap that has a column. */
  private long nullsFrom(int row, int column) {
    return bits(row, types.length + 1 + column / Long.SIZE);
  }

  private long bits(int row, int word) {
    return (long) LONGS.get(answers[row], starts[row] + word * Long.BYTES);
  }

  private static ColumnType[] typesOf(Plan plan) {
    return IntStream.range(0, plan.size())
        .mapToObj(i -> ColumnType.of(plan.type(i)))
        .toArray(ColumnType[]::new);
  }

  /** Builds one shard's answer. */
  static final class Writer {
    private final Plan plan;
    private final ColumnType[] types;

    /** The columns that don't hold a value's own bits. */
    private final int[] converted;

    private final int[] allColumns;
    private final byte[] answer;
    private final LongBuffer words;
    private final long maxTextBytes;
    private final Bytes.Writer texts = new Bytes.Writer();

    Writer(Plan plan, int rowCount, long maxTextBytes) {
      this.maxTextBytes = maxTextBytes;
      this.plan = plan;
      types = typesOf(plan);
      allColumns = IntStream.range(0, types.length).toArray();
      converted =
          Arrays.stream(allColumns)
              .filter(i -> types[i] != ColumnType.LONG && !plan.type(i).equals(FieldType.DOUBLE))
              .toArray();
      answer = new byte[rowCount * wordsPerRow(types.length) * Long.BYTES];
      words = ByteBuffer.wrap(answer).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }

    void set(int row, Values values, boolean stale, boolean degraded, boolean unknown) {
      int start = row * wordsPerRow(types.length);
      int width = types.length;
      values.copyBits(words, start);
      for (int column : values.haveAllBits() ? converted : allColumns) {
        if (values.isPresent(column)) {
          words.put(start + column, bits(values, column));
        }
      }
      for (int column = values.nextNull(0); column < width; column = values.nextNull(column + 1)) {
        setNull(start, column);
      }
      int flags = (stale ? STALE : 0) | (degraded ? DEGRADED : 0) | (unknown ? UNKNOWN : 0);
      words.put(start + width, (long) values.simulatedCount() << FLAG_BITS | flags);
    }

    void setGone(int row) {
      setNullRow(row, GONE);
    }

    /** It is null, like one that is gone, and stale, since serving would have refused it. */
    void setRefused(int row) {
      setNullRow(row, GONE | STALE);
    }

    private void setNullRow(int row, int flags) {
      int start = row * wordsPerRow(types.length);
      for (int column : allColumns) {
        setNull(start, column);
      }
      words.put(start + types.length, flags);
    }

    private void setNull(int start, int column) {
      int nulls = start + types.length + 1 + column / Long.SIZE;
      words.put(start + column, 0).put(nulls, words.get(nulls) | 1L << column);
    }

    private long bits(Values values, int column) {
      return switch (types[column]) {
        case DOUBLE -> Double.doubleToRawLongBits(values.number(column));
        case LONG -> {
          if (!values.hasBits(column)) {
            throw FurrowException.refused(
                "a value of "
                    + plan.refs().get(column)
                    + " does not fit a column of 64-bit integers");
          }
          yield values.bits(column);
        }
        case STRING -> {
          byte[] text = values.text(column).getBytes(UTF_8);
          long start = (long) answer.length + texts.size();
          if (texts.size() + text.length > maxTextBytes) {
            throw new FurrowException(
                ErrorCode.TOO_LARGE,
                "these labels' texts are too long for one call; send fewer at a time");
          }
          texts.raw(text, 0, text.length);
          yield start << Integer.SIZE | text.length;
        }
      };
    }

    byte[] finish() {
      if (texts.size() == 0) {
        return answer;
      }
      return ByteBuffer.allocate(answer.length + texts.size())
          .put(answer)
          .put(texts.toArray())
          .array();
    }
  }
}
