package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;

/**
 * A folder that passes for whole only when it is. Python's {@code _folders.py} follows the same
 * steps.
 *
 * <p>While parts may be missing it has a mark, which is named as Parquet and is none. So every
 * reader of the folder fails, even after a kill. A folder that is new on a disk is also filled out
 * of sight, and then renamed. One that exists may be a mount, which can't be replaced.
 */
public final class ExportFolder implements AutoCloseable {
  /** It sorts first, so that a reader meets it before any rows. */
  static final String MARK = "0-unfinished-export-";

  private static final String WORK = "_temporary";
  private static final byte[] MARKS_TEXT =
      "This export has not finished, so rows may be missing. If it has died, delete the folder.\n"
          .getBytes(UTF_8);

  private final Buckets buckets;
  private final Place out;
  private final boolean isRenamed;

  /**
   * Noted before they are written, since a write that fails may still take effect. Newest first.
   */
  private final Deque<String> files = new ConcurrentLinkedDeque<>();

  private final Deque<String> marks = new ConcurrentLinkedDeque<>();
  private Place work;
  private boolean mayLackMark;
  private volatile boolean fileMayYetAppear;
  private boolean isWhole;

  /** Touches nothing but a new folder on a disk, which it makes. */
  public ExportFolder(Buckets buckets, Place out) {
    this.buckets = buckets;
    this.out = out;
    isRenamed = !out.isInBucket() && makes(Path.of(out.text()).toAbsolutePath().normalize());
    work = isRenamed ? out.resolve(WORK) : out;
  }

  static boolean isMark(String name) {
    return name.startsWith(MARK);
  }

  private static boolean makes(Path folder) {
    try {
      if (Files.isDirectory(folder)) {
        return false;
      }
      Files.createDirectories(folder.getParent());
      Files.createDirectory(Files.createDirectory(folder).resolve(WORK));
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Of two exports that start together, at most one finds the folder with only its own mark. */
  public void claim() {
    if (!isRenamed) {
      requireOnly(List.of()); // A mark would spoil a folder that is in use.
    }
    String mark = mark();
    requireOnly(List.of(isRenamed ? WORK : mark));
  }

  private void requireOnly(List<String> own) {
    if (!buckets.someIn(out, own.size() + 1).equals(own)) {
      throw FurrowException.badInput(out + " is not empty; name a new folder");
    }
  }

  private String mark() {
    String name = MARK + UUID.randomUUID() + ".parquet";
    marks.push(name);
    var _ = buckets.write(work.resolve(name), file -> save(MARKS_TEXT, file));
    return name;
  }

  private static Path save(byte[] content, Path file) {
    try {
      return Files.write(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** From any thread. All must have returned before the next two. */
  public <T> T write(String name, Function<Path, T> writer) {
    files.push(name);
    try {
      return buckets.write(work.resolve(name), writer);
    } catch (FurrowException e) {
      if (BucketUpload.isInDoubt(e)) {
        fileMayYetAppear = true;
      }
      throw e;
    }
  }

  /** Declares that every part is written. */
  public void finish(byte[] summary) {
    mayLackMark = true;
    buckets.delete(work.resolve(marks.getFirst()));
    var _ = write("_SUCCESS", file -> save(summary, file));
    if (isRenamed) {
      rename();
    }
    isWhole = true;
  }

  /** A folder can't replace the one that holds it. */
  private void rename() {
    Path target = Path.of(out.text()).toAbsolutePath().normalize();
    try {
      Path beside = target.resolveSibling("." + UUID.randomUUID());
      work = new Place(Files.move(Path.of(work.text()), beside, ATOMIC_MOVE).toString());
      Files.move(beside, target, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Unless it is whole, deletes what was written. The mark goes only once all else has. */
  @Override
  public void close() {
    if (isWhole) {
      return;
    }
    if (mayLackMark) {
      var _ = mark();
    }
    files.forEach(name -> buckets.delete(work.resolve(name)));
    if (!fileMayYetAppear) {
      marks.forEach(name -> buckets.delete(work.resolve(name)));
    }
    if (isRenamed) {
      Folders.delete(Path.of(work.text()));
    }
    buckets.cleanUp(); // After a signal, the process ends as soon as this returns.
  }
}
