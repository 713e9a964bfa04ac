package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Request;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.rows.RowBatch;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Asks for a large answer piece by piece, a few at a time, and gives the pieces in order. */
final class Pieces {
  private static final int IN_FLIGHT = 6;
  static final Duration PATIENCE = Duration.ofMinutes(10);

  private final BlockingQueue<CompletableFuture<byte @Nullable []>> asked =
      new ArrayBlockingQueue<>(IN_FLIGHT);
  private final FurrowClient client;
  private final String path;
  private final Function<byte[], ObjectNode> bodyOf;
  private boolean hasAsked;

  /**
   * @param bodyOf makes a request of an encoded batch of rows
   */
  Pieces(FurrowClient client, String path, Function<byte[], ObjectNode> bodyOf) {
    this.client = client;
    this.path = path;
    this.bodyOf = bodyOf;
  }

  /** Runs the source of the encoded batches on another thread. There is always at least one. */
  void askFor(Consumer<Consumer<byte[]>> source) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                source.accept(this::ask);
                if (!hasAsked) {
                  ask(RowBatch.EMPTY.encode());
                }
                queue(CompletableFuture.completedFuture(null));
              } catch (RuntimeException | Error e) {
                queue(CompletableFuture.failedFuture(e));
              }
            });
  }

  /** Waits for the next answer; null after the last. */
  byte @Nullable [] next() {
    try {
      return Futures.await(asked.take());
    } catch (InterruptedException e) {
      throw FurrowException.of(e);
    }
  }

  private void ask(byte[] rows) {
    hasAsked = true;
    queue(
        client
            .sendAsync(Request.post(path, Body.json(bodyOf.apply(rows))).withTimeout(PATIENCE))
            .thenApply(response -> response.orThrow().body()));
  }

  private void queue(CompletableFuture<byte @Nullable []> answer) {
    try {
      asked.put(answer);
    } catch (InterruptedException e) {
      throw FurrowException.of(e);
    }
  }
}
