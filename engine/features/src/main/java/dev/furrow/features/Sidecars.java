package dev.furrow.features;

import dev.furrow.archive.ArchiveException;
import dev.furrow.features.fold.CheckpointLayout;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.Segment;
import dev.furrow.store.block.StoredPart;
import dev.furrow.store.bytes.ByteSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment's files of checkpoints, read as one whose pages are all of theirs. The first has the
 * measures that were wanted when it was written, and each later one those of views added since.
 */
final class Sidecars implements AutoCloseable {
  static final Sidecars NONE = new Sidecars(List.of());
  static final int MAX_FILES = 16;

  private final Sidecar[] files;

  /** For each file, and then their end. */
  private final int[] firstPages;

  private final CheckpointLayout layout;

  private Sidecars(List<Sidecar> list) {
    files = list.toArray(Sidecar[]::new);
    firstPages = new int[files.length + 1];
    for (int i = 0; i < files.length; i++) {
      firstPages[i + 1] = firstPages[i] + files[i].layout().pageCount();
    }
    layout = CheckpointLayout.join(list.stream().map(Sidecar::layout).toList());
  }

  static Sidecars of(Segment segment) {
    return segment.attachment() instanceof Sidecars attached ? attached : NONE;
  }

  /** Those that a segment has on disk, up to the first that can't be used. */
  static Sidecars open(Segment segment) {
    List<Sidecar> found = new ArrayList<>();
    while (Sidecar.open(segment, path(segment, found.size())) instanceof Sidecar file) {
      found.add(file);
    }
    return new Sidecars(found);
  }

  /** Gives a segment the file that went to the archive with it. Its rows serve if that fails. */
  static void attachArchived(StoredPart segment) {
    try {
      segment.attach(
          segment.archivedSidecar() instanceof ByteSource file
              ? new Sidecars(List.of(Sidecar.open(segment, file)))
              : NONE);
    } catch (CorruptStoreException _) {
      segment.attach(NONE);
    } catch (ArchiveException _) {
      // The next read tries again.
    }
  }

  static Path path(Segment segment, int number) {
    return segment.sidecar(Sidecar.FILE_NAME + (number == 0 ? "" : "-" + number));
  }

  /** Where a file is written before it is moved into place. */
  static Path draftPath(Segment segment) {
    return segment.sidecar(Sidecar.FILE_NAME + ".draft");
  }

  Sidecars with(Sidecar added) {
    List<Sidecar> all = new ArrayList<>(List.of(files));
    all.add(added);
    return new Sidecars(all);
  }

  /** Up to the first that is damaged. */
  Sidecars usable() {
    int count = 0;
    while (count < files.length && files[count].isUsable()) {
      count++;
    }
    return count == files.length ? this : first(count);
  }

  Sidecars first(int count) {
    return new Sidecars(List.of(files).subList(0, count));
  }

  int size() {
    return files.length;
  }

  Sidecar file(int number) {
    return files[number];
  }

  /** What a file's pages count from. One past the last file gives their end. */
  int firstPage(int number) {
    return firstPages[number];
  }

  CheckpointLayout layout() {
    return layout;
  }

  /** The span of the checkpoint that a block starts in any of the files, or 0. */
  int spanOf(int ordinal) {
    int span = 0;
    for (int i = 0; i < files.length && span == 0; i++) {
      span = Sidecar.span(files[i].entryOf(ordinal, /* residentOnly= */ false));
    }
    return span;
  }

  boolean isDamaged() {
    return List.of(files).stream().anyMatch(Sidecar::isDamaged);
  }

  void condemn(String reason) {
    List.of(files).forEach(file -> file.condemn(reason));
  }

  void closeFrom(int number) {
    for (int i = number; i < files.length; i++) {
      files[i].close();
    }
  }

  @Override
  public void close() {
    closeFrom(0);
  }
}
