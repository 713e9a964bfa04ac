package dev.furrow.server.scheduling;

import java.util.concurrent.CompletableFuture;

/** Another way to a request's answer, in case this node's disk is slow. */
public interface Rival {
  /** One of the request's reads came in time. */
  void notNeeded();

  /** Starts it, unless it has started. Completes with whether it answered first. */
  CompletableFuture<Boolean> start();
}
