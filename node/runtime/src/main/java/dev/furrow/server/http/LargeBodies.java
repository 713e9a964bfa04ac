package dev.furrow.server.http;

import dev.furrow.core.Futures;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.store.pacing.Background;
import java.util.function.Supplier;

/** Keeps the work on a large request's body off the virtual threads. */
public final class LargeBodies {
  private static final int LARGE_BODY_BYTES = 64 << 10;

  private final Workers workers;

  public LargeBodies(Workers workers) {
    this.workers = workers;
  }

  /**
   * Does work that grows with a request's body. Nothing interrupts a virtual thread, so a few large
   * bodies would otherwise stop every other call.
   */
  public <T> T compute(Request request, Supplier<T> work) {
    if (request.body().length < LARGE_BODY_BYTES) {
      return work.get();
    }
    // Streams and other changes are never held back for the scores' sake.
    Ticket ticket = request.ticket();
    return Futures.await(
        workers
            .slow()
            .run(ticket, ticket.onlyReads() ? work : () -> Background.BULK.call(() -> true, work)));
  }

  /** Does work on a request's definitions, which may be long however short they are. */
  public <T> T plan(Request request, Supplier<T> work) {
    return Futures.await(workers.planning().run(request.ticket(), work));
  }

  /** {@link Request#json} for a body that may be large. */
  public <T> T parse(Request request, Class<T> type) {
    return compute(request, () -> request.json(type));
  }
}
