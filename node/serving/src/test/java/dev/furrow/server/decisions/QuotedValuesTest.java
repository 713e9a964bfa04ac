package dev.furrow.server.decisions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.Times;
import dev.furrow.store.RowVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Every record in which an earlier release may have stored a model's error. */
class QuotedValuesTest {
  private static final String FAILED = "refused: the model failed on these values";

  @Test
  void theRuntimesWordsAreGoneOnceARecordIsRead() {
    assertThat(textsOf(FAILED + ": Gather: idx=73519 must be within [-10,9]; more"))
        .containsOnly(FAILED);
  }

  @Test
  void anyOtherTextStays() {
    String advice = FAILED + "; to see why: run it";

    assertThat(textsOf(advice)).containsOnly(advice);
  }

  private static List<String> textsOf(String stored) {
    AuditEntry audit = new AuditEntry(1, "ann", "cards", "rollback", "m", stored, stored);
    return List.of(
        audit.detail(),
        audit.reason(),
        new AliasMove(
                "m",
                "champion",
                AliasMove.Kind.ROLLBACK,
                1,
                2,
                1,
                "ann",
                stored,
                false,
                List.of(),
                null)
            .reason(),
        new MonitorResult("shadow", 1, false, 1, Map.of(), stored, null, 1, null).evidence(),
        new MonitorResult("shadow", 1, false, 1, Map.of(), "", null, 1, stored).action(),
        new GateResult(
                "m", 1, "d", "shadow", null, 1, 0, false, "ann", "cards", stored, Map.of(),
                List.of(), null, null, Map.of(), 1, 2, null)
            .evidence(),
        refusalOfDecision(stored));
  }

  private static String refusalOfDecision(String stored) {
    int refusal = Decision.TABLE.indexOf("refusal");
    List<Object> values =
        new ArrayList<>(Collections.nCopies(Decision.TABLE.fields().size(), null));
    values.set(refusal, stored);
    RowVersion row =
        new RowVersion(EntityKey.of(1), 1, 1L, 1, 0, false, RowVersion.Standing.CURRENT, values);
    return (String)
        new KeysInDecisions(ErasedKeys.NONE, new ErasureOrder(0), Times.NEVER)
            .hiddenIn(row)
            .value(refusal);
  }
}
