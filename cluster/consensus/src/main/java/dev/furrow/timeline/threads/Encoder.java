package dev.furrow.timeline.threads;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Encodes a whole catalog on a thread of its own, since that can take seconds. */
public final class Encoder {
  private Encoder() {}

  public static <T> CompletableFuture<T> start(Supplier<T> encoding) {
    return CompletableFuture.supplyAsync(
        encoding, Thread.ofPlatform().name("registry-encoder").daemon()::start);
  }
}
