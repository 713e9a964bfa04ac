package dev.furrow.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.WindowLength;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AggregateFormulaTest {
  /** A new part fails this until the formula has it. */
  @Test
  void aFormulaHasEveryPartButTheName() throws ReflectiveOperationException {
    Aggregate all =
        new Aggregate(
            "name",
            Aggregate.Agg.NTH_LAST,
            "balance",
            "status == 'open'",
            WindowLength.parse("30d"),
            Duration.ofHours(6),
            17,
            0.25,
            13,
            "loan_id");

    assertThat(all.formula())
        .isEqualTo(
            "nth_last(balance, 0.25, 13) of the newest 17 of the latest event for each loan_id over 30d every 6h and of those, where status == 'open'");
    for (RecordComponent part : Aggregate.class.getRecordComponents()) {
      assertThat(part.getAccessor().invoke(all)).as(part.getName()).isNotNull();
    }
  }
}
