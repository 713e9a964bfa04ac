package dev.furrow.store.segment;

import dev.furrow.core.LoadState;
import dev.furrow.store.Rounds;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Rows;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.FileOutput;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.segment.SegmentInfo.Bounds;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Writes the files of one {@link Run}. Entities must come in order. */
public final class RunWriter implements AutoCloseable {
  private static final SecureRandom UIDS = new SecureRandom();

  private final int tableId;
  private final Dictionaries dictionaries;
  private final long fileBytes;
  private final LongFunction<Path> pathOfUid;
  private final Health health;
  private final int width;
  private final long rows;
  private final Bounds accepted;
  private final long run = UIDS.nextLong();
  private final List<Path> paths = new ArrayList<>();
  private final List<SegmentInfo> finished = new ArrayList<>();
  private @Nullable SegmentWriter file;
  private @Nullable IdentityFilter filter;
  private long lastHash;
  private long settledRows;

  /**
   * @param parts what the run is made of
   * @param fileBytes a file ends with the entity that takes it past this
   */
  public RunWriter(
      int tableId,
      Dictionaries dictionaries,
      List<? extends Part> parts,
      long fileBytes,
      LongFunction<Path> pathOfUid,
      Health health) {
    this(tableId, dictionaries, Outline.of(parts), fileBytes, pathOfUid, health);
  }

  public RunWriter(
      int tableId,
      Dictionaries dictionaries,
      Outline outline,
      long fileBytes,
      LongFunction<Path> pathOfUid,
      Health health) {
    this.tableId = tableId;
    this.dictionaries = dictionaries;
    this.fileBytes = fileBytes;
    this.pathOfUid = pathOfUid;
    this.health = health;
    width = outline.width();
    rows = outline.rows();
    accepted = outline.accepted();
  }

  /** What is known of a run before it is written. */
  public record Outline(int width, long rows, Bounds accepted) {
    static Outline of(List<? extends Part> parts) {
      return new Outline(
          Part.widest(parts),
          parts.stream().mapToLong(Part::rows).sum(),
          parts.stream()
              .map(part -> new Bounds(part.minAccepted(), part.maxAccepted()))
              .reduce(Bounds::union)
              .orElseThrow());
    }
  }

  /** Adds an entity whose streamed rows make one block. */
  public void addEntity(long hash, Buffer key, Rows all) throws IOException {
    beginEntity(hash);
    addBlock(all, 0, all.size(), LoadState.STREAMED, 0);
    endEntity(key);
  }

  /**
   * Gives the run a filter, if it is small enough and its round may have more flushes. Call it
   * before the first entity.
   */
  void filterIdentities() {
    boolean fillsItsRound = accepted.max() - accepted.min() > Rounds.LENGTH / 4 * 3;
    filter = fillsItsRound ? null : IdentityFilter.forRows(rows);
  }

  /** Starts an entity, whose blocks come next. */
  void beginEntity(long hash) throws IOException {
    if (file != null && file.out().position() >= fileBytes && hash != lastHash) {
      finishFile(null);
    }
    if (file == null) {
      paths.add(pathOfUid.apply(UIDS.nextLong()));
      file = new SegmentWriter(paths.getLast());
    }
    lastHash = hash;
  }

  /** See {@link SegmentWriter#addBlock}. */
  void addBlock(Rows source, int from, int to, long loadId, int flags) throws IOException {
    for (int row = from; filter != null && row < to; row++) {
      filter.add(lastHash, source.cell(Columns.TIME, row));
    }
    file().addBlock(source, from, to, loadId, flags);
    health.check();
  }

  void copyBlock(BlockView block) throws IOException {
    for (int row = 0; filter != null && row < block.rows; row++) {
      filter.add(lastHash, block.rows == 1 ? block.minTime : block.time(row));
    }
    file().copyBlock(block);
    health.check();
  }

  private SegmentWriter file() {
    return Objects.requireNonNull(file);
  }

  void endEntity(Buffer key) throws IOException {
    file().endEntity(lastHash, key);
  }

  private void finishFile(@Nullable IdentityFilter ofRun) throws IOException {
    try (SegmentWriter writer = file()) {
      file = null;
      SegmentFooter footer = writer.finish(tableId, width, ofRun);
      settledRows += writer.settledRows();
      FileOutput out = writer.out();
      finished.add(
          SegmentFile.describe(
                  footer,
                  paths.getLast(),
                  out.position(),
                  tableId,
                  run,
                  accepted,
                  out.checksum(),
                  writer.entities())
              .withSha256(out.sha256()));
    }
  }

  /** Syncs the last file, and describes them all. */
  public List<SegmentInfo> finish() throws IOException {
    finishFile(filter);
    return finished;
  }

  /** The rows of the finished files that have another role than the main one. */
  public long settledRows() {
    return settledRows;
  }

  /** Every file begun, for deleting after a failure. */
  public List<Path> paths() {
    return paths;
  }

  Dictionaries dictionaries() {
    return dictionaries;
  }

  int width() {
    return width;
  }

  Bounds accepted() {
    return accepted;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
