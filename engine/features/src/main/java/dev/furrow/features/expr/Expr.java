package dev.furrow.features.expr;

import dev.furrow.core.FieldType;
import dev.furrow.features.exact.Rounding;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression, which evaluates itself. Equal expressions mean the same, and so do those with
 * the same {@code toString()}: plans and checkpoints share work by that.
 */
public interface Expr {
  FieldType type();

  /** The value of an expression that is not a string, in the encoding of its type. */
  default long bits(ExpressionFrame frame) {
    throw new IllegalStateException("a string is not held in a long");
  }

  /**
   * Sets the {@link #bits} of some rows, and returns those that are null. Values and nulls of other
   * rows are undefined, as are the values of nulls.
   *
   * <p>The commonest steps override this with a loop of their own, which spares each row its calls.
   */
  default long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
    return rows.oneByOne(this, wanted, values);
  }

  /** The value of a string expression. */
  default @Nullable String text(ExpressionFrame frame) {
    throw new IllegalStateException(type() + " is not a string");
  }

  /** The value of a numeric expression as the nearest double. */
  default double number(ExpressionFrame frame) {
    return Types.toDouble(type(), bits(frame));
  }

  /** The expressions that this one is made of. */
  default List<? extends Expr> operands() {
    return List.of();
  }

  default Stream<Variable> variables() {
    return operands().stream().flatMap(Expr::variables);
  }

  /** A field, a feature or an input. */
  record Variable(int slot, FieldType type) implements Expr {
    @Override
    public Stream<Variable> variables() {
      return Stream.of(this);
    }

    @Override
    public long bits(ExpressionFrame frame) {
      return frame.variable(slot);
    }

    @Override
    public long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
      return rows.copy(slot, values);
    }

    @Override
    public @Nullable String text(ExpressionFrame frame) {
      return frame.textVariable(slot);
    }
  }

  /** A literal that is not a string. */
  record Constant(long value, FieldType type) implements Expr {
    @Override
    public long bits(ExpressionFrame frame) {
      return value;
    }

    @Override
    public long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
      Arrays.fill(values, value);
      return 0;
    }
  }

  /** A string literal. */
  record Text(String value) implements Expr {
    @Override
    public FieldType type() {
      return FieldType.STRING;
    }

    @Override
    public String text(ExpressionFrame frame) {
      return value;
    }

    /** The length keeps a literal from reading as part of the expression around it. */
    @Override
    public String toString() {
      return value.length() + "'" + value;
    }
  }

  /** The null literal, which takes the type of what it stands beside. */
  record Null(FieldType type) implements Expr {
    @Override
    public long bits(ExpressionFrame frame) {
      return frame.nullValue();
    }

    @Override
    public @Nullable String text(ExpressionFrame frame) {
      return null;
    }
  }

  /** {@code condition ? then : otherwise}, over branches of one type. */
  record Choice(Expr condition, Expr then, Expr otherwise) implements Expr {
    @Override
    public List<? extends Expr> operands() {
      return List.of(condition, then, otherwise);
    }

    @Override
    public FieldType type() {
      return then.type();
    }

    @Override
    public long bits(ExpressionFrame frame) {
      return (frame.holds(condition) ? then : otherwise).bits(frame);
    }

    @Override
    public long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
      long holding = rows.holding(condition, wanted);
      long nulls = otherwise.bitsOfRows(rows, wanted & ~holding, values) & ~holding;
      long[] chosen = rows.borrow();
      nulls |= then.bitsOfRows(rows, holding, chosen) & holding;
      for (long rest = holding; rest != 0; rest &= rest - 1) {
        int row = Long.numberOfTrailingZeros(rest);
        values[row] = chosen[row];
      }
      rows.giveBack(chosen);
      return nulls;
    }

    @Override
    public @Nullable String text(ExpressionFrame frame) {
      return (frame.holds(condition) ? then : otherwise).text(frame);
    }
  }

  /** The first of two values of one type that is not null. */
  record Coalesce(Expr first, Expr fallback) implements Expr {
    @Override
    public List<? extends Expr> operands() {
      return List.of(first, fallback);
    }

    @Override
    public FieldType type() {
      return first.type();
    }

    @Override
    public long bits(ExpressionFrame frame) {
      boolean outer = frame.takeNull();
      long value = first.bits(frame);
      if (frame.takeNull()) {
        value = fallback.bits(frame);
      }
      return outer ? frame.nullValue() : value;
    }

    @Override
    public @Nullable String text(ExpressionFrame frame) {
      String value = first.text(frame);
      return value != null ? value : fallback.text(frame);
    }
  }

  /** A number or boolean as another numeric type. Places that don't fit are cut off. */
  record Convert(Expr operand, FieldType type) implements Expr {
    @Override
    public List<? extends Expr> operands() {
      return List.of(operand);
    }

    @Override
    public long bits(ExpressionFrame frame) {
      if (Types.isDouble(this)) {
        return frame.finite(operand.number(frame));
      }
      FieldType from = operand.type();
      if (from.kind() == FieldType.Kind.DOUBLE) {
        double value = operand.number(frame);
        return Math.abs(value) < 0x1p63 ? (long) value : frame.nullValue();
      }
      int places = type.scale() - from.scale();
      long unit = Rounding.powerOfTen(Math.abs(places));
      long value = operand.bits(frame);
      return places < 0 ? value / unit : Arithmetic.product(value, unit, frame);
    }

    /** A literal is converted once. */
    @Override
    public long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
      if (wanted == 0 || !(operand instanceof Constant)) {
        return rows.oneByOne(this, wanted, values);
      }
      Arrays.fill(values, bits(rows));
      return rows.takeNull() ? wanted : 0;
    }
  }
}
