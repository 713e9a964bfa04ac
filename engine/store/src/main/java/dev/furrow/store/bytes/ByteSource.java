package dev.furrow.store.bytes;

import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.NotResidentException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The bytes of an immutable file, wherever it is. Readers copy what they need and verify the copy,
 * so bytes that go bad after they were first read are still caught.
 */
public interface ByteSource extends AutoCloseable {
  int PAGE_BYTES = 4096;

  /** The most that is allocated on the word of a length that may be damaged. */
  int MAX_UNVERIFIED_BYTES = 512 << 10;

  Path path();

  long size();

  /** Reads eight bytes, which the caller must verify. */
  long word(long offset);

  /** Fills an array with words, which the caller must verify. */
  default void words(long offset, long[] target) {
    for (int i = 0; i < target.length; i++) {
      target[i] = word(offset + (long) Long.BYTES * i);
    }
  }

  /** Copies bytes, which the caller must verify. */
  void copy(long offset, byte[] target, int start, int length);

  /** Whether some bytes can be read without waiting. */
  boolean isResident(long offset, int length);

  /** A hint to start fetching some bytes. It does not wait for them. */
  void readAhead(long offset, long length);

  /** Reports damage, and returns the exception to throw. */
  CorruptStoreException damaged(String problem);

  /** Keeps the bytes readable until {@link #close}, even if the file is deleted. */
  void holdOpen();

  /** Later reads are refused as unavailable. */
  @Override
  void close();

  /** Appends bytes to a buffer and returns where they start, provided that they are intact. */
  default int copyVerified(
      long offset, int length, int checksum, Buffer target, boolean residentOnly) {
    if (length > MAX_UNVERIFIED_BYTES) {
      require(offset, length, residentOnly);
      expect(checksum, checksumInPieces(offset, length), offset);
    }
    int start = append(offset, length, target, residentOnly);
    expect(checksum, Buffer.checksum(target.bytes(), start, length), offset);
    return start;
  }

  private int checksumInPieces(long offset, int length) {
    CRC32C crc = new CRC32C();
    byte[] piece = new byte[16 * PAGE_BYTES];
    for (long at = offset, end = offset + length; at < end; at += piece.length) {
      int size = (int) Math.min(piece.length, end - at);
      var _ = request(at, (int) Math.min(2L * piece.length, end - at));
      copy(at, piece, 0, size);
      crc.update(piece, 0, size);
    }
    return (int) crc.getValue();
  }

  private void expect(int checksum, int found, long offset) {
    if (found != checksum) {
      throw damaged("a bad checksum at byte " + offset);
    }
  }

  /** Appends bytes, which the caller must verify, and returns where they start. */
  default int append(long offset, int length, Buffer target, boolean residentOnly) {
    require(offset, length, residentOnly);
    int start = target.claim(length);
    copy(offset, target.bytes(), start, length);
    return start;
  }

  /** Throws unless some bytes are in the file, and may be read now. */
  default void require(long offset, int length, boolean residentOnly) {
    if (!contains(offset, length)) {
      throw damaged("a bad length at byte " + offset);
    }
    if (residentOnly && !request(offset, length)) {
      throw new NotResidentException();
    }
  }

  default boolean contains(long offset, long length) {
    return offset >= 0 && length >= 0 && length <= size() - offset;
  }

  /** Whether some bytes are in memory. If not, they are asked for. */
  default boolean request(long offset, int length) {
    if (isResident(offset, length)) {
      return true;
    }
    readAhead(offset, length);
    return false;
  }

  /** Gets some bytes on their way, from disk or else into the cache, with a load from each page. */
  default long touchPages(long offset, int length) {
    long touched = 0;
    if (contains(offset, (long) length + Long.BYTES) && request(offset, length)) {
      long end = offset + Math.min(length, 4 * PAGE_BYTES);
      for (long at = offset & -Long.BYTES; at < end; at = (at | (PAGE_BYTES - 1)) + 1) {
        touched += word(at);
      }
    }
    return touched;
  }
}
