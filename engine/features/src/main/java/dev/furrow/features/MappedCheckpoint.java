package dev.furrow.features;

import dev.furrow.features.fold.Checkpoint;
import dev.furrow.features.fold.CheckpointLayout;
import dev.furrow.store.Block;
import dev.furrow.store.Segment;
import dev.furrow.store.block.StoredPart;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.EntitySpan;
import dev.furrow.store.bytes.Extents;
import org.jspecify.annotations.Nullable;

/** A reusable view of one checkpoint in a segment's sidecars. */
final class MappedCheckpoint implements Checkpoint, Checkpoint.Source {

  private static final int MAX_EXPECTED = 32;
  private static final int MAX_TOUCHED_BYTES = 2048;

  private final boolean residentOnly;
  private Sidecars files = Sidecars.NONE;
  private int ordinal;

  // The first file that has a checkpoint for the block, and its entry there.
  private int leader;
  private long entry;

  // For each range of pages that is expected: its file and entry, and its two ends.
  private final Sidecar[] expectedIn = new Sidecar[MAX_EXPECTED];
  private final long[] expectedEntries = new long[MAX_EXPECTED];
  private final int[] expectedPages = new int[2 * MAX_EXPECTED];
  private final long[] places = new long[2 * MAX_EXPECTED];
  private int expected;

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private long touched;

  /** If {@code residentOnly}, it throws like a store's reader rather than wait for the disk. */
  MappedCheckpoint(boolean residentOnly) {
    this.residentOnly = residentOnly;
  }

  @Override
  public @Nullable Checkpoint startingWith(Block block) {
    Segment segment = block.segment();
    if (segment != null
        && segment.attachment() == null
        && segment instanceof StoredPart part
        && part.isArchived()) {
      Sidecars.attachArchived(part);
    }
    if (segment == null
        || !(segment.attachment() instanceof Sidecars sidecars)
        || areRowsFetched(segment)) {
      return null;
    }
    files = sidecars;
    ordinal = block.ordinal();
    for (leader = 0; leader < files.size(); leader++) {
      entry = files.file(leader).entryOf(ordinal, residentOnly);
      if (entry != Sidecar.NONE) {
        return this;
      }
    }
    return null;
  }

  /** {@link Sidecar#NONE} unless that file has a checkpoint of the same blocks. */
  private long entryIn(int number) {
    long own = number == leader ? entry : files.file(number).entryOf(ordinal, residentOnly);
    return Sidecar.span(own) == span() ? own : Sidecar.NONE;
  }

  /** Folding rows that are at hand costs less than reading a checkpoint from disk. */
  private static boolean areRowsFetched(Segment segment) {
    return segment instanceof StoredPart part
        && Extents.in(part.file()) instanceof EntitySpan extent
        && extent.isWhole
        && extent.place >= 0;
  }

  @Override
  public int span() {
    return Sidecar.span(entry);
  }

  @Override
  public CheckpointLayout layout() {
    return files.layout();
  }

  @Override
  public boolean copyPage(int page, Buffer target) {
    int number = 0;
    while (page >= files.firstPage(number + 1)) {
      number++;
    }
    long own = entryIn(number);
    return own != Sidecar.NONE
        && files
            .file(number)
            .copyPage(ordinal, own, page - files.firstPage(number), target, residentOnly);
  }

  @Override
  public void expect(int firstPage, int lastPage) {
    for (int number = 0; number < files.size() && expected < MAX_EXPECTED; number++) {
      int start = files.firstPage(number);
      int from = Math.max(firstPage, start);
      int to = Math.min(lastPage + 1, files.firstPage(number + 1));
      long own = from < to ? entryIn(number) : Sidecar.NONE;
      if (own != Sidecar.NONE) {
        expectedIn[expected] = files.file(number);
        expectedEntries[expected] = own;
        expectedPages[2 * expected] = from - start;
        expectedPages[2 * expected++ + 1] = to - start;
      }
    }
  }

  /** Short loops, so that the processor waits for all their loads at once. */
  @Override
  public void prefetch() {
    int ends = 2 * expected;
    expected = 0;
    for (int end = 0; end < ends; end++) {
      places[end] = expectedIn[end / 2].likelyStart(expectedEntries[end / 2], expectedPages[end]);
    }
    long sum = 0;
    for (int end = 0; end < ends; end += 2) {
      sum +=
          expectedIn[end / 2].touch(
              places[end], Math.min(places[end + 1] - places[end], MAX_TOUCHED_BYTES));
    }
    touched = sum;
  }
}
