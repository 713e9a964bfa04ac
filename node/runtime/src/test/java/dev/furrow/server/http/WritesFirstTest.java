package dev.furrow.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Futures;
import dev.furrow.server.scheduling.Ticket;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritesFirstTest {
  @ParameterizedTest
  @CsvSource({"true, 900, 256", "true, 100, 0", "false, 900, 0"})
  void readsWaitOnlyAtAStarvedNodeThatHearsLateAndAllAreAnswered(
      boolean isStarved, long proofAgeMillis, long expected) {
    WritesFirst writesFirst =
        new WritesFirst(Duration.ofMillis(proofAgeMillis)::toNanos, () -> isStarved);
    Ticket ticket = Ticket.CLUSTER.forAttempt();
    List<CompletableFuture<Ticket>> reads = new ArrayList<>();
    EventExecutor loop = new DefaultEventExecutor();
    try {
      long held =
          Futures.await(
              loop.submit(
                  () -> {
                    for (int i = 0; i < 300; i++) {
                      reads.add(writesFirst.start(ticket, () -> completedFuture(Ticket.current())));
                    }
                    return reads.stream().filter(read -> !read.isDone()).count();
                  }));

      assertThat(held).isEqualTo(expected);
      assertThat(Futures.awaitAll(reads).stream().filter(ticket::equals).count()).isEqualTo(held);
    } finally {
      var _ = loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
