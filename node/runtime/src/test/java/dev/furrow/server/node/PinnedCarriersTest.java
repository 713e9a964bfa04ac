package dev.furrow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.server.scheduling.SharedPools;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PinnedCarriersTest {
  private static final CountDownLatch PINNED = new CountDownLatch(2);
  private static final Semaphore WANTED = new Semaphore(0);

  private static final class One {
    static final boolean LOADED = waitPinned();
  }

  private static final class Two {
    static final boolean LOADED = waitPinned();
  }

  private static final class Three {
    static final boolean LOADED = waitPinned();
  }

  private static boolean waitPinned() {
    PINNED.countDown();
    WANTED.acquireUninterruptibly();
    return true;
  }

  @Test
  void aNodeGoesOnThoughEveryCarrierWaitsInAClassThatIsLoading() throws Exception {
    Process jvm =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                PinnedCarriersTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(output).isZero();
  }

  static void main() throws InterruptedException {
    SharedPools.fill();
    Semaphore loaded = new Semaphore(0);
    Thread.startVirtualThread(() -> loaded.release(One.LOADED ? 1 : 0));
    Thread.startVirtualThread(() -> loaded.release(Two.LOADED ? 1 : 0));
    PINNED.await();
    // This one takes the first spare.
    Thread.startVirtualThread(() -> loaded.release(Three.LOADED ? 1 : 0));
    Thread.startVirtualThread(() -> WANTED.release(3));

    assertThat(loaded.tryAcquire(3, 1, TimeUnit.MINUTES)).as("the classes have loaded").isTrue();
  }
}
