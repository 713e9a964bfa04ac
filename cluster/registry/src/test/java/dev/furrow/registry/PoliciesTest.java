package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.gates.GateHistory;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.core.ErrorCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PoliciesTest {
  private static final String HOURLY = "spend@v1:purchases_1h";

  private final Harness cluster = Harness.lending();
  private final Actor owner = cluster.token("ann", "cards", Role.MODEL_OWNER, Role.APPROVER);
  private final Actor risk = cluster.token("rita", "risk", Role.APPROVER);

  private static String policy(String settings) {
    return "policies: [{name: floor, " + settings + "}]";
  }

  private int approvedByItsOwnGate(String ref) {
    cluster.apply(Harness.gate("recorded: [review]"));
    int version = cluster.register(ref);
    cluster.run(owner, Harness.passing(version, "review"));
    return version;
  }

  private List<String> objectionsTo(int version) {
    return cluster.refused(cluster.promoting(version)).reasons();
  }

  private static Command measuring(String policy, int policyVersion) {
    var finding =
        new Command.RecordGateRun.Finding("auc", true, "", Map.of(), List.of(), "rows", Map.of());
    var part = new Command.RecordGateRun.OfPolicy(policy, policyVersion, List.of(finding));
    return new Command.RecordGateRun("risk", 1, 1, Alias.NONE, List.of(), List.of(part));
  }

  @Test
  void onlyAnAdministratorChangesOne() {
    String text = policy("checks: {forbidden: [bureau]}");
    cluster.refused(ErrorCode.FORBIDDEN, owner, Harness.applying(text));
    assertThat(cluster.apply(text).changes())
        .containsExactly("policy floor: created with the checks forbidden");
    assertThat(cluster.run(owner, Harness.applying(text)).as(Result.Applied.class).changes())
        .isEmpty();
    cluster.refused(ErrorCode.FORBIDDEN, owner, Harness.applying(policy("retired: true")));
    cluster.refused(
        ErrorCode.BAD_INPUT,
        Harness.ADMIN,
        Harness.applying(policy("checks: {forbidden: [buro]}")));
  }

  @Test
  void itForbidsWhatAGateAllowsUntilItIsRetired() {
    int version = approvedByItsOwnGate(HOURLY);
    cluster.apply(policy("checks: {forbidden: ['events:type']}"));
    assertThat(objectionsTo(version))
        .singleElement()
        .asString()
        .startsWith("policy floor: feature " + HOURLY);
    cluster.apply(policy("retired: true"));
    cluster.run(cluster.promoting(version));
  }

  @Test
  void aGatesCheckOfTheSameNameDoesNotStandInForIt() {
    cluster.apply(policy("checks: {recorded: [{name: review, by: risk}]}"));
    int version = approvedByItsOwnGate(HOURLY);
    assertThat(objectionsTo(version))
        .singleElement()
        .asString()
        .startsWith("policy floor: check review has no result");

    cluster.run(risk, Harness.passing(version, "review"));
    cluster.run(owner, Harness.passing(version, "review"));
    cluster.run(owner, cluster.promoting(version));
    Model model = cluster.catalog().model("risk");
    assertThat(new GateHistory(model).reliedOnBy(model.moves().getLast()))
        .map(result -> result.policy() + " " + result.author())
        .containsExactly("floor rita", "null ann");
  }

  @Test
  void eachTeamRunsItsOwnAndAChangeVoidsTheResults() {
    Actor legal = cluster.token("lee", "legal", Role.APPROVER);
    cluster.apply(policy("run_by: risk, checks: {auc: {min: 0.6}}"));
    cluster.apply("policies: [{name: second, run_by: legal, checks: {auc: {min: 0.6}}}]");
    int version = approvedByItsOwnGate(HOURLY);
    assertThat(cluster.refused(ErrorCode.FORBIDDEN, owner, measuring("floor", 1)).message())
        .contains("team risk runs");
    cluster.refused(ErrorCode.REFUSED, legal, measuring("floor", 1));
    cluster.run(risk, measuring("floor", 1));
    cluster.run(legal, measuring("second", 1));

    cluster.apply(policy("run_by: risk, checks: {auc: {min: 0.7}}"));
    assertThat(objectionsTo(version))
        .singleElement()
        .asString()
        .contains("policy floor", "now at version 2");
    cluster.refused(ErrorCode.REFUSED, risk, measuring("floor", 1));
    cluster.run(risk, measuring("floor", 2));
    cluster.run(owner, cluster.promoting(version));
  }

  @Test
  void aRollbackIsOnlyWarned() {
    cluster.promoteNew(HOURLY);
    cluster.promoteNew("spend@v1:total_30d");
    cluster.apply(policy("checks: {forbidden: ['events:type']}"));
    assertThat(cluster.run(Harness.rollingBack(null, false)).as(Result.Moved.class).warnings())
        .anyMatch(warning -> warning.startsWith("policy floor"));
  }
}
