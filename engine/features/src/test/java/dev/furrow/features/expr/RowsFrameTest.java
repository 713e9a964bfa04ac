package dev.furrow.features.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An expression means the same over many rows at once as over each by itself. */
class RowsFrameTest {
  private static final List<String> NAMES = List.of("n", "amount", "x", "yes", "at");
  private static final List<FieldType> TYPES =
      List.of(
          FieldType.LONG,
          FieldType.decimal(2),
          FieldType.DOUBLE,
          FieldType.BOOLEAN,
          FieldType.TIMESTAMP);
  private static final long[] WHOLES = {0, 1, -1, 5, 6, 7, 600, Long.MAX_VALUE, Long.MIN_VALUE};
  private static final double[] DOUBLES = {0, -0.0, 0.5, 6, -6, 1e300};

  private final Random random = new Random(1);

  @Test
  void givesTheValuesAndNullsOfEachRow() {
    long[] values = new long[Long.SIZE];
    for (int trial = 0; trial < 3_000; trial++) {
      String text = random.nextInt(4) == 0 ? condition(3) : number(3);
      Expr expr = compile(text);
      Rows rows = new Rows(1 + random.nextInt(Long.SIZE));
      long wanted = (random.nextBoolean() ? -1 : random.nextLong()) & (-1L >>> -rows.count());

      long nulls = expr.bitsOfRows(rows, wanted, values);
      long holding = rows.holding(expr, wanted);

      assertThat(holding & ~wanted).as(text).isZero();
      for (long rest = wanted; rest != 0; rest &= rest - 1) {
        int row = Long.numberOfTrailingZeros(rest);
        rows.moveTo(row);
        long expected = expr.bits(rows);
        assertThat(has(nulls, row) ? null : values[row])
            .as(text)
            .isEqualTo(rows.takeNull() ? null : expected);
        assertThat(has(holding, row)).as(text).isEqualTo(rows.holds(expr));
      }
    }
  }

  private static boolean has(long rows, int row) {
    return ((rows >>> row) & 1) != 0;
  }

  private static Expr compile(String text) {
    return ExprCompiler.value(
        text,
        name -> new Expr.Variable(NAMES.indexOf(name), TYPES.get(NAMES.indexOf(name))),
        List.of());
  }

  private String number(int depth) {
    return switch (random.nextInt(depth == 0 ? 2 : 6)) {
      case 0 -> pick("n", "amount", "x", "0", "6", "9223372036854775807");
      case 1 -> pick("at", "(yes ? at : null)") + pick(".getHours()", ".getDate('-05:00')");
      case 2 -> "(%s + %s)".formatted(number(depth - 1), number(depth - 1));
      case 3 -> "(%s ? null : %s)".formatted(condition(depth - 1), number(depth - 1));
      default ->
          "(%s ? %s : %s)".formatted(condition(depth - 1), number(depth - 1), number(depth - 1));
    };
  }

  private String condition(int depth) {
    return switch (random.nextInt(depth == 0 ? 3 : 5)) {
      case 0 -> "yes";
      case 1, 2 -> "(" + number(depth) + pick(" < 6)", " >= 6)", " == 0)", " != 0)");
      case 3 -> "(%s && %s)".formatted(condition(depth - 1), condition(depth - 1));
      default -> "!" + condition(depth - 1);
    };
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private final class Rows extends RowsFrame {
    private final long[][] cells;
    private final long[] nulls = new long[NAMES.size()];
    private int row;

    Rows(int count) {
      cells = new long[count][];
      for (int each = 0; each < count; each++) {
        cells[each] =
            new long[] {
              WHOLES[random.nextInt(WHOLES.length)],
              WHOLES[random.nextInt(WHOLES.length)],
              Double.doubleToRawLongBits(DOUBLES[random.nextInt(DOUBLES.length)]),
              random.nextInt(2),
              random.nextLong(-400 * Times.DAY, 400 * Times.DAY)
            };
      }
      for (int slot = 0; slot < nulls.length; slot++) {
        nulls[slot] = random.nextInt(3) == 0 ? 0 : random.nextLong();
      }
    }

    @Override
    protected int count() {
      return cells.length;
    }

    @Override
    protected void moveTo(int next) {
      row = next;
    }

    @Override
    protected long copy(int slot, long[] values) {
      for (int each = 0; each < cells.length; each++) {
        values[each] = cells[each][slot];
      }
      return nulls[slot];
    }

    @Override
    protected boolean isNull(int slot) {
      return has(nulls[slot], row);
    }

    @Override
    protected long bits(int slot) {
      return cells[row][slot];
    }

    @Override
    protected String text(int slot) {
      throw new AssertionError("no variable is a string");
    }
  }
}
