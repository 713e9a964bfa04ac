package dev.furrow.server.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.features.Plan;
import dev.furrow.features.Values;
import dev.furrow.server.serving.Others;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evaluated rows in the labels' order, read in place from what the shards sent. A shard's answer is
 * columns, and then their texts. A column is a byte for each row that says if it is null, and then
 * eight bytes for each. After the features' comes one more, of each row's count of simulated
 * values, whose bytes say if the row is stale, degraded or unknown.
 */
public final class TrainingRows {
  private static final int CELL_BYTES = 1 + Long.BYTES;
  private static final int STALE = 1;
  private static final int DEGRADED = 2;
  private static final int UNKNOWN = 4;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** One shard's answer, and the label of each of its rows. */
  private record Answer(byte[] bytes, int[] labels) {
    int flagAt(int index, int column) {
      return column * labels.length * CELL_BYTES + index;
    }

    int bitsAt(int index, int column) {
      return flagAt(labels.length, column) + index * Long.BYTES;
    }
  }

  private final ColumnType[] types;
  private final Answer[] answers;
  private final List<Others> others;
  private final int[] shardOfRow;
  private final int[] indexOfRow;

  /**
   * @param shardOfRow for each label, the index of the answer that holds it
   */
  TrainingRows(Plan plan, List<byte[]> answersByShard, int[] shardOfRow, List<Others> others) {
    this.others = others;
    this.types = typesOf(plan);
    this.shardOfRow = shardOfRow;
    indexOfRow = new int[shardOfRow.length];
    int[] counts = new int[answersByShard.size()];
    for (int row = 0; row < shardOfRow.length; row++) {
      indexOfRow[row] = counts[shardOfRow[row]]++;
    }
    answers = new Answer[counts.length];
    Arrays.setAll(answers, shard -> new Answer(answersByShard.get(shard), new int[counts[shard]]));
    for (int row = 0; row < shardOfRow.length; row++) {
      answers[shardOfRow[row]].labels()[indexOfRow[row]] = row;
    }
  }

  /** What was gathered for each row; empty if the plan has no parts. */
  List<Others> others() {
    return others;
  }

  public int size() {
    return shardOfRow.length;
  }

  /** How many of the row's values are what serving would have seen, not what it saw. */
  public int simulated(int row) {
    return (int) bits(row, types.length);
  }

  /** Whether serving would have refused the row, because a feed lagged. */
  public boolean isStale(int row) {
    return (flags(row, types.length) & STALE) != 0;
  }

  /**
   * Whether one of the row's values may lack rows, or is from a batch view that had missed a load.
   */
  public boolean isDegraded(int row) {
    return (flags(row, types.length) & DEGRADED) != 0;
  }

  /** Whether no table had any row of the entity, even by the snapshot. */
  public boolean isUnknown(int row) {
    return (flags(row, types.length) & UNKNOWN) != 0;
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
    return flags(row, column) == 0;
  }

  /** A text, which is empty if it is null. */
  public byte[] utf8(int row, int column) {
    int start = (int) (bits(row, column) >>> Integer.SIZE);
    return Arrays.copyOfRange(
        answers[shardOfRow[row]].bytes(), start, start + textLength(row, column));
  }

  int textLength(int row, int column) {
    return (int) bits(row, column);
  }

  ColumnType type(int column) {
    return types[column];
  }

  int nulls(int column) {
    int nulls = 0;
    for (Answer answer : answers) {
      byte[] bytes = answer.bytes();
      for (int at = answer.flagAt(0, column), end = answer.bitsAt(0, column); at < end; at++) {
        nulls += bytes[at];
      }
    }
    return nulls;
  }

  /** Fills a buffer on the heap with a bit for each row, which is set unless it is null. */
  void copyValidity(int column, ByteBuffer target) {
    byte[] bitmap = target.array();
    int start = target.arrayOffset();
    Arrays.fill(bitmap, start, start + target.capacity(), (byte) -1);
    for (Answer answer : answers) {
      int[] labels = answer.labels();
      for (int index = 0, at = answer.flagAt(0, column); index < labels.length; index++) {
        if (answer.bytes()[at + index] != 0) {
          bitmap[start + (labels[index] >> 3)] &= (byte) ~(1 << (labels[index] & 7));
        }
      }
    }
  }

  /** Fills a buffer on the heap with eight bytes for each row. */
  void copyNumbers(int column, ByteBuffer target) {
    byte[] numbers = target.array();
    int start = target.arrayOffset();
    for (Answer answer : answers) {
      int[] labels = answer.labels();
      for (int index = 0, at = answer.bitsAt(0, column); index < labels.length; index++) {
        long bits = (long) LONGS.get(answer.bytes(), at + index * Long.BYTES);
        LONGS.set(numbers, start + labels[index] * Long.BYTES, bits);
      }
    }
  }

  private byte flags(int row, int column) {
    Answer answer = answers[shardOfRow[row]];
    return answer.bytes()[answer.flagAt(indexOfRow[row], column)];
  }

  private long bits(int row, int column) {
    Answer answer = answers[shardOfRow[row]];
    return (long) LONGS.get(answer.bytes(), answer.bitsAt(indexOfRow[row], column));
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
    private final Answer answer;
    private final long maxTextBytes;
    private final Bytes.Writer texts = new Bytes.Writer();

    Writer(Plan plan, int rowCount, long maxTextBytes) {
      this.maxTextBytes = maxTextBytes;
      this.plan = plan;
      types = typesOf(plan);
      answer = new Answer(new byte[rowCount * (types.length + 1) * CELL_BYTES], new int[rowCount]);
    }

    void set(int row, Values values, boolean stale, boolean degraded, boolean unknown) {
      byte[] bytes = answer.bytes();
      for (int column = 0; column < types.length; column++) {
        if (values.isPresent(column)) {
          LONGS.set(bytes, answer.bitsAt(row, column), bits(values, column));
        } else {
          bytes[answer.flagAt(row, column)] = 1;
        }
      }
      LONGS.set(bytes, answer.bitsAt(row, types.length), (long) values.simulatedCount());
      bytes[answer.flagAt(row, types.length)] =
          (byte) ((stale ? STALE : 0) | (degraded ? DEGRADED : 0) | (unknown ? UNKNOWN : 0));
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
          long start = (long) answer.bytes().length + texts.size();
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
        return answer.bytes();
      }
      return ByteBuffer.allocate(answer.bytes().length + texts.size())
          .put(answer.bytes())
          .put(texts.toArray())
          .array();
    }
  }
}
