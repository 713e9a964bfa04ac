package dev.furrow.store.bytes;

import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.FileSet;
import java.nio.file.Path;
import java.util.List;

/** A file in the archive. Its damage fails a read, but says nothing of the copy that made it. */
public record ArchivedFile(FileSet.File file, ArchiveCache cache) implements ByteSource {
  /** Within the archive. */
  @Override
  public Path path() {
    return Path.of("archive:files", file.sha256());
  }

  @Override
  public long size() {
    return file.bytes();
  }

  @Override
  public long word(long offset) {
    long[] word = new long[1];
    words(offset, word);
    return word[0];
  }

  @Override
  public void words(long offset, long[] target) {
    byte[] bytes = new byte[Long.BYTES * target.length];
    copy(offset, bytes, 0, bytes.length);
    for (int i = 0; i < target.length; i++) {
      target[i] = Buffer.longAt(bytes, Long.BYTES * i);
    }
  }

  @Override
  public void copy(long offset, byte[] target, int start, int length) {
    require(offset, length, /* residentOnly= */ false);
    cache.copy(file, offset, target, start, length);
  }

  /** Up to so many bytes, unverified, for a caller that wants all of the file once. */
  public byte[] readUncached(long offset, int most) {
    return cache.readUncached(file, offset, most);
  }

  /** Reads all of it, and throws unless it has its SHA-256. */
  public void verify() {
    FileSet.Source source = cache.sourceOf(List.of(file));
    for (long at = 0; at < size(); ) {
      at += source.read(file.sha256(), at).length;
    }
  }

  /** Whether the cache has the bytes, which may still take a read of the node's disk. */
  @Override
  public boolean isResident(long offset, int length) {
    return cache.has(file, offset, length);
  }

  @Override
  public void readAhead(long offset, long length) {
    if (offset >= 0 && offset < size()) {
      cache.readAhead(file, offset, length);
    }
  }

  @Override
  public CorruptStoreException damaged(String problem) {
    cache.distrust(file.sha256());
    return new CorruptStoreException(path(), problem);
  }

  @Override
  public void holdOpen() {}

  @Override
  public void close() {}
}
