package dev.furrow.store;

import dev.furrow.core.FileDigests;
import java.util.List;

/**
 * The immutable files of one run or summary, as one copy describes them to another.
 *
 * @param files in hash order
 * @param codes how the table's dictionaries must start, for the files to mean the same
 */
public record FileSet(int tableId, List<File> files, List<Codes> codes) {
  /** One file, known by its bytes. */
  public record File(String sha256, long bytes) {}

  /** The first so many values of a column's dictionary. */
  public record Codes(int column, int size, long digest) {}

  /** Where files come from. It waits, and throws if it fails. */
  @FunctionalInterface
  public interface Source {
    /** At least one byte. */
    byte[] read(String sha256, long offset);
  }

  /** The same for the same files. */
  public String sha256() {
    return FileDigests.combined(files.stream().map(File::sha256));
  }

  public long bytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }
}
