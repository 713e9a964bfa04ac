package dev.furrow.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.check.Promise;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Op;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CanaryCheckTest {
  /** Version 1 holds the alias, and version 2 has 30% from instant 10 and 70% from instant 20. */
  private static MadeUp raised() {
    return new MadeUp()
        .at(1, new Fact.CanaryMove("promote", 2, 0.3, 2, 1, 10))
        .at(2, new Fact.CanaryMove("promote", 2, 0.7, 2, 1, 20));
  }

  @Test
  void onlyAShareThatIsUnchangedMayLackItsAuditEntry() {
    var started = new Fact.AuditEntry(10, "promote", "run_canaried", "");
    var grown = new Fact.AuditEntry(20, "promote", "run_canaried", "");
    MadeUp repeated = raised().at(3, new Fact.CanaryMove("promote", 2, 0.7, 2, 1, 30));

    assertThat(
            repeated
                .at(4, new Fact.AuditLog(List.of(started, grown), true))
                .objections(Promise.AUDIT_LOG))
        .isEmpty();
    assertThat(
            raised().at(4, new Fact.AuditLog(List.of(started), true)).objections(Promise.AUDIT_LOG))
        .contains("logged 0 times");
  }

  private static Fact.Pick pick(int entity, long instant, int version) {
    return new Fact.Pick(entity, instant, version, version);
  }

  private static Fact call(Fact.Pick... rows) {
    return new Fact.CanaryCall(true, List.of(rows));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 20, 2, true",
    "2, 20, 2, true",
    "2, 20, 1, false",
    "1, 10, 2, false",
    "2, 9, 2, false",
    "1, 20, 3, false"
  })
  void aKeyHasOneThreshold(int first, long instant, int second, boolean sound) {
    MadeUp history = raised().at(3, call(pick(7, 10, first))).at(4, call(pick(7, instant, second)));
    assertThat(history.objections(Promise.P4_FRESH_UNMIXED_SCORES).isEmpty()).isEqualTo(sound);
  }

  @Test
  void aCallMayNotStraddleARaise() {
    MadeUp history =
        raised()
            .at(3, call(pick(7, 10, 1), pick(8, 10, 1)))
            .at(4, call(pick(7, 20, 2), pick(8, 20, 2)));
    assertThat(history.objections(Promise.P4_FRESH_UNMIXED_SCORES)).isEmpty();
    assertThat(
            history
                .at(5, call(pick(7, 10, 1), pick(8, 20, 2)))
                .objections(Promise.P4_FRESH_UNMIXED_SCORES))
        .contains("no one state");
  }

  @Test
  void aRollbackOnlyEndsIt() {
    assertThat(
            raised()
                .at(3, new Fact.CanaryMove("rollback", 0, 0, 1, 2, 30))
                .objections(Promise.P5_LINEARIZABLE_ALIAS))
        .isEmpty();
    assertThat(
            raised()
                .at(3, new Fact.CanaryMove("rollback", 0, 0, 3, 1, 30))
                .objections(Promise.P5_LINEARIZABLE_ALIAS))
        .contains("can't follow");
  }

  @Test
  void aWithdrawnAliasAnswersOnlyForEarlierInstants() {
    MadeUp history = raised().at(3, new Fact.CanaryMove("withdraw", 0, 0, 0, 1, 30));
    assertThat(history.at(4, call(pick(7, 29, 1))).objections(Promise.P4_FRESH_UNMIXED_SCORES))
        .isEmpty();
    assertThat(history.at(5, call(pick(7, 30, 1))).objections(Promise.P4_FRESH_UNMIXED_SCORES))
        .isNotEmpty();
    assertThat(
            history
                .at(9, new Fact.CanaryCall(false, List.of(pick(7, 29, 1))))
                .objections(Promise.P7_PROMPT_ROLLBACK))
        .isNotEmpty();
    history.with(new Op<>(0, 1, null, ErrorCode.REFUSED, "withdrawn", call(pick(7, 29, 0))));
    assertThat(history.objections(Promise.JUSTIFIED_REFUSALS)).contains("not withdrawn");
  }
}
