package dev.furrow.timeline.wire;

import dev.furrow.core.Bytes;
import java.util.Arrays;

/** A piece of the encoded catalog as of {@code entry}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ImagePart(Bookmark entry, int totalBytes, byte[] bytes) {
  private static final int MAX_BYTES = 1 << 20;

  public static ImagePart of(Bookmark entry, byte[] image, int offset) {
    int from = Math.min(offset, image.length);
    int to = Math.min(from + MAX_BYTES, image.length);
    return new ImagePart(entry, image.length, Arrays.copyOfRange(image, from, to));
  }

  public byte[] encode() {
    Bytes.Writer out = new Bytes.Writer(bytes.length + 64).int8(Messages.VERSION);
    entry.writeTo(out);
    return out.varint(totalBytes).sized(bytes).toArray();
  }

  public static ImagePart decode(byte[] bytes) {
    Bytes.Reader in = new Bytes.Reader(bytes).expectVersion(Messages.VERSION, "a catalog's part");
    return new ImagePart(Bookmark.read(in), Math.toIntExact(in.varint()), in.sized());
  }
}
