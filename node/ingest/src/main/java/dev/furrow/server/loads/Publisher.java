package dev.furrow.server.loads;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Command.PublishLoad;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.http.Unconfirmed;
import dev.furrow.server.ingest.Propagation;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.timeline.Timeline;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Seals a load, compares it on every shard, and makes it visible with one registry entry. */
final class Publisher {
  /** Comparisons to try while other loads keep changing the range. */
  private static final int ATTEMPTS = 8;

  record Options(
      boolean dryRun,
      @Nullable Double maxRemoved,
      boolean hidePatches,
      boolean keepLastDuplicate,
      boolean allowEmpty,
      @Nullable Long rows,
      boolean rowsMayRepeat) {
    Options {
      if (maxRemoved != null && !(maxRemoved >= 0 && maxRemoved <= 1)) {
        throw FurrowException.badInput("max_removed is a share from 0 to 1");
      }
    }

    Command command(long id, long comparedAt, LoadReport report) {
      double limit = Objects.requireNonNullElse(maxRemoved, PublishLoad.DEFAULT_MAX_REMOVED);
      return new Command.Answering(new PublishLoad(id, comparedAt, report, limit, hidePatches));
    }
  }

  /**
   * A load's outcome.
   *
   * @param acceptedAt null in a dry run
   */
  record Reply(
      long id,
      @Micros long acceptedAt,
      @Nullable Boolean dryRun,
      @JsonUnwrapped LoadReport report,
      @Nullable String warning) {}

  private final Unconfirmed<Command> unconfirmed = new Unconfirmed<>();
  private final Timeline timeline;
  private final Submissions changes;
  private final Propagation propagation;
  private final Reconciler reconciler;
  private final Reports reports;
  private final LongConsumer prepareCopies;

  Publisher(
      Timeline timeline,
      ShardCalls calls,
      Submissions changes,
      Workers workers,
      Propagation propagation,
      Reports reports,
      LongConsumer prepareCopies) {
    this.reports = reports;
    this.prepareCopies = prepareCopies;
    this.timeline = timeline;
    this.changes = changes;
    this.propagation = propagation;
    reconciler = new Reconciler(timeline, calls, workers);
  }

  /**
   * @param owned gives the load, or throws if the caller may not publish it now
   */
  Reply publish(Request request, Supplier<Load> owned) {
    Options options = request.json(Options.class);
    long id = request.intParameter("id");
    if (options.dryRun()) {
      recordCount(request, owned.get(), options);
      return preview(id);
    }
    long publishedAt = publishOrRecall(request, id, owned, options).acceptedAt();
    propagation.awaitAll(publishedAt);
    // An earlier call may have published it, so the report is the one that the registry recorded.
    Load load = timeline.catalog().load(id);
    return new Reply(id, publishedAt, null, reports.of(load), warningFor(load));
  }

  private Result.LoadChanged publishOrRecall(
      Request request, long id, Supplier<Load> owned, Options options) {
    try {
      return sealAndPublish(request, owned.get(), options);
    } catch (FurrowException refusal) {
      Command publish = options.command(id, 0, LoadReport.EMPTY);
      return changes.recall(request, publish, Result.LoadChanged.class, refusal);
    }
  }

  private Result.LoadChanged sealAndPublish(Request request, Load load, Options options) {
    recordCount(request, load, options);
    Completeness.requireLoaderFinished(timeline.currentCatalog().load(load.id()));
    changes.submit(request, new Command.SealLoad(load.id()), Result.LoadChanged.class);
    for (int attempt = 1; ; attempt++) {
      boolean isFirst = attempt == 1;
      try {
        return unconfirmed.settle(
            request,
            () -> compare(load, options, isFirst),
            publish -> changes.submit(request, publish, Result.LoadChanged.class));
      } catch (FurrowException e) {
        if (attempt == ATTEMPTS || !e.reasons().equals(List.of(PublishLoad.COMPARE_AGAIN))) {
          throw e;
        }
        Futures.await(timeline.barrier());
      }
    }
  }

  private Command compare(Load load, Options options, boolean isFirst) {
    if (isFirst) {
      prepareCopies.accept(load.id());
    }
    long comparedAt = timeline.time();
    return options.command(load.id(), comparedAt, report(load, comparedAt, options));
  }

  /** Compares the load, unless another call has published it. */
  private LoadReport report(Load load, long time, Options options) {
    if (timeline.catalog().load(load.id()).pending()) {
      Reconciler.Findings found = reconciler.compare(load, time);
      Load compared = timeline.catalog().load(load.id());
      if (compared.pending()) {
        return reports.setExamplesAside(load.id(), time, checked(compared, found, options));
      }
    }
    Load ended = timeline.catalog().load(load.id());
    if (ended.status() != Load.Status.PUBLISHED) {
      throw FurrowException.refused("load " + load.id() + " was abandoned or reverted");
    }
    Completeness.requirePublishedWith(ended, options.rows());
    return LoadReport.EMPTY; // The registry keeps the first.
  }

  private LoadReport checked(Load load, Reconciler.Findings found, Options options) {
    Completeness.requireCount(load, found);
    if (!options.allowEmpty()) {
      Completeness.requireRows(load, found);
    }
    LeftOutFields.requireNoneErased(timeline.catalog(), load, found.erased());
    long conflicts = found.report().conflictingDuplicates();
    if (conflicts > 0 && !options.keepLastDuplicate()) {
      // Unless the writer kept its chunks in order, which row came last was left to chance.
      throw FurrowException.refused(
          "load %d was not published: %d of its rows differ from another with the same entity, time and id (remove the duplicates, or run `furrow loads publish %d --keep-last-duplicate`)"
              .formatted(load.id(), conflicts, load.id()));
    }
    return found.report();
  }

  private void recordCount(Request request, Load load, Options options) {
    if (options.rows() == null) {
      return;
    }
    if (options.rows() < 0) {
      throw FurrowException.badInput("rows can't be negative");
    }
    var count = new Load.Count(options.rows(), options.rowsMayRepeat());
    changes.submit(request, new Command.CountLoad(load.id(), count), Result.LoadChanged.class);
  }

  /** Leaves the load open for more rows. */
  private Reply preview(long id) {
    long time = Futures.await(timeline.barrier());
    Load load = timeline.catalog().load(id);
    if (!load.pending()) {
      throw FurrowException.refused("load " + id + " is published or abandoned already");
    }
    Reconciler.Findings found = reconciler.compare(load, time);
    Completeness.requireCount(load, found);
    return new Reply(id, Times.NEVER, true, found.report(), warningFor(load));
  }

  private @Nullable String warningFor(Load load) {
    Table table = timeline.catalog().table(load.tableId());
    return table.isMirror()
        ? "%s serves only its database's rows, so a batch is just compared with them, and an import counts only in training rows from before it followed the database. To mend it, have the connector take a snapshot"
            .formatted(table.name())
        : null;
  }
}
