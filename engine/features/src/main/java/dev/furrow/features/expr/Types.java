package dev.furrow.features.expr;

import dev.furrow.core.FieldType;
import dev.furrow.core.FieldType.Kind;
import dev.furrow.core.FurrowException;
import dev.furrow.features.exact.Rounding;

/** How values of each type order, convert and mix. */
public final class Types {
  private Types() {}

  /** The double that a model gets: a timestamp in seconds, a boolean as 0 or 1. */
  public static double toDouble(FieldType type, long bits) {
    return switch (type.kind()) {
      case DOUBLE -> Double.longBitsToDouble(bits);
      case LONG, BOOLEAN -> (double) bits;
      case DECIMAL -> Rounding.decimal(bits, type.scale());
      case TIMESTAMP -> seconds(bits);
      case STRING -> Double.NaN;
    };
  }

  /** What {@link #toDouble} divides a whole number by, or 0 if the type is not held as one. */
  public static double unit(FieldType type) {
    return switch (type.kind()) {
      case DOUBLE, STRING -> 0;
      case LONG, BOOLEAN -> 1;
      case DECIMAL -> (double) Rounding.powerOfTen(type.scale());
      case TIMESTAMP -> 1e6;
    };
  }

  public static double seconds(long micros) {
    return Rounding.decimal(micros, 6);
  }

  /** The mask with which {@link #orderKey} orders a type. */
  public static long orderMask(FieldType type) {
    return type.kind() == Kind.DOUBLE ? Long.MAX_VALUE : 0;
  }

  /** Maps a value to a long that orders as it does, and such a key back to the value. */
  public static long orderKey(long bits, long orderMask) {
    return bits ^ ((bits >> 63) & orderMask);
  }

  /** The bits of a double, with 0.0 for -0.0. */
  public static long withoutNegativeZero(long bits) {
    return bits == Long.MIN_VALUE ? 0 : bits;
  }

  static boolean isText(Expr expr) {
    return expr.type().kind() == Kind.STRING;
  }

  static boolean isDouble(Expr expr) {
    return expr.type().kind() == Kind.DOUBLE;
  }

  static boolean isTimestamp(Expr expr) {
    return expr.type().kind() == Kind.TIMESTAMP;
  }

  /** The type that holds the values of both. */
  static FieldType common(Expr left, Expr right) {
    if (right instanceof Expr.Null || left.type().equals(right.type())) {
      return left.type();
    }
    if (left instanceof Expr.Null) {
      return right.type();
    }
    if (!left.type().numeric() || !right.type().numeric()) {
      throw FurrowException.badInput("a " + left.type() + " does not go with a " + right.type());
    }
    return isDouble(left) || isDouble(right)
        ? FieldType.DOUBLE
        : FieldType.decimal(Math.max(left.type().scale(), right.type().scale()));
  }

  static Expr convert(Expr expr, FieldType type) {
    if (expr instanceof Expr.Null) {
      return new Expr.Null(type);
    }
    return expr.type().equals(type) ? expr : new Expr.Convert(expr, type);
  }

  static Expr requireNumber(Expr expr, String user) {
    return require(expr, expr.type().numeric(), user + " needs a number");
  }

  static Expr requireText(Expr expr, String user) {
    return require(expr, isText(expr), user + " needs a string");
  }

  static Expr require(Expr expr, boolean suits, String need) {
    if (!suits) {
      throw FurrowException.badInput(
          need + ", not " + (expr instanceof Expr.Null ? "null" : "a " + expr.type()));
    }
    return expr;
  }
}
