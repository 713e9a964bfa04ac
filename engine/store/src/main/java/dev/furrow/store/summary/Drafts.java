package dev.furrow.store.summary;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.FileSet;
import dev.furrow.store.Loads;
import dev.furrow.store.SummaryOffer;
import dev.furrow.store.block.EntityWalk;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.StoreTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** Writes the format that {@link SummaryFile} describes. */
public final class Drafts extends RecordMaker {
  /** Another copy checks one entity in so many, and at least one. */
  private static final int ENTITIES_PER_SAMPLE = 64;

  private static final int MAX_SAMPLE = 256;

  private final EntityWalk walk;
  private final long purged;
  private final List<SummaryRunWriter> writers = new ArrayList<>();

  /** In random order, so any start of it is a random sample too. */
  private final List<byte[]> sample = new ArrayList<>();

  private long records;

  public Drafts(
      SummaryShelf shelf, StoreTable table, Order order, Loads loads, long purged, Health health) {
    super(shelf, table, order, loads, health);
    this.purged = purged;
    walk =
        new EntityWalk(
                pinned.parts(), table.dictionaries(), new TimeRange(order.from(), Times.NEVER))
            .within(table.hashes());
    walk.skipBodies();
  }

  @Override
  public boolean next(long leastRows) {
    while (walk.next()) {
      if (begin(walk.blocks(), leastRows)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public EntityKey entity() {
    return EntityWalk.toEntity(walk.key());
  }

  @Override
  Buffer beginRecord(int summary) throws IOException {
    return writers().get(summary).begin(walk.hash(), walk.key());
  }

  @Override
  void endRecord(int summary) throws IOException {
    writers.get(summary).end();
    long place = ThreadLocalRandom.current().nextLong(++records);
    if (place < MAX_SAMPLE) {
      sample.add((int) place, entity().bytes());
      sample.subList(Math.min(sample.size(), MAX_SAMPLE), sample.size()).clear();
    }
  }

  private List<SummaryRunWriter> writers() throws IOException {
    if (writers.isEmpty()) {
      long uid = UUID.randomUUID().getLeastSignificantBits();
      long baseUid = order.base() instanceof SummaryRun base ? base.label().uid() : uid;
      for (TimeRange serves : order.serves()) {
        var label =
            new SummaryFile.Label(
                table.id(), uid, baseUid, order.asOf(), serves, order.foreseenLoad());
        writers.add(new SummaryRunWriter(shelf, label, order));
      }
    }
    return writers;
  }

  @Override
  public void commit() {
    try {
      Map<Path, FileSet.File> drafts = new LinkedHashMap<>();
      for (SummaryRunWriter writer : writers()) {
        drafts.putAll(writer.finish());
      }
      shelve(List.copyOf(drafts.keySet()));
      if (order.base() == null && order.foreseenLoad() == 0) {
        FileSet files =
            new FileSet(
                table.id(), List.copyOf(drafts.values()), table.dictionaries().savedCodes());
        List<byte[]> checked =
            sample.stream().limit(Math.ceilDiv(records, ENTITIES_PER_SAMPLE)).toList();
        shelf.offer(
            new SummaryOffer(files, order.asOf(), purged, checked), List.copyOf(drafts.keySet()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (pinned) {
      for (SummaryRunWriter writer : writers) {
        writer.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
