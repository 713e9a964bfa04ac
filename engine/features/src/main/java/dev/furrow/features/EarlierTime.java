package dev.furrow.features;

import dev.furrow.catalog.ClusterRecord;
import dev.furrow.core.Ago;
import dev.furrow.core.FieldType;
import dev.furrow.core.Level;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.features.expr.Expr;
import dev.furrow.features.expr.ExpressionFrame;
import java.util.List;

/**
 * A derived feature's event time under {@code ago}, which is that at which the features that it
 * uses are read. If their zones differ, it is UTC's.
 *
 * @param definedAt when the first of those was
 * @param zonedAt when the derived feature was, if its zone is no aggregate's; otherwise {@link
 *     Times#BEGINNING}
 */
record EarlierTime(Expr time, Ago ago, LocalDays days, long definedAt, long zonedAt)
    implements Expr {
  static EarlierTime of(
      int placeOfTime, Ago ago, List<LocalDays> zones, long definedAt, long zonedAt) {
    return new EarlierTime(
        new Expr.Variable(placeOfTime, FieldType.TIMESTAMP),
        ago,
        zones.stream().distinct().count() == 1 ? zones.getFirst() : LocalDays.UTC,
        definedAt,
        zonedAt);
  }

  /** Before release 0.7.0 only an aggregate gave it a zone, and what was served then stays. */
  boolean countsInUtc(ClusterRecord cluster, long asOf, long snapshot) {
    return zonedAt != Times.BEGINNING
        && !cluster.follows(Level.V0_7, asOf < zonedAt ? snapshot : asOf);
  }

  EarlierTime inUtc() {
    return new EarlierTime(time, ago, LocalDays.UTC, definedAt, zonedAt);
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
