package dev.furrow.features;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.furrow.core.Bytes;
import dev.furrow.features.fold.CheckpointPlan;
import dev.furrow.features.fold.CheckpointTree;
import dev.furrow.store.Block;
import dev.furrow.store.Segment;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.FileOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Computes a segment's checkpoints, and writes them in the format of {@link Sidecar}. */
final class SidecarWriter {
  /**
   * What to add to the files that a segment keeps.
   *
   * @param from blocks that end before this time get nothing
   */
  record Order(Sidecars kept, CheckpointPlan plan, long from) {}

  private final Segment segment;
  private final Order order;
  private final CheckpointPlan plan;
  private final FileOutput out;
  private final long[] entries;
  private final Buffer pending = new Buffer();
  private int count;

  private SidecarWriter(Segment segment, Order order, FileOutput out) {
    this.segment = segment;
    this.order = order;
    this.plan = order.plan();
    this.out = out;
    entries = new long[segment.largeBlockCount()];
  }

  /** Writes one file, in the place of those that are not kept. */
  static Sidecars build(Segment segment, Order order) throws IOException {
    int number = order.kept().size();
    Path path = Sidecars.path(segment, number);
    Path draft = Sidecars.draftPath(segment);
    try {
      boolean isEmpty = segment.largeBlockCount() == 0 || write(segment, order, draft) == 0;
      Sidecars replaced = Sidecars.of(segment);
      replaced.closeFrom(number); // or one might open a new file as its own
      for (int later = number + 1; later < replaced.size(); later++) {
        Files.deleteIfExists(Sidecars.path(segment, later));
      }
      if (isEmpty) {
        Files.deleteIfExists(path);
        return order.kept().with(Sidecar.empty(segment, order.plan().layout()));
      }
      Files.move(draft, path, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    Sidecar written = Sidecar.open(segment, path);
    if (written == null) {
      throw new IOException("could not read back " + path);
    }
    return order.kept().with(written);
  }

  /** Returns the number of checkpoints. */
  private static int write(Segment segment, Order order, Path path) throws IOException {
    Files.deleteIfExists(path); // A crash may have left one.
    try (FileOutput out = new FileOutput(path)) {
      int count = new SidecarWriter(segment, order, out).writeAll();
      out.finish();
      return count;
    }
  }

  private int writeAll() {
    byte[] header =
        new Bytes.Writer().int8(Sidecar.VERSION).sized(plan.layout().encode()).toArray();
    write(new Bytes.Writer().int32(header.length).toArray());
    writeChecked(header, Sidecar.checksum(segment.uid(), header));
    CheckpointTree tree = new CheckpointTree(plan);
    segment.forEachRun(
        run -> tree.build(wanted(run), block -> order.kept().spanOf(block.ordinal()), this::add));
    Bytes.Writer index = new Bytes.Writer();
    for (long entry : entries) {
      index.int64(entry);
    }
    write(index.int64(out.position()).toArray());
    return count;
  }

  /** A run's checkpoints are counted from its newest block, so its oldest may be left out. */
  private List<Block> wanted(List<Block> run) {
    int first = 0;
    while (first < run.size() && run.get(first).maxTime() < order.from()) {
      first++;
    }
    return run.subList(first, run.size());
  }

  private void add(Block first, CheckpointTree.Node checkpoint) {
    long entry = Sidecar.entry(out.position(), checkpoint.span());
    entries[first.ordinal()] = entry;
    count++;
    int pages = plan.layout().pageCount();
    pending.truncate(0);
    pending.claim((pages + 1) * Integer.BYTES);
    for (int page = 0; page < pages; page++) {
      pending.overwrite(page * Integer.BYTES, pending.size(), Integer.BYTES);
      byte[] bytes = checkpoint.pages()[page];
      if (bytes.length > 0 && bytes.length <= Sidecar.MAX_PAGE_BYTES) {
        pending.append(bytes, 0, bytes.length);
        pending.fixed(
            Sidecar.checksum(segment.uid(), first.ordinal(), entry, page, bytes, 0, bytes.length),
            Integer.BYTES);
      }
    }
    pending.overwrite(pages * Integer.BYTES, pending.size(), Integer.BYTES);
    write(pending.bytes(), pending.size());
  }

  private void writeChecked(byte[] bytes, int checksum) {
    write(bytes);
    write(new Bytes.Writer(Integer.BYTES).int32(checksum).toArray());
  }

  private void write(byte[] bytes) {
    write(bytes, bytes.length);
  }

  private void write(byte[] bytes, int length) {
    try {
      out.write(bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
