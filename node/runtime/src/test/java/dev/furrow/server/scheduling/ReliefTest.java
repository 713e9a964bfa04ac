package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.net.Crew;
import dev.furrow.net.EventLoops;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ReliefTest {
  private static final long REQUEST_NANOS = 200_000;

  private final Crew crew = new Crew(2);
  @AutoClose private final EventLoops loops = new EventLoops("relief", crew);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoopPassesOnPartOfABurstAndNothingElse(boolean ofParts) throws Exception {
    EventLoop home = (EventLoop) loops.group().iterator().next();
    awaitASpareBeside(home);
    for (int i = 0; i < 100; i++) {
      assertThat(stayed(home, 1, ofParts)).containsOnly(true);
    }

    // On a crowded machine those can have looked like work for two loops.
    awaitASpareBeside(home);
    assertThat(stayed(home, 60, ofParts)).contains(true, false);
  }

  private void awaitASpareBeside(EventLoop home) throws InterruptedException {
    while (!crew.loopOf(1).equals(home)) {
      Thread.sleep(20);
    }
  }

  @Test
  void anOverloadQueuesAtHomeWhereItCanBeShed() {
    Relief relief = usedTo(REQUEST_NANOS);

    assertThat(IntStream.range(0, 1_000).filter(_ -> relief.passesOn(1_000)).count())
        .isEqualTo(Relief.MOST_PASSED_ON);
    relief.noteReturn();
    assertThat(relief.passesOn(1_000)).isTrue();
  }

  @Test
  void aBacklogIsJudgedByItsTimeAndNotItsLength() {
    assertThat(usedTo(REQUEST_NANOS).passesOn(20)).isTrue();
    assertThat(usedTo(REQUEST_NANOS / 10).passesOn(20)).isFalse();
  }

  private static Relief usedTo(long nanos) {
    Relief relief = new Relief();
    for (int i = 0; i < 1_000; i++) {
      relief.noteKept();
      relief.noteTurn(nanos);
    }
    return relief;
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
