package dev.furrow.client;

import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A batch of rows that any number of writers stage, and that becomes visible all at once. */
public final class Load {
  /** Publishing first compares the load with every row that it replaces. */
  private static final Duration PUBLISH_TIMEOUT = Duration.ofHours(2);

  /**
   * How to publish.
   *
   * @param dryRun only compare
   * @param maxRemoved the greatest share of the range's rows that the load may remove
   * @param hidePatches whether the load may hide earlier patches
   * @param keepLastDuplicate whether different rows may share an identity; the last staged wins
   * @param allowEmpty whether a load of no rows may declare its range to be empty
   * @param rows how many rows all writers sent; a load that has another number is refused
   * @param rowsMayRepeat whether {@code rows} may count one identity several times
   */
  public record Options(
      boolean dryRun,
      @Nullable Double maxRemoved,
      boolean hidePatches,
      boolean keepLastDuplicate,
      boolean allowEmpty,
      @Nullable Long rows,
      boolean rowsMayRepeat) {
    public static final Options DEFAULTS = new Options(false, null, false);

    public Options(boolean dryRun, @Nullable Double maxRemoved, boolean hidePatches) {
      this(dryRun, maxRemoved, hidePatches, false);
    }

    public Options(
        boolean dryRun,
        @Nullable Double maxRemoved,
        boolean hidePatches,
        boolean keepLastDuplicate) {
      this(dryRun, maxRemoved, hidePatches, keepLastDuplicate, false, null, false);
    }

    public Options withAllowEmpty(boolean allow) {
      return new Options(
          dryRun, maxRemoved, hidePatches, keepLastDuplicate, allow, rows, rowsMayRepeat);
    }

    /** States how many different rows the load must have. */
    public Options withRows(long count) {
      return new Options(
          dryRun, maxRemoved, hidePatches, keepLastDuplicate, allowEmpty, count, false);
    }

    /**
     * States how many rows were read from an input that may have some of them twice. Each repeat
     * leaves room for a stray row, so use {@link #withRows} if a retry may stage other rows.
     */
    public Options withRowsRead(long count) {
      return new Options(
          dryRun, maxRemoved, hidePatches, keepLastDuplicate, allowEmpty, count, true);
    }
  }

  /** How the load differs from what was there. */
  public record Report(
      long id, @Micros long acceptedAt, long added, long changed, long removed, long unchanged) {}

  private final FurrowClient client;
  private final long id;

  /** How many rows this object has staged. Empty once that may not be all that the load needs. */
  private CompletableFuture<OptionalLong> staged;

  private Load(FurrowClient client, long id, OptionalLong staged) {
    this.client = client;
    this.id = id;
    this.staged = CompletableFuture.completedFuture(staged);
  }

  static Load begun(FurrowClient client, long id) {
    return new Load(client, id, OptionalLong.of(0));
  }

  static Load joined(FurrowClient client, long id) {
    return new Load(client, id, OptionalLong.empty());
  }

  /** Lets other processes join through {@link FurrowClient#load}. */
  public long id() {
    return id;
  }

  /** Stages up to 16 MiB of rows. Staging a row twice is harmless. */
  public CompletableFuture<Receipt> stageAsync(Body rows) {
    CompletableFuture<Receipt> receipt =
        client.call(Request.post(path("rows"), rows), Receipt.class);
    count(receipt);
    return receipt;
  }

  public Receipt stage(Body rows) {
    return FurrowClient.awaitWrite(stageAsync(rows));
  }

  public Report publish() {
    return publish(Options.DEFAULTS);
  }

  /**
   * A load needs a count of its rows. If the options have none, the object that began the load
   * states how many it staged, unless any of its calls to stage failed.
   */
  public Report publish(Options options) {
    Request request = Request.post(path("publish"), Body.call(counted(options)));
    return client.send(request.withTimeout(PUBLISH_TIMEOUT)).orThrow().as(Report.class);
  }

  /** Gives up an unpublished load, whose rows never become visible. */
  public void abandon() {
    client.post(path("abandon"), Map.of());
  }

  /**
   * Hides a published load from now on. Reads of earlier instants still see it. Returns a warning
   * for each table on which it has stopped the scores of a version in use.
   */
  public List<String> revert() {
    return client
        .post(path("revert"), Map.of())
        .path("warnings")
        .valueStream()
        .map(warning -> warning.asString())
        .toList();
  }

  private synchronized void count(CompletableFuture<Receipt> chunk) {
    staged =
        staged
            .thenCombine(
                chunk,
                (sum, receipt) ->
                    sum.isEmpty() ? sum : OptionalLong.of(sum.getAsLong() + receipt.rows()))
            .exceptionally(failure -> OptionalLong.empty());
  }

  private Options counted(Options options) {
    CompletableFuture<OptionalLong> own;
    synchronized (this) {
      if (options.rows() != null) {
        // The cluster keeps the caller's count, which this object's must never replace.
        staged = CompletableFuture.completedFuture(OptionalLong.empty());
      }
      own = staged;
    }
    OptionalLong rows = options.dryRun() ? OptionalLong.empty() : Futures.await(own);
    return rows.isEmpty() ? options : options.withRowsRead(rows.getAsLong());
  }

  private String path(String action) {
    return "/v1/loads/" + id + "/" + action;
  }
}
