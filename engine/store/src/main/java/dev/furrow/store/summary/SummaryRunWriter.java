package dev.furrow.store.summary;

import dev.furrow.store.FileSet;
import dev.furrow.store.SummaryWriter.Order;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.FileOutput;
import dev.furrow.store.segment.RecordWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes the files of one {@link SummaryRun}, as drafts. Entities must come in order. */
final class SummaryRunWriter implements AutoCloseable {
  private final SummaryShelf shelf;
  private final SummaryFile.Label label;
  private final Order order;
  private final List<Path> paths = new ArrayList<>();
  private final Map<Path, FileSet.File> finished = new LinkedHashMap<>();
  private RecordWriter file;
  private long firstHash;
  private long lastHash;
  private long bytes;

  SummaryRunWriter(SummaryShelf shelf, SummaryFile.Label label, Order order) throws IOException {
    this.shelf = shelf;
    this.label = label;
    this.order = order;
    file = beginFile();
  }

  /** Starts a record, and returns the buffer to append the rest to. */
  Buffer begin(long hash, Buffer key) throws IOException {
    if (bytes >= shelf.fileBytes() && hash != lastHash) {
      finishFile(/* isLast= */ false);
      file = beginFile();
      firstHash = hash;
      bytes = 0;
    }
    lastHash = hash;
    return file.begin(hash, key);
  }

  void end() throws IOException {
    file.end();
    bytes = file.position();
  }

  /** Syncs the last file, and lists them all. */
  Map<Path, FileSet.File> finish() throws IOException {
    finishFile(/* isLast= */ true);
    return finished;
  }

  private RecordWriter beginFile() throws IOException {
    paths.add(shelf.newDraft(label.tableId()));
    return new RecordWriter(paths.getLast(), SummaryFile.MAGIC, new FileOutput(paths.getLast()));
  }

  private void finishFile(boolean isLast) throws IOException {
    int number = paths.size() - 1;
    file.finish(SummaryFile.footer(label, number, isLast, firstHash, order, file.writeIndex()));
    finished.put(paths.getLast(), file.describe());
    file.close();
  }

  /** Deletes the drafts that are left. */
  @Override
  public void close() throws IOException {
    file.close();
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
  }
}
