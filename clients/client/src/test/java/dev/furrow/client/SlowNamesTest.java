package dev.furrow.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FurrowException;
import dev.furrow.testing.SmallHeap;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowNamesTest {
  @Test
  void aCallTimesOutWhileItsNodesNameIsStillBeingLookedUp(@TempDir Path folder) throws Exception {
    SmallHeap.assertRuns(SlowNamesTest.class, 128, folder);
  }

  /** A pipe in place of the hosts file stands for a name server that never answers. */
  public static void main(String[] arguments) throws Exception {
    Path hosts = Path.of(arguments[0], "hosts");
    assertThat(new ProcessBuilder("mkfifo", hosts.toString()).start().waitFor()).isZero();
    System.setProperty("jdk.net.hosts.file", hosts.toString());
    ClientConfig config =
        ClientConfig.of("http://localhost:1", "secret").withTimeout(Duration.ofMillis(200));
    FurrowClient client = new FurrowClient(config);

    Throwable failure =
        client
            .sendAsync(Request.get("/v1/status"))
            .handle((answer, cause) -> cause)
            .get(30, SECONDS);

    assertThat(FurrowException.of(failure).code().retryable()).isTrue();
    client.close();
  }
}
