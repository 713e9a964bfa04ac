package dev.furrow.server.http;

import static dev.furrow.server.http.Head.require;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one connection's bytes into heads and bodies, as far as its owner asks. Once it has thrown
 * {@link Head.Malformed}, it can only be released.
 *
 * <p>Netty's decoder keeps a dozen objects for a connection, and a request finds each of them out
 * of the processor's caches. See journal/serving-loop.md.
 */
final class RequestDecoder {
  private static final int MOST_SIZE_DIGITS = 15;

  /** Takes the next part of a body. If it throws, that part still counts as read. */
  @FunctionalInterface
  interface Sink {
    Sink NOWHERE = (_, _, _) -> {};

    void append(ByteBuf bytes, int from, int length);
  }

  /** What the next byte belongs to. */
  private enum Place {
    HEAD,
    BODY,
    CHUNK_SIZE,
    CHUNK,
    CHUNK_END,
    TRAILERS
  }

  private ByteBuf unread = Unpooled.EMPTY_BUFFER;
  private Place place = Place.HEAD;

  /** The bytes left of a body or a chunk, or that trailers may still take. */
  private long left;

  /** Takes over the buffer. */
  void add(ByteBuf bytes) {
    if (unread.isReadable()) {
      unread =
          ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
              bytes.alloc(), unread.discardSomeReadBytes(), bytes);
    } else {
      release();
      unread = bytes;
    }
  }

  boolean isInBody() {
    return place != Place.HEAD;
  }

  boolean hasUnread() {
    return unread.isReadable();
  }

  /** Null until all of it has come. Its body, even an empty one, must be read next. */
  @Nullable Head readHead() {
    // Some clients end a body with a blank line, which begins nothing.
    while (hasUnread() && !Head.isInTokens(unread.getByte(unread.readerIndex()))) {
      byte blank = unread.readByte();
      require(blank == '\r' || blank == '\n');
    }
    int start = unread.readerIndex();
    int lines = 0;
    int at = start;
    for (int next = afterLine(at); next != at + 2; next = afterLine(at)) {
      if (next < 0) {
        if (lines > 0) {
          parse(start, at, lines); // What is not HTTP may never send a blank line.
        }
        return null;
      }
      require(lines++ <= Head.MOST_HEADERS);
      at = next;
    }
    Head head = parse(start, at, lines);
    unread.readerIndex(at + 2);
    // A body may still follow, and the call would have been made without it.
    if (head.isPostWithoutLength()) {
      throw new Head.Malformed("a POST needs a Content-Length, which is 0 if it has no body");
    }
    left = head.bodyLength;
    place = left == Head.CHUNKED ? Place.CHUNK_SIZE : Place.BODY;
    return head;
  }

  private Head parse(int from, int to, int lines) {
    return Head.parse(ByteBufUtil.getBytes(unread, from, to - from), lines - 1);
  }

  /** Where the next line starts, or -1 if this one has not ended. */
  private int afterLine(int from) {
    int limit = unread.readerIndex() + Head.MOST_BYTES;
    int feed = unread.indexOf(from, Math.min(unread.writerIndex(), limit), (byte) '\n');
    if (feed < 0) {
      require(unread.writerIndex() < limit);
      return -1;
    }
    require(feed > from && unread.getByte(feed - 1) == '\r');
    return feed + 1;
  }

  /** Passes on what has come of the body, and returns whether that was its end. */
  boolean readBody(Sink sink) {
    while (place != Place.HEAD) {
      boolean isData = place == Place.BODY || place == Place.CHUNK;
      if (!(isData ? readData(sink) : readLineOfChunks())) {
        return false;
      }
    }
    return true;
  }

  private boolean readData(Sink sink) {
    int from = unread.readerIndex();
    int length = (int) Math.min(left, unread.readableBytes());
    if (length > 0) {
      left -= length;
      sink.append(unread.skipBytes(length), from, length);
    }
    if (left == 0) {
      place = place == Place.BODY ? Place.HEAD : Place.CHUNK_END;
    }
    return left == 0;
  }

  private boolean readLineOfChunks() {
    int end = afterLine(unread.readerIndex());
    if (end < 0) {
      return false;
    }
    byte[] line = new byte[end - unread.readerIndex()];
    unread.readBytes(line);
    if (place == Place.CHUNK_SIZE) {
      long size = chunkSize(line);
      place = size > 0 ? Place.CHUNK : Place.TRAILERS;
      left = size > 0 ? size : Head.MOST_BYTES;
    } else if (line.length == 2) {
      place = place == Place.CHUNK_END ? Place.CHUNK_SIZE : Place.HEAD;
    } else {
      left -= Head.nextLine(line, Head.tokenEnd(line, 0, ':'));
      require(place == Place.TRAILERS && left >= 0);
    }
    return true;
  }

  private static long chunkSize(byte[] line) {
    long size = 0;
    int at = 0;
    for (; HexFormat.isHexDigit(line[at]); at++) {
      size = 16 * size + HexFormat.fromHexDigit(line[at]);
    }
    require(at > 0 && at <= MOST_SIZE_DIGITS);
    while (line[at] == ' ' || line[at] == '\t') {
      at++;
    }
    require(line[at] == ';' || line[at] == '\r');
    // Nothing here has a use for an extension, and a proxy may read on to the end of a quoted one.
    int quotes = 0;
    for (int end = Head.nextLine(line, at); at < end; at++) {
      require(line[at] != '\\');
      quotes += line[at] == '"' ? 1 : 0;
    }
    require(quotes % 2 == 0);
    return size;
  }

  /** Drops what is unread. */
  void release() {
    unread.release();
    unread = Unpooled.EMPTY_BUFFER;
  }
}
