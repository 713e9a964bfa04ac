package dev.furrow.store.summary;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.FileSet;
import dev.furrow.store.Loads;
import dev.furrow.store.RowComparison;
import dev.furrow.store.SummaryOffer;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.Downloads;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.table.StoreTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes another copy's summaries, if this copy has the same rows, and makes the same records of a
 * sample of entities.
 */
public final class Inspection extends RecordMaker {
  private final Iterator<byte[]> sample;
  private final List<Path> drafts = new ArrayList<>();
  private final List<SummaryFile> opened = new ArrayList<>();
  private final List<SummaryRun> summaries = new ArrayList<>();
  private final BlockSet blocks = new BlockSet();
  private final Buffer own = new Buffer();

  private @Nullable EntityKey entity;
  private boolean isCompared = true;

  public Inspection(
      SummaryShelf shelf,
      StoreTable table,
      Order order,
      Loads loads,
      Health health,
      List<byte[]> sample) {
    super(shelf, table, order, loads, health);
    this.sample = sample.iterator();
  }

  /** Call it first. It throws unless the files are what the order asks for. */
  public void fetch(SummaryOffer offer, FileSet.Source source, RowComparison.Peer builder) {
    require(pinned.areSameAs(builder), "is of other rows");
    try {
      for (FileSet.File file : offer.files().files()) {
        drafts.add(shelf.newDraft(table.id()));
        var _ = Downloads.fetch(file, source, drafts.getLast(), health);
        opened.add(SummaryFile.open(drafts.getLast()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long uid = opened.getFirst().label().uid();
    for (TimeRange serves : order.serves()) {
      var label = new SummaryFile.Label(table.id(), uid, uid, order.asOf(), serves, 0);
      List<SummaryFile> ofStretch =
          opened.stream()
              .filter(
                  file ->
                      file.label().equals(label)
                          && Arrays.equals(file.layout(), order.layout())
                          && IntList.of(order.fields()).equals(file.fields()))
              .toList();
      require(!ofStretch.isEmpty(), "is of other times or views");
      summaries.add(new SummaryRun(ofStretch));
    }
    require(
        summaries.stream().filter(SummaryRun::isComplete).flatMap(SummaryRun::files).count()
            == opened.size(),
        "has too few or too many files");
  }

  @Override
  public boolean next(long leastRows) {
    require(isCompared, "has a record that this copy would not write");
    if (!sample.hasNext()) {
      return false;
    }
    entity = EntityKey.ofCanonical(sample.next());
    blocks.reset(table.dictionaries(), order.from(), Times.NEVER);
    pinned.parts().forEach(part -> part.find(entity(), blocks));
    isCompared = false;
    // Whether its blocks have enough rows depends on how a copy has cut them.
    var _ = begin(blocks, 0);
    return true;
  }

  @Override
  public EntityKey entity() {
    return Objects.requireNonNull(entity);
  }

  @Override
  Buffer beginRecord(int summary) {
    own.truncate(0);
    return own;
  }

  @Override
  void endRecord(int summary) {
    blocks.reset(table.dictionaries(), Long.MIN_VALUE, Long.MAX_VALUE);
    require(
        summaries.get(summary).recordsOf(entity().hash()).find(entity(), blocks), "lacks a record");
    byte[] theirs = blocks.cursor.bytes();
    int start = blocks.cursor.position();
    require(
        Arrays.equals(
            own.bytes(), 0, own.size(), theirs, start, Math.min(theirs.length, start + own.size())),
        "has a record that differs from this copy's");
    isCompared = true;
  }

  private void require(boolean holds, String otherwise) {
    if (!holds) {
      throw FurrowException.refused("the offered summary of table " + table.id() + " " + otherwise);
    }
  }

  @Override
  public void commit() {
    try {
      shelve(drafts);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (pinned) {
      opened.forEach(file -> file.records().file().close());
      for (Path draft : drafts) {
        Files.deleteIfExists(draft);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
