package dev.furrow.features;

import dev.furrow.catalog.views.Feature;
import dev.furrow.core.Ago;
import dev.furrow.core.FieldType;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.ExpressionFrame;
import java.util.List;
import java.util.stream.Stream;

/**
 * A derived feature's event time under {@code ago}, which goes with that of the aggregates it uses.
 *
 * @param definedAt when the first of those was
 */
record EarlierTime(Expr time, Ago ago, LocalDays days, long definedAt) implements Expr {
  static EarlierTime of(int placeOfTime, Ago ago, List<Feature> aggregates) {
    List<LocalDays> zones =
        aggregates.stream()
            .flatMap(one -> Stream.ofNullable(one.counting().days()))
            .distinct()
            .toList();
    return new EarlierTime(
        new Expr.Variable(placeOfTime, FieldType.TIMESTAMP),
        ago,
        zones.size() == 1 ? zones.getFirst() : LocalDays.UTC,
        aggregates.stream()
            .mapToLong(one -> one.state().definedAt())
            .min()
            .orElse(Times.BEGINNING));
  }

  @Override
  public FieldType type() {
    return FieldType.TIMESTAMP;
  }

  @Override
  public long bits(ExpressionFrame frame) {
    return ago.before(time.bits(frame), days);
  }
}
