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
  public record File(String sha256, long bytes) {
    private static final String DERIVED = "crc32c-";

    /**
     * One that is never kept for long and is verified at each read, such as a summary. It goes by a
     * checksum, since a SHA-256 would cost a tenth as much again as making it.
     */
    public static File derived(long checksum, long bytes) {
      return new File(DERIVED + Long.toHexString(checksum) + "-" + bytes, bytes);
    }

    public boolean goesByChecksum() {
      return sha256.startsWith(DERIVED);
    }
  }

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
