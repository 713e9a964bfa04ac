package dev.furrow.server.kafka.reader;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.tables.UnnamedFields;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.Futures;
import dev.furrow.core.KeyField;
import dev.furrow.core.LoadState;
import dev.furrow.core.rows.NulledOnArrival;
import dev.furrow.core.rows.Row;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.server.ingest.NamedFields;
import dev.furrow.server.kafka.client.Assignment;
import dev.furrow.server.kafka.rejects.Quarantine;
import dev.furrow.server.kafka.rejects.Reject;
import dev.furrow.server.kafka.rejects.RejectGap;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The destination of a partition's owner: the shards, the quarantine and the table's gaps. */
final class Storing implements Destination {
  /** Ends a session whose assignment is no longer ranged. */
  static final class StrayException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Where the table's rows may name erased entities. It is asked for each row. */
  private record KeysOf(Catalog catalog, List<KeyField> fields, ErasedRows erased) {
    @SuppressWarnings("ReferenceEquality") // A catalog is replaced when it changes.
    boolean isFor(Catalog other) {
      return catalog == other;
    }
  }

  private final Timeline timeline;
  private final Table table;
  private final TopicFacts watch;
  private final FeedOpener opener;
  private final Quarantine quarantine;
  private final LossRecorder losses;
  private final RejectGap rejectGap;

  private final Counter rowsRead;
  private boolean notedOtherKey;
  private KeysOf keys = new KeysOf(Catalog.EMPTY, List.of(), ErasedRows.NONE);

  /** The key before which a record with another has been reported. */
  private @Nullable FeedKey precededKey;

  Storing(
      Timeline timeline,
      MeterRegistry metrics,
      Assignment assignment,
      TopicFacts watch,
      FeedOpener opener,
      Quarantine quarantine) {
    this.timeline = timeline;
    this.table = assignment.table();
    this.watch = watch;
    this.opener = opener;
    this.quarantine = quarantine;
    losses = new LossRecorder(timeline, assignment);
    rejectGap = new RejectGap(timeline, table.id());

    rowsRead = metrics.counter("furrow.ingest.rows", "table", table.name(), "via", "kafka");
  }

  @Override
  public ShardFeed open(ShardFeed.Part part) {
    return opener.open(part, table.schema(), watch, losses);
  }

  @Override
  public CompletableFuture<ShardFeed> openStandIn(ShardFeed.Part part) {
    return Futures.attempt(() -> opener.openStandIn(part, table.schema()));
  }

  @Override
  public CompletableFuture<?> quarantine(List<Reject> rejects, List<RejectGap.Untraced> untraced) {
    CompletableFuture<?> stored = quarantine.store(table, rejects);
    return untraced.isEmpty()
        ? stored
        : stored.thenRunAsync(() -> untraced.forEach(rejectGap::cover), Thread::startVirtualThread);
  }

  @Override
  public boolean minds(Loss loss) {
    return !losses.isMoot(loss);
  }

  @Override
  public void lose(Loss loss) {
    losses.record(loss);
  }

  @Override
  public UnnamedFields unnamedFields() {
    return timeline.catalog().unnamedFields(table.id());
  }

  @Override
  public void noteNamed(BitSet fields, boolean withUndeclared) {
    NamedFields.report(timeline, table.id(), LoadState.STREAMED, fields, withUndeclared);
  }

  @Override
  public boolean hasOtherKeys() {
    return notedOtherKey || timeline.catalog().usualFields(table.id()).otherKeys();
  }

  @Override
  public boolean openFlattenedGap() {
    return FlattenedGap.open(timeline, table);
  }

  @Override
  public void noteOtherKey() {
    notedOtherKey = true;
    Command report = new Command.ReportUsualFields(table.id(), UsualFields.OTHER_KEYS);
    Futures.await(timeline.submit(Actor.CLUSTER, null, report));
  }

  @Override
  public @Nullable FeedKey feedKey() {
    return timeline.catalog().findPartitions(table.id()) instanceof Partitions topic
        ? topic.key()
        : null;
  }

  @Override
  public void noteFeedKey(FeedKey seen) {
    FeedKey known = feedKey();
    // A backlog may have many records from before the key changed.
    if (known == null || known.since() <= seen.since() || !known.equals(precededKey)) {
      Command report = new Command.ReportFeedKey(table.id(), seen);
      Futures.await(timeline.submit(Actor.CLUSTER, null, report)).result(Result.Done.class);
      precededKey = known != null && known.since() > seen.since() ? known : null;
    }
  }

  @Override
  public void noteStray() {
    Futures.await(timeline.submit(Actor.CLUSTER, null, new Command.ReportMisKeying(table.id())));
    throw new StrayException();
  }

  @Override
  public ErasedRows erased() {
    return timeline.catalog().erased(table.id());
  }

  @Override
  public boolean isTakenBy(
      Erasure erasure, ConsumerRecord<?, ?> record, long eventTime, long watermark) {
    return new ErasedBacklog(timeline, table, watch).takes(erasure, record, eventTime, watermark);
  }

  @Override
  public boolean siftKeys(Row row, ConsumerRecord<?, ?> record, ShardFeed feed) {
    Catalog catalog = timeline.catalog();
    KeysOf known = keys;
    if (!known.isFor(catalog)) {
      known = new KeysOf(catalog, KeyFields.of(catalog, table.id()), catalog.erased(table.id()));
      keys = known;
    }
    if (known.fields.isEmpty()) {
      return true;
    }
    var backlog = new ErasedBacklog(timeline, table, watch);
    long watermark = feed.watermark(record.partition());
    return NulledOnArrival.siftDatedAhead(
        row,
        table.id(),
        known.fields,
        known.erased,
        erasedAt -> backlog.wasSentBefore(erasedAt, record, row.eventTime(), watermark),
        feed::storeAtOnce);
  }

  @Override
  public void count(int rows) {
    rowsRead.increment(rows);
  }
}
