package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A source from before the upgrade may have the name of the decision log. */
class OldNameOfDecisionsTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.atLevel5(1);

  @Test
  void anExportMustSayWhichItMeans() {
    Owner owner = Owner.of(CLUSTER);
    Cli cli = CLUSTER.cli();
    try (FurrowClient client = owner.client()) {
      owner.apply(
          "sources: [{name: decisions, team: cards, entity: borrower, id: id, time: dated, watermark: caught_up}]");
      Map<String, ?> row = Map.of("borrower", 1, "id", 1, "dated", "2026-03-01T09:00:00Z");
      client.write("decisions", Body.json(List.of(row)));
      client.post("/v1/upgrade/finish", Map.of());
    }

    assertThat(cli.refusal("export", "decisions", "--out", "either"))
        .contains("log:decisions", "source:decisions");
    assertThat(cli.json("export", "source:decisions", "--out", "own").get("rows").asInt()).isOne();
    assertThat(cli.json("export", "log:decisions", "--out", "log").get("rows").asInt()).isZero();
  }
}
