package dev.furrow.features.aggregate;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.ExpressionNames;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LocalDays;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.features.expr.Condition;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.ExprCompiler;
import dev.furrow.features.fold.Measure;
import dev.furrow.features.fold.Measure.Kind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregate checked against its source, without its window.
 *
 * @param of a field or an expression; the event time if the aggregate names neither
 * @param rows its filter, less the rows in which that is null
 */
public record Aggregation(Aggregator aggregator, Expr of, Condition rows) {
  /** See {@link ExprCompiler#value} for the zones. */
  public static Aggregation of(Aggregate aggregate, TableSchema source, List<LocalDays> zones) {
    Condition where =
        aggregate.where() == null
            ? Condition.always()
            : ExprCompiler.condition(aggregate.where(), name -> column(source, name), zones);
    Aggregation ofAll = among(where, aggregate, source, zones);
    if (aggregate.latestPer() instanceof String name) {
      Expr.Variable key = column(source, name);
      // Any event with a key may end an older one, so each counts toward the value's times.
      return new Aggregation(Chosen.latestPer(key, ofAll), ofAll.of, new Condition.Present(key));
    }
    Integer count = aggregate.n() != null ? aggregate.n() : aggregate.newest();
    if (count == null) {
      return ofAll;
    }
    Aggregation ofChosen = among(Condition.always(), aggregate, source, zones);
    // Like `last`, `nth_last` passes over nulls, while `newest` counts them.
    Condition candidates = aggregate.n() != null ? ofAll.rows : where;
    return new Aggregation(Chosen.newest(count, candidates, ofChosen), ofAll.of, ofAll.rows);
  }

  private static Aggregation among(
      Condition rows, Aggregate aggregate, TableSchema source, List<LocalDays> zones) {
    String agg = aggregate.agg().spelling();
    Aggregator aggregator = Aggregator.of(aggregate);
    if (aggregate.of() == null) {
      if (aggregator.needsField()) {
        throw FurrowException.badInput(agg + " needs 'of', the field to aggregate");
      }
      return new Aggregation(aggregator, Measure.EVENT_TIME, rows);
    }
    Expr of =
        aggregate.computes(source)
            ? ExprCompiler.value(aggregate.of(), name -> column(source, name), zones)
            : column(source, aggregate.of());
    if (!aggregator.accepts(of.type())) {
      throw FurrowException.badInput(
          agg + " can't be taken of '" + aggregate.of() + "', which is a " + of.type());
    }
    return new Aggregation(
        aggregator, of, new Condition.All(List.of(rows, new Condition.Present(of))));
  }

  public FieldType type() {
    return aggregator.type(of.type());
  }

  /** The source's fields that it aggregates or filters by. */
  public IntStream fields() {
    return Stream.concat(variables(), aggregator.otherVariables())
        .mapToInt(Expr.Variable::slot)
        .filter(slot -> slot >= 0);
  }

  Stream<Expr.Variable> variables() {
    return Stream.concat(of.variables(), rows.variables());
  }

  public List<Measure> measures() {
    return aggregator.measures(this);
  }

  Measure ofRows(Kind kind) {
    return Measure.ofRows(kind, rows);
  }

  Measure ofValues(Kind kind) {
    return new Measure(kind, rows, of);
  }

  Measure sum() {
    return ofValues(of.type().equals(FieldType.DOUBLE) ? Kind.DOUBLE_SUM : Kind.SUM);
  }

  Measure sumOfSquares() {
    return ofValues(of.type().equals(FieldType.DOUBLE) ? Kind.DOUBLE_SQUARES : Kind.SQUARES);
  }

  private static Expr.Variable column(TableSchema source, String name) {
    int field = source.indexOf(name);
    if (field >= 0) {
      return new Expr.Variable(field, source.fields().get(field).type());
    }
    if (name.equals(source.timeColumn()) || name.equals(ExpressionNames.EVENT_TIME)) {
      return Measure.EVENT_TIME;
    }
    List<String> fields = source.fields().stream().map(Field::name).toList();
    throw FurrowException.badInput(
        source.name() + " has no field '" + name + "'; it has " + String.join(", ", fields));
  }
}
