package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static dev.furrow.registry.Harness.applying;
import static dev.furrow.registry.Harness.daysAgo;
import static dev.furrow.registry.Harness.gate;
import static dev.furrow.registry.Harness.passing;
import static dev.furrow.registry.Harness.registering;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PromotionTest {
  private static final String PURCHASES = "spend@v1:purchases_1h";

  private final Harness cluster = Harness.lending();

  private Command.RecordGateRun measured(int version, int champion, String check) {
    int gateVersion = cluster.catalog().findGate("risk").version();
    return new Command.RecordGateRun(
        "risk",
        version,
        gateVersion,
        champion,
        List.of(
            new Command.RecordGateRun.Finding(
                check,
                true,
                "1,000 rows",
                Map.of(check, 0.8, "champion", Double.NaN),
                List.of(),
                null,
                Map.of())));
  }

  private List<String> objectionsTo(String... refs) {
    cluster.apply(gate("recorded: [load_test]"));
    int version = cluster.register(refs);
    cluster.run(passing(version, "load_test"));
    return cluster.refused(cluster.promoting(version)).reasons();
  }

  @Test
  void oneAdministratorCanRegisterRecordAndPromote() {
    long before = cluster.now();
    cluster.promoteNew(PURCHASES, "ratios@v1:burden");

    Model model = cluster.catalog().model("risk");
    assertThat(model.resolve(Alias.CHAMPION, before)).isNull();
    assertThat(model.resolve(Alias.CHAMPION, cluster.now())).isEqualTo(model.version(1));
    assertThat(model.moves().getFirst().approvals())
        .extracting(AliasMove.Approval::check)
        .containsExactly("load_test");
  }

  @Test
  void noGateAndNoResultAreRefusals() {
    cluster.register(PURCHASES);
    assertThat(cluster.refused(cluster.promoting(1)).message()).contains("has no gate");
    cluster.apply(gate("recorded: [load_test]"));
    assertThat(cluster.refused(cluster.promoting(1)).message())
        .contains("load_test has no result", "furrow gate record risk 1 load_test --pass");
  }

  @Test
  void aRefusalListsEveryReason() {
    cluster.apply(gate("auc: {min: 0.7}, forbidden: ['spend:total_30d'], recorded: [load_test]"));
    cluster.register("ratios@v1:burden", "bureau@v1:score");
    cluster.run(new Command.RecordResult("risk", 1, "load_test", false, "too slow"));
    cluster.run(new Command.StopView(ViewId.parse("spend@v1"), false, null));

    var promote =
        new Command.Promote("risk", 1, Alias.CHAMPION, 7, null, false, Map.of(), null, null);
    assertThat(cluster.refused(promote).reasons())
        .satisfiesExactly(
            reason -> assertThat(reason).contains("version 7 was expected"),
            reason -> assertThat(reason).contains("auc has no result"),
            reason -> assertThat(reason).contains("spend@v1:total_30d is forbidden"),
            reason -> assertThat(reason).contains("load_test failed", "too slow"),
            reason -> assertThat(reason).contains("bureau@v1 is not complete"),
            reason -> assertThat(reason).contains("spend@v1 is not current: it is stopped"),
            reason -> assertThat(reason).contains("events is not current: its stream lags"));
  }

  @Test
  void aResultBelongsToOneVersionEvenIfAnotherHasItsDigest() {
    cluster.promoteNew(PURCHASES);
    cluster.register(PURCHASES);
    assertThat(cluster.refused(cluster.promoting(2)).message()).contains("has no result");
  }

  @Test
  void theNewestResultCountsUntilItExpiresOrTheGateChanges() {
    cluster.apply(gate("recorded: [load_test]"));
    cluster.register(PURCHASES);
    cluster.run(passing(1, "load_test"));
    cluster.run(new Command.RecordResult("risk", 1, "load_test", false, ""));
    assertThat(cluster.refused(cluster.promoting(1)).message()).contains("failed");

    cluster.run(passing(1, "load_test"));
    cluster.clock += 31 * Times.DAY;
    assertThat(cluster.refused(cluster.promoting(1)).message()).contains("expired");

    cluster.run(passing(1, "load_test"));
    cluster.apply(gate("recorded: [load_test], forbidden: [bureau]"));
    assertThat(cluster.refused(cluster.promoting(1)).message()).contains("version 1 of the gate");
  }

  @Test
  void aComparisonWithAnEarlierChampionNoLongerCounts() {
    cluster.apply(gate("auc: {max_drop: 0.01}, ks: {min: 0.2}"));
    for (int version = 1; version <= 2; version++) {
      cluster.register(PURCHASES);
      cluster.run(measured(version, Alias.NONE, "auc"));
      cluster.run(measured(version, Alias.NONE, "ks"));
    }
    cluster.run(cluster.promoting(1));

    assertThat(cluster.refused(cluster.promoting(2)).reasons())
        .singleElement()
        .asString()
        .contains("auc was compared with no champion, and the champion is now version 1");
    cluster.run(measured(2, 1, "auc"));
    assertThat(cluster.run(cluster.promoting(2)).as(Result.Moved.class).previous()).isEqualTo(1);
  }

  @Test
  void measuredAndRecordedChecksCannotStandInForEachOther() {
    cluster.apply(gate("auc: {min: 0.7}, recorded: [load_test]"));
    cluster.register(PURCHASES);
    assertThat(cluster.refused(passing(1, "auc")).message()).contains("can't be recorded by hand");
    assertThat(cluster.refused(measured(1, 0, "load_test")).message()).contains("by a person");
    cluster.refused(ErrorCode.NOT_FOUND, ADMIN, passing(1, "load_tset"));
  }

  @Test
  void aReviewComesFromItsTeamAndNeverFromTheAuthor() {
    cluster.apply(gate("recorded: [load_test, {name: review, by: cards}]"));
    Actor author = cluster.token("ann", "cards", Role.MODEL_OWNER, Role.APPROVER);
    cluster.run(author, registering(PURCHASES));

    cluster.refused(ErrorCode.FORBIDDEN, author, passing(1, "review"));
    cluster.refused(ErrorCode.FORBIDDEN, author, passing(1, "load_test"));
    cluster.refused(ErrorCode.FORBIDDEN, ADMIN, passing(1, "review"));
    cluster.refused(
        ErrorCode.FORBIDDEN, cluster.token("bo", "cards", Role.MODEL_OWNER), passing(1, "review"));
    cluster.run(cluster.token("cy", "cards", Role.APPROVER), passing(1, "review"));
    assertThat(cluster.catalog().model("risk").results().getLast().author()).isEqualTo("cy");

    Actor adminOfCards = cluster.token("di", "cards", Role.ADMINISTRATOR);
    cluster.run(adminOfCards, registering(PURCHASES));
    cluster.refused(ErrorCode.FORBIDDEN, adminOfCards, passing(2, "review"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      auc: {min: 0.7}                             | auc: {min: 0.6}
      auc: {min: 0.7, max_drop: 0.01}             | auc: {min: 0.7}
      auc: {min: 0.7}, ks: {min: 0.1}             | auc: {min: 0.7}
      rmse: {max: 2}                              | rmse: {max: 3}
      drift: {max_psi: 0.1, max_score_psi: 0.1}   | drift: {max_psi: 0.1, max_score_psi: 0.2}
      new_texts: {max_increase: 0.1}              | new_texts: {max_increase: 0.2}
      null_rate: {max: 0.1}                       | null_rate: {max: 0.2}
      mismatch: {max: 0}                          | mismatch: {max: 0.01}
      shadow: {min_requests: 500}                 | shadow: {}
      shadow: {max_p99: 5ms}                      | shadow: {max_p99: 6ms}
      adverse_impact: {column: g, threshold: 0.5} | adverse_impact: {column: g, threshold: 0.5, min_ratio: 0.7}
      forbidden: [bureau, spend]                  | forbidden: [bureau]
      recorded: [{name: review, by: risk}]        | recorded: [review]
      """)
  void anOwnerTightensAGateButOnlyAnAdministratorWeakensIt(String strict, String weak) {
    Actor owner = cluster.token("ann", "cards", Role.MODEL_OWNER);
    cluster.run(owner, applying(gate(weak)));
    cluster.run(owner, applying(gate(strict)));
    cluster.refused(ErrorCode.FORBIDDEN, owner, applying(gate(weak)));
    assertThat(cluster.apply(gate(weak)).changes())
        .singleElement()
        .asString()
        .contains("version 3", "weakened");
  }

  @Test
  void aHalfBackfilledVersionIsRefused() {
    cluster.apply(Harness.LENDING.replace("total_90d:", "fresh:"));
    cluster.internal(new Command.PublishBackfill(ViewId.parse("spend@v1"), 3));
    assertThat(objectionsTo("spend@v1:fresh")).singleElement().asString().contains("backfill");
  }

  @Test
  void importedHistoryMakesALongWindowComplete() {
    assertThat(objectionsTo("spend@v1:total_90d")).singleElement().asString().contains("gap");
    cluster.load(
        "events", LoadState.Kind.IMPORT, daysAgo(365), Times.parse("2027-01-01T00:00:00Z"));
    assertThat(cluster.run(cluster.promoting(1))).isInstanceOf(Result.Moved.class);
  }

  @Test
  void aBatchViewNeedsRecentLoadsWithoutGaps() {
    cluster.load("bureau@v1", LoadState.Kind.IMPORT, daysAgo(50), daysAgo(10));
    assertThat(objectionsTo("bureau@v1:score")).singleElement().asString().contains("max_lag");
    cluster.load("bureau@v1", LoadState.Kind.LOAD, daysAgo(9), daysAgo(1));
    assertThat(cluster.refused(cluster.promoting(1)).reasons())
        .singleElement()
        .asString()
        .contains("gap");
    cluster.load("bureau@v1", LoadState.Kind.LOAD, daysAgo(10), daysAgo(9));
    assertThat(cluster.run(cluster.promoting(1))).isInstanceOf(Result.Moved.class);
  }

  @Test
  void aLaggingStreamIsRefusedDespiteAnOverrideUntilALoadClosesTheGap() {
    cluster.promoteNew(PURCHASES);
    cluster.run(passing(cluster.register(PURCHASES), "load_test"));
    Command.Promote promote = cluster.promoting(2);
    cluster.clock += 20 * Times.MINUTE;
    cluster.run(
        new Command.OverrideLag("risk", Duration.ofHours(1), Duration.ofHours(1), "outage"));
    assertThat(cluster.refused(promote).message()).contains("lags by 20m");

    cluster.load("events", LoadState.Kind.LOAD, daysAgo(1), cluster.clock);
    assertThat(cluster.run(promote)).isInstanceOf(Result.Moved.class);
  }

  @Test
  void anArtifactIsLoadedEverywhereFirst() {
    cluster.apply(gate("recorded: [load_test]"));
    String text =
        "{name: risk, team: cards, features: ['%s'], model: {kind: onnx, file: m.onnx}}"
            .formatted(PURCHASES);
    cluster.run(
        new Command.RegisterModel(
            ModelParser.parse(new SourceFile("m.yaml", text), "abc", Catalog.EMPTY)));
    cluster.run(passing(1, "load_test"));
    Function<ArtifactCheck, Command> promote =
        check ->
            new Command.Promote(
                "risk",
                1,
                Alias.CHAMPION,
                0,
                null,
                false,
                cluster.promoting(1).watermarks(),
                check,
                null);

    cluster.refused(promote.apply(null));
    cluster.refused(promote.apply(new ArtifactCheck("other", List.of())));
    assertThat(cluster.refused(promote.apply(new ArtifactCheck("abc", List.of("b")))).message())
        .contains("not loaded on b");
    cluster.run(promote.apply(new ArtifactCheck("abc", List.of())));
  }

  @Test
  void aManifestNamesKnownFeaturesOfAnyEntityTypes() {
    cluster.apply(
        "views: [{name: shop, version: 1, team: t, entity: shop_id, time: at, features: {n: long}}]");
    assertThat(cluster.refused(ErrorCode.BAD_INPUT, ADMIN, registering("spend@v2:x")).message())
        .contains("no feature spend@v2:x");
    cluster.run(registering(PURCHASES, "shop@v1:n"));
    assertThat(cluster.catalog().keyTypes(cluster.catalog().model("risk").latest().spec().refs()))
        .containsExactly("borrower_id", "shop_id");
  }

  @Test
  void anOverrideHoldsForItsTimeOnly() {
    cluster.promoteNew(PURCHASES);
    cluster.run(
        new Command.OverrideLag("risk", Duration.ofMinutes(30), Duration.ofHours(1), "outage"));
    long from = cluster.now();
    Model model = cluster.catalog().model("risk");
    assertThat(
            Stream.of(from - 1, from, from + Times.HOUR - 1, from + Times.HOUR)
                .map(time -> model.toleratedLag(model.latest(), time)))
        .containsExactly(5 * Times.SECOND, 30 * Times.MINUTE, 30 * Times.MINUTE, 5 * Times.SECOND);

    cluster.run(new Command.OverrideLag("risk", Duration.ZERO, Duration.ZERO, "over"));
    assertThat(cluster.catalog().model("risk").overrideAt(cluster.now())).isNull();
    cluster.refused(
        ErrorCode.BAD_INPUT,
        ADMIN,
        new Command.OverrideLag("risk", Duration.ofHours(1), Duration.ofDays(8), "for good"));
    cluster.refused(
        ErrorCode.BAD_INPUT,
        ADMIN,
        new Command.OverrideLag("risk", Duration.ofHours(1), Duration.ofHours(1), " "));
  }
}
