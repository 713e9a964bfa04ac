package dev.furrow.timeline;

import static org.awaitility.Awaitility.await;

import dev.furrow.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecondRestartTest {
  @Test
  @KnownBug(failsWith = "alias 'a leader'")
  void twoIntactMembersOfThreeCarryOnAfterOneOfThemRestarts(@TempDir Path root) throws IOException {
    try (var cluster = new TestCluster(root, 3).startAll()) {
      cluster.awaitVoters("n1", "n2", "n3");
      cluster.awaitOpenGates();
      cluster.stop("n3");
      cluster.node("n1").noteInTheEnd("without n3");

      cluster.stop("n2");
      cluster.start("n2");

      await("a leader").atMost(TestCluster.PATIENCE).until(cluster.node("n2")::isCurrent);
    }
  }
}
