package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lane keeps its greatest heartbeat, so a new producer must not get a dropped one's. */
class FormerProducersTest {
  private final Harness cluster = new Harness();

  @Test
  void aNewProducerGetsALaneOfItsOwn() {
    assertNoLaneIsInherited(Edition.THIRD);
  }

  @Test
  @KnownBug(failsWith = "the new producer's lane")
  void alsoIfAnEarlierEditionDroppedTheOther() {
    assertNoLaneIsInherited(Edition.SECOND);
  }

  private void assertNoLaneIsInherited(Edition dropping) {
    int dropped = laneOfLast(dropping, "cards", "bank");
    laneOfLast(dropping, "cards");

    assertThat(laneOfLast(Edition.THIRD, "cards", "atm"))
        .as("the new producer's lane")
        .isNotEqualTo(dropped);
  }

  private int laneOfLast(Edition edition, String... producers) {
    String yaml =
        "sources: [{name: events, team: cards, entity: borrower, id: id, time: at, fields: {amount: long}, watermark: {producers: %s}}]"
            .formatted(List.of(producers));
    Command apply = Harness.applying(yaml);
    cluster
        .registry
        .apply(new Proposal(cluster.clock, ADMIN, null, apply, edition))
        .result(Result.Applied.class);
    return cluster.registry.catalog().table("events").stream()
        .mark(producers.length - 1, cluster.clock)
        .lane();
  }
}
