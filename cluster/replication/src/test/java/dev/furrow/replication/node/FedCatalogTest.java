package dev.furrow.replication.node;

import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.registry.Command;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FedCatalogTest {
  @Test
  void aDiskThatWasSlowDoesNotPutOffTheNextCatalog(@TempDir Path nodes, @TempDir Path data)
      throws Exception {
    Path pipe = data.resolve("fed-catalog.next");
    new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
    try (HostCluster cluster = new HostCluster(nodes);
        FedCatalog fed = new FedCatalog(data)) {
      cluster.found(1, 2, "a", "b");
      fed.onUpdate(newest(cluster), /* reign= */ 1);
      Thread.sleep(Duration.ofSeconds(1)); // The write hangs until the pipe is opened.
      new RandomAccessFile(Files.move(pipe, data.resolve("pipe")).toFile(), "rw").close();
      Thread.sleep(200);

      cluster.commit(new Command.Note("later", "", "", null));
      TimelineUpdate later = newest(cluster);
      fed.onUpdate(later, /* reign= */ 1);

      await()
          .atMost(Duration.ofSeconds(20))
          .until(
              () ->
                  new FedCatalog(data).find() instanceof FedCatalog.Version kept
                      && kept.time() == later.time());
    }
  }

  private static TimelineUpdate newest(HostCluster cluster) {
    return new TimelineUpdate(cluster.time(), cluster.catalog(), List.of(), Map.of());
  }
}
