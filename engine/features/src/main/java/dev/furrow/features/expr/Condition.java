package dev.furrow.features.expr;

import dev.furrow.core.FieldType;
import dev.furrow.features.exact.Rounding;
import dev.furrow.store.block.Columns;
import java.util.List;

/** An expression that is true or false, and never null: a comparison with null is false. */
public interface Condition extends Expr {
  static Condition always() {
    return new All(List.of());
  }

  static Condition never() {
    return new Any(List.of());
  }

  boolean test(ExpressionFrame frame);

  @Override
  default FieldType type() {
    return FieldType.BOOLEAN;
  }

  @Override
  default long bits(ExpressionFrame frame) {
    boolean outer = frame.takeNull();
    boolean holds = test(frame);
    boolean metNull = frame.takeNull();
    if (outer) {
      return frame.nullValue();
    }
    return holds && !metNull ? 1 : 0;
  }

  /** Every part holds. */
  record All(List<Condition> parts) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return parts;
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      for (int i = 0; i < parts.size(); i++) {
        if (!frame.holds(parts.get(i))) {
          return false;
        }
      }
      return true;
    }
  }

  /** Some part holds. */
  record Any(List<Condition> parts) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return parts;
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      for (int i = 0; i < parts.size(); i++) {
        if (frame.holds(parts.get(i))) {
          return true;
        }
      }
      return false;
    }
  }

  /** The operand does not hold. */
  record Not(Condition operand) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return List.of(operand);
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      return !frame.holds(operand);
    }
  }

  /** The operand is not null. */
  record Present(Expr operand) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return List.of(operand);
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      return !frame.yieldsNull(operand);
    }
  }

  /** The operand's {@linkplain Types#orderKey order key} is within inclusive bounds. */
  record Between(Expr operand, long low, long high) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return List.of(operand);
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      return isWithin(operand.bits(frame), Types.orderMask(operand.type())) != 0;
    }

    @Override
    public long bitsOfRows(RowsFrame rows, long wanted, long[] values) {
      long nulls = operand.bitsOfRows(rows, wanted, values);
      long orderMask = Types.orderMask(operand.type());
      for (int row = 0, count = rows.count(); row < count; row++) {
        values[row] = isWithin(values[row], orderMask) & (~nulls >>> row);
      }
      return 0;
    }

    /** 1 or 0, without a branch. */
    private long isWithin(long bits, long orderMask) {
      long key = Types.orderKey(bits, orderMask);
      return 1 + (Columns.less(key, low) | Columns.less(high, key));
    }
  }

  /** The range's operand is neither null nor within it. */
  record Outside(Between range) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return List.of(range);
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      return !range.test(frame);
    }
  }

  /** The operand is this string. */
  record Is(Expr operand, Text literal) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return List.of(operand);
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      return literal.value().equals(operand.text(frame));
    }
  }

  /** A comparison that is no range. */
  record Compare(Comparison comparison, Expr left, Expr right) implements Condition {
    @Override
    public List<? extends Expr> operands() {
      return List.of(left, right);
    }

    @Override
    public boolean test(ExpressionFrame frame) {
      if (Types.isText(left)) {
        String a = left.text(frame);
        String b = right.text(frame);
        return a != null && b != null && comparison.holds(a.compareTo(b));
      }
      if (Types.isDouble(left) || Types.isDouble(right)) {
        // Adding zero turns -0.0 into 0.0.
        return comparison.holds(Double.compare(left.number(frame) + 0, right.number(frame) + 0));
      }
      int places = right.type().scale() - left.type().scale();
      long a = left.bits(frame);
      long b = right.bits(frame);
      return comparison.holds(
          places >= 0 ? compareScaled(a, places, b) : -compareScaled(b, -places, a));
    }

    private static int compareScaled(long value, int places, long other) {
      long unit = Rounding.powerOfTen(places);
      boolean fits = Math.multiplyHigh(value, unit) == (value * unit) >> 63;
      return fits ? Long.compare(value * unit, other) : Long.signum(value);
    }
  }
}
