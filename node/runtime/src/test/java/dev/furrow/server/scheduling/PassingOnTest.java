package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.net.Crew;
import dev.furrow.net.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PassingOnTest {
  private static final long REQUEST_NANOS = 200_000;

  private final Crew crew = new Crew(2);
  @AutoClose private final EventLoops loops = new EventLoops("passing", crew);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoopPassesOnPartOfABurstAndNothingElse(boolean ofParts) throws Exception {
    EventLoop home = (EventLoop) loops.group().iterator().next();
    for (int i = 0; i < 100; i++) {
      assertThat(stayed(home, 1, ofParts)).containsOnly(true);
    }

    assertThat(stayed(home, 60, ofParts)).contains(true, false);
  }

  @Test
  void anOverloadQueuesAtHomeWhereItCanBeShed() throws Exception {
    Iterator<EventExecutor> both = loops.group().iterator();
    EventExecutor home = both.next();
    Semaphore thaw = new Semaphore(0);
    both.next().execute(thaw::acquireUninterruptibly);
    CountDownLatch atHome = new CountDownLatch(1_000 - 8);
    Supplier<CompletableFuture<Boolean>> work =
        () -> {
          atHome.countDown();
          return CompletableFuture.completedFuture(home.inEventLoop());
        };

    List<CompletableFuture<Boolean>> answers =
        home.submit(() -> Stream.generate(() -> arrive(work, true)).limit(1_000).toList()).get();
    atHome.await();
    thaw.release();

    assertThat(answers).map(CompletableFuture::join).filteredOn(stayed -> !stayed).hasSize(8);
  }

  /** For each of so many requests that arrive together, whether it ran on their loop. */
  private static List<Boolean> stayed(EventLoop home, int requests, boolean areParts)
      throws Exception {
    Supplier<CompletableFuture<Boolean>> work =
        () -> {
          LockSupport.parkNanos(REQUEST_NANOS);
          return CompletableFuture.completedFuture(home.inEventLoop());
        };
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    home.submit(
            () -> IntStream.range(0, requests).forEach(_ -> answers.add(arrive(work, areParts))))
        .get();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private static <T> CompletableFuture<T> arrive(
      Supplier<CompletableFuture<T>> work, boolean isPart) {
    LoopQueue queue = LoopQueue.ofThisLoop();
    if (isPart) {
      return CompletableFuture.completedFuture(work)
          .thenComposeAsync(Supplier::get, task -> queue.addAdmitted(Ticket.CLUSTER, task));
    }
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(
            _ -> queue.startAnywhere(Ticket.CLUSTER, work),
            task -> queue.add(Ticket.CLUSTER, task));
  }
}
