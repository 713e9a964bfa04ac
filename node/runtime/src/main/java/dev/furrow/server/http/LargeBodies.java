package dev.furrow.server.http;

import dev.furrow.core.Futures;
import dev.furrow.server.node.Workers;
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
    return request.body().length < LARGE_BODY_BYTES
        ? work.get()
        : Futures.await(workers.slow().run(request.ticket(), work));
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
