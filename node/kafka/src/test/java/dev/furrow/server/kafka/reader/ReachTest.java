package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NodeAddress;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

@SuppressWarnings("FutureReturnValueIgnored") // The stubs return them.
class ReachTest {
  @Test
  void aVerdictOnTheLinkFailsATrialThatHasSentEvenIfThatHasEnded() {
    Catalog catalog = SweeperTest.withAMirrorInOneShard();
    AtomicInteger reports = new AtomicInteger();
    Timeline timeline =
        SweeperTest.stub(
            Timeline.class,
            Map.of(
                "catalog",
                () -> catalog,
                "submit",
                () -> CompletableFuture.completedFuture(reports.incrementAndGet())));
    ClusterIdentity identity = ClusterIdentity.generate(List.of(), 1, 1, "", false);
    LocalNode self = LocalNode.of(identity, "a", new NodeAddress("127.0.0.1", 1), "127.0.0.1", "");
    Reach reach = new Reach(self, timeline, catalog.table("s").id());

    reach.noteLinkFoundSlow();
    assertThat(reports).as("before any trial").hasValue(0);

    reach.noteTrialSends();
    reach.noteLinkFoundSlow();
    reach.noteLinkFoundSlow();
    assertThat(reports).hasValue(1);
  }
}
