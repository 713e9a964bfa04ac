package dev.furrow.cli;

import dev.furrow.client.FurrowClient;
import dev.furrow.client.Receipt;
import dev.furrow.core.FurrowException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps a command from ending, by a failure or by Ctrl-C, while its rows may still take effect. */
final class WritesUnderWay {
  private final List<CompletableFuture<?>> writes = new ArrayList<>();
  private boolean isEnding;

  private WritesUnderWay() {}

  static WritesUnderWay of(FurrowClient client) {
    WritesUnderWay underWay = new WritesUnderWay();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> underWay.end(client)));
    return underWay;
  }

  synchronized CompletableFuture<Receipt> start(Supplier<CompletableFuture<Receipt>> write) {
    if (isEnding) {
      throw FurrowException.unavailable("interrupted");
    }
    CompletableFuture<Receipt> started = write.get();
    writes.removeIf(CompletableFuture::isDone);
    writes.add(started.handle((_, _) -> true));
    return started;
  }

  /** A closed client tries nothing again, and ends each write once its deadline has passed. */
  private synchronized void end(FurrowClient client) {
    isEnding = true;
    if (!writes.stream().allMatch(CompletableFuture::isDone)) {
      client.close();
      writes.forEach(CompletableFuture::join);
    }
  }
}
