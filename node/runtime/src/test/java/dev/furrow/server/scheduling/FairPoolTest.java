package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.Futures;
import dev.furrow.store.ArchiveWaits;
import dev.furrow.store.pacing.Background;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairPoolTest {
  private final Accounts accounts = new Accounts(new SimpleMeterRegistry());
  private final CompletableFuture<Void> gate = new CompletableFuture<>();

  @Test
  void onlyWhatATeamHasBeyondItsShareGoesToTheOtherThreads() {
    FairPool rest = FairPool.prompt(8, 100, Thread.ofPlatform().name("rest").factory());
    try (FairPool pool = FairPool.prompt(8, 2, Thread.ofPlatform().name("first").factory(), rest)) {
      var busy = start(pool, Ticket.forChange(accounts.ofTeam("busy")), 4);
      var light = start(pool, Ticket.forChange(accounts.ofTeam("light")), 2);
      var own = start(pool, Ticket.CLUSTER, 4);
      gate.complete(null);

      assertThat(Futures.awaitAll(busy)).containsExactly("first", "first", "rest", "rest");
      assertThat(Futures.awaitAll(light)).containsOnly("first");
      assertThat(Futures.awaitAll(own)).containsOnly("first");
    }
  }

  @Test
  void aTeamWhoseTasksNeverEndLeavesTheSpareThreadsToOthers() {
    try (FairPool pool = FairPool.patient(2, 1, 100, Thread.ofPlatform().factory())) {
      var stuck = start(pool, Ticket.forChange(accounts.ofTeam("busy")), 8);

      assertThat(pool.run(Ticket.forChange(accounts.ofTeam("light")), () -> 1))
          .succeedsWithin(Duration.ofMinutes(1));
      assertThat(stuck).noneMatch(CompletableFuture::isDone);
      gate.complete(null);
    }
  }

  @Test
  void tasksThatWaitForTheArchiveHoldUpNoOtherAndAreBounded() {
    try (FairPool pool = FairPool.prompt(2, 1_000, Thread.ofPlatform().factory())) {
      Ticket ticket = Ticket.forChange(accounts.ofTeam("replaying"));
      var waiting =
          IntStream.range(0, 100)
              .mapToObj(_ -> pool.run(ticket, () -> ArchiveWaits.run(gate::join)))
              .toList();
      assertThat(pool.run(ticket, () -> 1)).succeedsWithin(Duration.ofMinutes(1));
      await().until(() -> waiting.stream().filter(CompletableFuture::isDone).count() == 100 - 64);
      gate.complete(null);
      await().until(() -> waiting.stream().allMatch(CompletableFuture::isDone));
      assertThat(waiting).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(100 - 64);
    }
  }

  @Test
  void slicedWorkGivesWayOnOneThreadAndEndsWithItsTicket() {
    try (FairPool pool = FairPool.patient(1, 100, Thread.ofPlatform().factory())) {
      Ticket ticket = Ticket.forChange(accounts.ofTeam("busy"));
      var endless =
          pool.runInSlices(ticket, Integer.MAX_VALUE, _ -> LockSupport.parkNanos(1_000_000));

      assertThat(pool.run(ticket, () -> 1)).succeedsWithin(Duration.ofMinutes(1));
      ticket.cancel();
      assertThat(endless)
          .failsWithin(Duration.ofMinutes(1))
          .withThrowableThat()
          .withMessageContaining("given up");
    }
  }

  @Test
  void bulkThreadsPayForTheirTasksButNotForThoseThatADoorLetIn() {
    Ticket admitted = Ticket.forChange(accounts.ofTeam("scoring"));
    admitted.noteTurnOnALoop();
    try (FairPool pool = FairPool.patient(1, 100, Background.BULK.threads("test"))) {
      assertThat(chargedFor(pool, Ticket.forChange(accounts.ofTeam("training")))).isPositive();
      assertThat(chargedFor(pool, admitted)).isZero();
    }
  }

  private static long chargedFor(FairPool pool, Ticket ticket) {
    var _ = pool.run(ticket, Background.BULK.cpu()::takeUsed).join();
    pool.execute(ticket, () -> LockSupport.parkNanos(2_000_000));
    return pool.run(ticket, Background.BULK.cpu()::takeUsed).join();
  }

  /** As when the thread that has the queue yields, and gets no core. */
  @Test
  void handingInATaskDoesNotWaitForWhoeverHasTheQueue() {
    FairQueue queue = new FairQueue(1, null);
    try (FairPool pool = new FairPool(1, queue, 100, Thread.ofPlatform().factory(), null)) {
      Runnable task = () -> gate.complete(null);
      synchronized (queue) {
        assertThat(CompletableFuture.runAsync(() -> pool.execute(task)))
            .succeedsWithin(Duration.ofSeconds(30));
      }
      assertThat(gate).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  @Test
  void aFullLineRefusesOnlyItsTeamAndOnlyUntilItMoves() {
    try (FairPool pool = FairPool.patient(1, 2, Thread.ofPlatform().factory())) {
      Ticket busy = Ticket.forChange(accounts.ofTeam("busy"));
      CompletableFuture<Void> begun = new CompletableFuture<>();
      pool.execute(
          busy,
          () -> {
            begun.complete(null);
            gate.join();
          });
      begun.join();
      var waiting = start(pool, busy, 2);

      assertThatThrownBy(() -> pool.execute(busy, () -> {})).hasMessageContaining("team busy");
      var light = start(pool, Ticket.forChange(accounts.ofTeam("light")), 2);
      gate.complete(null);
      Futures.awaitAll(waiting);
      Futures.awaitAll(light);
      assertThat(Futures.awaitAll(start(pool, busy, 2))).hasSize(2);
    }
  }

  private List<CompletableFuture<String>> start(FairPool pool, Ticket ticket, int count) {
    return Stream.generate(() -> pool.run(ticket, this::threadName)).limit(count).toList();
  }

  private String threadName() {
    gate.join();
    return Thread.currentThread().getName();
  }
}
