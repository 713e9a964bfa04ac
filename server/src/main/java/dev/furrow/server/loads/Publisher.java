package dev.furrow.server.loads;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Command.PublishLoad;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Request;
import dev.furrow.server.ingest.Visibility;
import dev.furrow.server.jobs.Foresight;
import dev.furrow.server.node.NodeContext;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Seals a load, compares it on every shard, and makes it visible with one registry entry. */
final class Publisher {
  /** Comparisons to try while other loads keep changing the range. */
  private static final int ATTEMPTS = 8;

  private record Options(
      boolean dryRun,
      @Nullable Double maxRemoved,
      boolean hidePatches,
      boolean keepLastDuplicate,
      boolean allowEmpty,
      @Nullable Long rows,
      boolean rowsMayRepeat) {}

  /**
   * A load's outcome.
   *
   * @param acceptedAt null in a dry run
   * @param conflictingDuplicates staged rows that lost to a different row of the same identity
   */
  record Reply(
      long id,
      @Micros long acceptedAt,
      @Nullable Boolean dryRun,
      @JsonUnwrapped LoadReport report,
      @Nullable Long conflictingDuplicates) {}

  private final NodeContext node;
  private final Visibility visibility;
  private final Reconciler reconciler;
  private final Foresight foresight;

  Publisher(NodeContext node, Visibility visibility, Foresight foresight) {
    this.foresight = foresight;
    this.node = node;
    this.visibility = visibility;
    reconciler = new Reconciler(node);
  }

  Reply publish(Request request, Load load) {
    Options options = request.json(Options.class);
    double maxRemoved =
        Objects.requireNonNullElse(options.maxRemoved(), PublishLoad.DEFAULT_MAX_REMOVED);
    if (!(maxRemoved >= 0 && maxRemoved <= 1)) {
      throw FurrowException.badInput("max_removed is a share from 0 to 1");
    }
    recordCount(request, load, options);
    if (options.dryRun()) {
      return preview(load.id());
    }
    Completeness.requireLoaderFinished(node.currentCatalog().load(load.id()));
    node.submit(request, new Command.SealLoad(load.id()), Result.LoadChanged.class);
    foresight.prepareFor(load.id());
    Long conflicts = null;
    for (int attempt = 1; node.catalog().load(load.id()).pending(); attempt++) {
      long comparedAt = node.timeline().time();
      Reconciler.Findings found = reconciler.compare(load, comparedAt);
      Load compared = node.catalog().load(load.id());
      if (!compared.pending()) {
        break;
      }
      Completeness.requireCount(compared, found);
      if (!options.allowEmpty()) {
        Completeness.requireRows(compared, found);
      }
      conflicts = found.conflicts();
      if (conflicts != null && !options.keepLastDuplicate()) {
        // Unless the writer kept its chunks in order, which row came last was left to chance.
        throw FurrowException.refused(
            "load %d was not published: %d of its rows differ from another with the same entity, time and id (remove the duplicates, or run `furrow loads publish %d --keep-last-duplicate`)"
                .formatted(load.id(), conflicts, load.id()));
      }
      try {
        node.submit(
            request,
            new PublishLoad(
                load.id(), comparedAt, found.report(), maxRemoved, options.hidePatches()),
            Result.LoadChanged.class);
      } catch (FurrowException e) {
        if (attempt == ATTEMPTS || !e.reasons().equals(List.of(PublishLoad.COMPARE_AGAIN))) {
          throw e;
        }
        Futures.await(node.timeline().barrier());
      }
    }
    // An earlier call may have published it, so the reply comes from what the registry recorded.
    Load done = node.catalog().load(load.id());
    if (done.status() != Load.Status.PUBLISHED || done.report() == null) {
      throw FurrowException.refused("load " + load.id() + " was abandoned or reverted");
    }
    visibility.awaitAll(done.state().publishedAt());
    return new Reply(load.id(), done.state().publishedAt(), null, done.report(), conflicts);
  }

  private void recordCount(Request request, Load load, Options options) {
    if (options.rows() == null) {
      return;
    }
    if (options.rows() < 0) {
      throw FurrowException.badInput("rows can't be negative");
    }
    var count = new Load.Count(options.rows(), options.rowsMayRepeat());
    node.submit(request, new Command.CountLoad(load.id(), count), Result.LoadChanged.class);
  }

  /** Leaves the load open for more rows. */
  private Reply preview(long id) {
    long time = Futures.await(node.timeline().barrier());
    Load load = node.catalog().load(id);
    if (!load.pending()) {
      throw FurrowException.refused("load " + id + " is published or abandoned already");
    }
    Reconciler.Findings found = reconciler.compare(load, time);
    Completeness.requireCount(load, found);
    return new Reply(id, Times.NEVER, true, found.report(), found.conflicts());
  }
}
