package dev.furrow.store.manifest;

import dev.furrow.core.Bytes;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.FileOutput;
import dev.furrow.store.segment.SegmentInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a store's {@link Manifest} as a series of edits, so that a change costs the same however
 * many segments there are. One thread at a time writes it.
 *
 * <p>The file is a checksum, the byte {@link #EDITS}, and edits. An edit is its length and
 * checksum, in four bytes each; a bit for each segment so far, set if that goes; and a manifest
 * that lists only the new segments. A snapshot, and a store that an older release wrote, has a
 * plain manifest.
 *
 * <ul>
 *   <li>An edit is <i>torn</i>, <i>whole</i> or <i>confirmed</i>. It is appended and synced, and
 *       only then does the file's checksum move on to cover it, with a second sync.
 *   <li>That checksum always ends with an edit. So a bad edit before there is damage, and a bad one
 *       after it was never acted on.
 *   <li>Only a file that this object has written without a failure is appended to. Any other is
 *       replaced by a rename, so hard links to a closed store's files never change.
 * </ul>
 */
final class ManifestFile {
  /** In the place of a plain manifest's version, so that older releases refuse it as newer. */
  private static final int EDITS = 64;

  private static final int FIRST_EDIT = Integer.BYTES + 1;
  private static final int EDIT_HEADER = 2 * Integer.BYTES;

  /** The file starts over once it has doubled, and grown by this much more. */
  private static final int SPARE_BYTES = 256 << 10;

  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private @Nullable Manifest written;
  private long size;
  private long limit;

  ManifestFile(Path path) {
    this.path = path;
  }

  /** A process that was killed may have left a whole edit unsynced, which is about to be used. */
  void sync() throws IOException {
    if (Files.isRegularFile(path)) {
      try (FileChannel file = FileChannel.open(path)) {
        file.force(false);
      }
    }
  }

  /** The files that it lists must be synced, and their names too. */
  void write(Manifest next) throws IOException {
    Manifest last = written;
    written = null;
    if (last != null && size < limit && path.toFile().length() == size) {
      append(edit(last.segments(), next));
    } else {
      startOver(edit(List.of(), next));
    }
    written = next;
  }

  private void append(byte[] edit) throws IOException {
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
      put(edit, file, size);
      file.force(false);
      size += edit.length;
      checksum.update(edit);
      put(head().toArray(), file, 0);
      file.force(false);
    }
  }

  private static void put(byte[] bytes, FileChannel file, long offset) throws IOException {
    for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
      file.write(rest, offset + rest.position());
    }
  }

  private void startOver(byte[] edit) throws IOException {
    checksum.reset();
    checksum.update(EDITS);
    checksum.update(edit);
    byte[] bytes = head().raw(edit, 0, edit.length).toArray();
    Path draft = path.resolveSibling(path.getFileName() + ".draft");
    Files.deleteIfExists(draft);
    try (FileOutput out = new FileOutput(draft)) {
      out.buffer().append(bytes, 0, bytes.length);
      out.sync();
    }
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    Folder.syncFolder(path.resolveSibling("."));
    size = bytes.length;
    limit = 2 * size + SPARE_BYTES;
  }

  private Bytes.Writer head() {
    return new Bytes.Writer().int32((int) checksum.getValue()).int8(EDITS);
  }

  private static byte[] edit(List<SegmentInfo> before, Manifest next) {
    List<SegmentInfo> after = next.segments();
    BitSet gone = new BitSet();
    int kept = 0;
    for (int i = 0; i < before.size(); i++) {
      if (kept < after.size() && before.get(i).equals(after.get(kept))) {
        kept++;
      } else {
        gone.set(i);
      }
    }
    Manifest news = listing(next, after.subList(kept, after.size()));
    byte[] body = new Bytes.Writer().sized(gone.toByteArray()).sized(news.encode()).toArray();
    return new Bytes.Writer()
        .int32(body.length)
        .int32(Buffer.checksum(body, 0, body.length))
        .raw(body, 0, body.length)
        .toArray();
  }

  private static Manifest listing(Manifest manifest, List<SegmentInfo> segments) {
    return manifest.with(manifest.closedAt(), segments, manifest.dictionaries());
  }

  /** Like {@link Manifest#decode}, for either form. */
  static @Nullable Manifest decode(byte[] bytes, Folder folder) {
    if (bytes.length < FIRST_EDIT || bytes[Integer.BYTES] != EDITS) {
      return Manifest.decode(bytes, folder);
    }
    int confirmed = new Bytes.Reader(bytes).int32();
    CRC32C soFar = new CRC32C();
    soFar.update(EDITS);
    boolean isSound = false;
    List<SegmentInfo> segments = new ArrayList<>();
    Manifest last = Manifest.EMPTY;
    for (int at = FIRST_EDIT; bodyAt(at, bytes) instanceof Bytes.Reader body; ) {
      int length = EDIT_HEADER + body.remaining();
      soFar.update(bytes, at, length);
      at += length;
      isSound |= (int) soFar.getValue() == confirmed;
      BitSet gone = BitSet.valueOf(body.sized());
      for (int i = gone.length() - 1; i >= 0; i = gone.previousSetBit(i - 1)) {
        segments.remove(i);
      }
      last = Manifest.decode(body.sized(), folder);
      if (last == null) {
        return null;
      }
      segments.addAll(last.segments());
    }
    return isSound ? listing(last, segments) : null;
  }

  /** Null unless a whole edit starts there. */
  private static Bytes.@Nullable Reader bodyAt(int at, byte[] bytes) {
    int start = at + EDIT_HEADER;
    if (start > bytes.length) {
      return null;
    }
    Bytes.Reader header = new Bytes.Reader(ByteBuffer.wrap(bytes, at, EDIT_HEADER));
    int length = header.int32();
    boolean isWhole =
        length > 0
            && length <= bytes.length - start
            && header.int32() == Buffer.checksum(bytes, start, length);
    return isWhole ? new Bytes.Reader(ByteBuffer.wrap(bytes, start, length)) : null;
  }
}
