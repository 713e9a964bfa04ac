package dev.furrow.server.kafka.rejects;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.shards.FeedKey;
import dev.furrow.catalog.shards.Partitions;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Erasure;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.Micros;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.NulledOnArrival;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.Unlinkings;
import dev.furrow.replication.Receipt;
import dev.furrow.replication.Shards;
import dev.furrow.server.ingest.NamedFields;
import dev.furrow.server.kafka.formats.ChangeDecoder;
import dev.furrow.server.kafka.formats.FieldWatch;
import dev.furrow.server.kafka.formats.Provenances;
import dev.furrow.server.kafka.formats.RecordDecoder;
import dev.furrow.server.kafka.reader.ErasedBacklog;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.timeline.Timeline;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads a table's rejects again, and moves those that are valid now from the quarantine to it. */
public final class RejectReplay {
  /**
   * What a replay did.
   *
   * @param conflicting those of the remaining that are valid, but would replace a streamed row
   */
  public record Outcome(@Micros long acceptedAt, long replayed, long remaining, long conflicting) {}

  /** What to do with a reject whose identity the stream has filled with other values. */
  public enum OnConflict {
    /** The stored row may well be the newer, or the producer's own repair. */
    KEEP_STORED,
    OVERWRITE
  }

  /** What a replay made of a reject. */
  private enum Fate {
    STORED,
    /** Valid, but the stream has other values for its row. */
    CONFLICTING,
    UNREADABLE
  }

  private final Timeline timeline;
  private final Shards shards;
  private final Quarantine quarantine;
  private final RejectMarks marks;
  private final ReplayLookup lookup;

  public RejectReplay(
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      Quarantine quarantine,
      RejectMarks marks) {
    this.timeline = timeline;
    this.shards = shards;
    this.quarantine = quarantine;
    this.marks = marks;
    lookup = new ReplayLookup(timeline, calls);
  }

  /**
   * Holds one page at a time. What a run that fails has done stays done.
   *
   * @param askedAt what was rejected later is left alone
   */
  public Outcome run(Table table, RecordDecoder decoder, OnConflict onConflict, long askedAt) {
    long start = Futures.await(timeline.barrier());
    RejectPages rejectPages = new RejectPages(quarantine, table.id(), start);
    FieldWatch fields =
        new FieldWatch(
            table,
            decoder,
            () -> timeline.catalog().unnamedFields(table.id()),
            (named, withUndeclared) ->
                NamedFields.report(
                    timeline, table.id(), LoadState.STREAMED, named, withUndeclared));
    if (decoder.assignment().sendsUnlinkings()) {
      sendToAll(table, Unlinkings.announcedWith(RowBatch.builder(table.schema()).build()));
    }
    Map<Fate, Long> counts = new EnumMap<>(Fate.class);
    for (List<Reject> page = rejectPages.nextPage();
        !page.isEmpty();
        page = rejectPages.nextPage()) {
      ReplayPage valid = new ReplayPage(timeline, shards, lookup, table, onConflict);
      RowBatch.Builder changes = RowBatch.builder(table.schema());
      RowBatch.Builder unlinkings = RowBatch.builder(table.schema());
      Map<Reject, Fate> fates = new TreeMap<>(Reject.AS_FILED);

      page.stream()
          .filter(reject -> reject.firstFiledAt() <= askedAt)
          .filter(reject -> !ErasedRejects.has(reject, table.id(), timeline.catalog()))
          .forEach(
              reject ->
                  fates.put(
                      reject,
                      table.isMirror()
                          ? decodeChange(table, decoder, reject, fields, changes)
                          : decode(table, decoder, reject, valid, fields, unlinkings)));
      fields.settle();
      if (changes.size() > 0) {
        sendToAll(table, changes.build());
      }
      valid.store().forEach(reject -> fates.put(reject, Fate.STORED));
      if (unlinkings.size() > 0) {
        sendToAll(table, unlinkings.build());
      }
      List<Reject> stored =
          page.stream().filter(reject -> fates.get(reject) == Fate.STORED).toList();
      marks.write(
          stored.stream()
              .filter(reject -> table.isMirror() || valid.leavesMarked(reject))
              .flatMap(reject -> reject.unmarkings(table.id())));
      rejectPages.remove(stored);
      fates.values().forEach(fate -> counts.merge(fate, 1L, Long::sum));
    }
    long replayed = counts.getOrDefault(Fate.STORED, 0L);
    return new Outcome(
        Futures.await(timeline.barrier()),
        replayed,
        counts.values().stream().mapToLong(Long::longValue).sum() - replayed,
        counts.getOrDefault(Fate.CONFLICTING, 0L));
  }

  /** Each shard gets its own entities' rows, and those that are for all. */
  private void sendToAll(Table table, RowBatch rows) {
    ShardWrite write = ShardWrite.streamed(table.id(), rows, List.of()).readBy(table.schema());
    List<Receipt> receipts =
        Rerouting.call(
            timeline,
            map ->
                Futures.awaitAll(
                    map.ids().stream()
                        .map(id -> shards.write(id, write.within(map.rangeOf(id))))
                        .toList()));
    if (!receipts.stream().allMatch(Receipt::applied)) {
      throw FurrowException.unavailable("a shard did not store its part; replay again");
    }
  }

  /** A mirror's shards order its changes themselves, so none conflicts. */
  private Fate decodeChange(
      Table table,
      RecordDecoder decoder,
      Reject reject,
      FieldWatch fields,
      RowBatch.Builder changes) {
    // A reject keeps only a hash of its key.
    List<String> keyColumns =
        timeline.catalog().findPartitions(table.id()) instanceof Partitions topic
                && topic.key() instanceof FeedKey key
            ? key.columns()
            : null;
    ChangeDecoder.Decoded change =
        decoder.change(
            null,
            keyColumns,
            ByteBuffer.wrap(reject.value()),
            timeline.now(),
            row -> fields.check(row, reject.time()));
    if (!reject.isWhole()
        || change.fault() != null
        || !(change.stamp() instanceof ChangeStamp stamp)) {
      return Fate.UNREADABLE;
    }
    if (stamp.isOfWholeTable()) {
      changes.add(stamp.asRow());
    }
    for (Row row : change.rows()) {
      if (!isErasedAhead(table, reject, row)) {
        changes.add(row);
      }
    }
    return Fate.STORED;
  }

  /**
   * A shard goes only by the row's date, and its entity may not have been readable before. A row
   * that stays loses the erased keys of others.
   */
  private boolean isErasedAhead(Table table, Reject reject, Row row) {
    if (timeline.catalog().erased(table.id()).findLast(row.entityKey()) instanceof Erasure erasure
        && row.eventTime() > erasure.at()
        && ErasedRejects.cameBy(erasure.at(), reject, timeline.catalog())) {
      ErasedBacklog.markLack(timeline, erasure, row.eventTime());
      return true;
    }
    Catalog catalog = timeline.catalog();
    return !NulledOnArrival.siftDatedAhead(
        row,
        table.id(),
        KeyFields.of(catalog, table.id()),
        catalog.erased(table.id()),
        erasedAt -> ErasedRejects.cameBy(erasedAt, reject, catalog),
        notes ->
            Rerouting.call(
                timeline,
                map -> Futures.await(shards.write(map.shardOf(row.entityHash()), notes))));
  }

  /**
   * A reader gives its records in turn, whatever their offsets, and a replay does not. A plain
   * source compares no offsets.
   */
  private Provenance placed(Provenance record, Reject reject, Table table) {
    List<Gap> forks =
        timeline.catalog().history(table.id()).gaps().stream()
            .filter(
                gap -> gap.cause() == Gap.Cause.TRUNCATION || gap.cause() == Gap.Cause.UNCHECKED)
            .toList();
    return forks.isEmpty() || !record.isJudged() || record.isOfPlainSource()
        ? record
        : record.inLogOfItsOwn(
            (int) forks.stream().filter(gap -> gap.openedAt() < reject.firstFiledAt()).count());
  }

  /** Gives the reject's fate unless {@code valid} goes on to store it. */
  private Fate decode(
      Table table,
      RecordDecoder decoder,
      Reject reject,
      ReplayPage valid,
      FieldWatch fields,
      RowBatch.Builder unlinkings) {
    ByteBuffer value = ByteBuffer.wrap(reject.value());
    if (decoder.isHeartbeat(value) || !reject.isWhole()) {
      return Fate.UNREADABLE;
    }
    try {
      Row row = decoder.row(value, timeline.now());
      if (decoder.isSkipped()
          && decoder.assignment().sendsUnlinkings()
          && decoder.unlinking(value, reject.provenance(), reject.time(), reject.firstFiledAt())
              instanceof Row unlinking) {
        unlinkings.add(unlinking);
      }
      if (decoder.isSkipped() || isErasedAhead(table, reject, row)) {
        return Fate.STORED; // There is nothing of it to store.
      }
      fields.check(row, reject.time());
      if (Provenances.isNeeded(decoder.assignment(), row)) {
        Provenances.give(
            decoder,
            row,
            reject.provenance(),
            reject.time(),
            Provenances.Form.of(row, decoder.saidDeleted()),
            reject.firstFiledAt());
      }
      if (row.provenance() instanceof Provenance record) {
        row.provenance(placed(record, reject, table));
      }
      valid.add(reject, row);
      return Fate.CONFLICTING;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.BAD_INPUT) {
        throw e;
      }
      return Fate.UNREADABLE;
    }
  }
}
