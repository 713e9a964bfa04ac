package dev.furrow.cli;

import dev.furrow.client.Body;
import dev.furrow.client.Receipt;
import dev.furrow.core.Futures;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends rows over several lanes at once. An entity keeps to one lane, and a lane has one batch
 * under way, so of two rows with one identity the later in the file wins, even across retries.
 */
final class Upload {
  static final int LANES = 8;
  private static final Receipt NOTHING = new Receipt(Times.BEGINNING, 0, 0, null, List.of());

  private final Function<RowBatch, Supplier<Body>> encoding;
  private final Function<Body, CompletableFuture<Receipt>> write;
  private final List<CompletableFuture<Receipt>> sent =
      new ArrayList<>(Collections.nCopies(LANES, CompletableFuture.completedFuture(NOTHING)));
  private boolean empty = true;

  Upload(
      Function<RowBatch, Supplier<Body>> encoding,
      Function<Body, CompletableFuture<Receipt>> write) {
    this.encoding = encoding;
    this.write = write;
  }

  /** Waits for the lane's last batch. */
  void send(RowBatch batch, int lane) {
    empty = false;
    Receipt before = Futures.await(sent.get(lane));
    sent.set(
        lane,
        CompletableFuture.supplyAsync(encoding.apply(batch))
            .thenCompose(write)
            .thenApply(before::plus));
  }

  /** Waits for all that was sent. */
  Receipt finish() {
    return empty
        ? Futures.await(write.apply(Body.jsonLines(new byte[0])))
        : sent.stream().map(Futures::await).reduce(NOTHING, Receipt::plus);
  }
}
