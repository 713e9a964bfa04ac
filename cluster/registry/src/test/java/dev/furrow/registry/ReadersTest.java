package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadersTest {
  private static final String BUREAU =
      "views: [{name: bureau, version: %d, team: risk, entity: borrower_id, time: event_time, features: {score: long}%s}]";
  private static final String SCORE = "bureau@v1:score";
  private static final String HOURLY = "spend@v1:purchases_1h";

  private final Harness cluster = Harness.lending();
  private final Actor cards = cluster.token("ann", "cards", Role.MODEL_OWNER, Role.WRITER);

  private static Command.Apply bureau(int version, String readers) {
    return Harness.applying(
        BUREAU.formatted(version, readers.isEmpty() ? "" : ", readers: " + readers));
  }

  private static Command.Apply events(String team, String readers) {
    return Harness.applying(
        Harness.LENDING.replace("team: platform", "team: " + team + "\n    readers: " + readers));
  }

  private List<String> closedTo(String team, String ref) {
    return Restrictions.on(cluster.catalog(), List.of(FeatureRef.parse(ref)))
        .against(team)
        .targets();
  }

  @Test
  void onlyItsTeamChangesThemAndSilenceOpensNothing() {
    cluster.run(bureau(1, "[fraud]"));
    cluster.refused(ErrorCode.FORBIDDEN, cards, bureau(1, "[cards]"));
    cluster.refused(ErrorCode.FORBIDDEN, cards, events("platform", "[cards]"));
    cluster.run(bureau(1, ""));
    cluster.run(bureau(2, ""));
    assertThat(closedTo("cards", SCORE)).containsExactly("bureau@v1");
    assertThat(closedTo("cards", "bureau@v2:score")).containsExactly("bureau@v2");
    assertThat(closedTo("fraud", SCORE)).isEmpty();
    assertThat(closedTo("risk", SCORE)).isEmpty();

    cluster.run(bureau(1, "'*'"));
    assertThat(closedTo("cards", SCORE)).isEmpty();
    for (String mistake : List.of("null", "fraud", "['*']", "{a: b}")) {
      assertThatThrownBy(() -> bureau(1, mistake)).hasMessageStartingWith("defs.yaml:1");
    }
  }

  @Test
  void aggregatesAndDerivedFeaturesInheritThem() {
    cluster.run(events("platform", "[]"));
    assertThat(closedTo("cards", "ratios@v1:burden")).containsExactly("events");
  }

  @Test
  void noTeamBuildsOnWhatItMayNotReadUnderAnyName() {
    int early = cluster.register(SCORE);
    cluster.run(bureau(1, "[]"));
    String view =
        "views: [{name: ratios, version: 2, team: %s, uses: {s: 'bureau@v1:score'}, features: {copy: {expr: s}}}]";
    cluster.refused(ErrorCode.FORBIDDEN, Harness.ADMIN, Harness.applying(view.formatted("cards")));
    cluster.refused(ErrorCode.FORBIDDEN, cards, Harness.applying(view.formatted("risk")));
    cluster.refused(ErrorCode.FORBIDDEN, Harness.ADMIN, Harness.registering(SCORE));
    assertThat(cluster.refused(cluster.promoting(early)).message())
        .contains("team cards may not read bureau@v1");
  }

  @Test
  void aHolderOrRollbackTargetKeepsItsRight() {
    cluster.apply(
        "views: [{name: loan, version: 1, team: cards, inputs: {n: long}, features: {term: {expr: n}}}]");
    cluster.promoteNew(HOURLY);
    cluster.refused(events("platform", "[fraud]"));
    cluster.promoteNew("loan@v1:term");
    assertThat(cluster.refused(events("platform", "[]")).message()).contains("risk version 1");

    cluster.run(events("cards", "[]"));
    assertThat(cluster.refused(events("platform", "[]")).message())
        .as("a hand-over")
        .contains("team cards must stay");
  }
}
