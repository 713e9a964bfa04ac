package dev.furrow.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * A request's line and headers (RFC 9112), kept as the bytes that came. Whatever a proxy might take
 * for another request, or another length, is refused.
 */
final class Head {
  static final int MOST_BYTES = 12 << 10;
  static final int MOST_HEADERS = 100;

  /** In place of the length of a body that comes in chunks. */
  static final long CHUNKED = -1;

  private static final String VERSION = " HTTP/1.";
  private static final int LONGEST_URI = 4 << 10;
  private static final int MOST_DIGITS = 18;
  private static final boolean[] IN_TOKENS = new boolean[256];

  static {
    for (char letter = '!'; letter <= '~'; letter++) {
      IN_TOKENS[letter] = "\"(),/:;<=>?@[\\]{}".indexOf(letter) < 0;
    }
  }

  /** Stands for one that could not be read, or is needed no more. */
  static final Head NONE = parse("GET / HTTP/1.1\r\n".getBytes(ISO_8859_1), 0);

  /** Nothing that follows on the connection can be told apart. */
  static final class Malformed extends FurrowException {
    private static final long serialVersionUID = 1;

    Malformed() {
      this(
          "the request is not valid HTTP, or its head is too long or has over %d lines"
              .formatted(MOST_HEADERS));
    }

    Malformed(String message) {
      super(ErrorCode.BAD_INPUT, message);
    }
  }

  final String method;
  final String uri;
  final boolean isHttp10;
  final long bodyLength;
  private final byte[] bytes;

  /** For each header its start and its colon, and then the end of the last. */
  private final int[] marks;

  /** A bit for the length of each name, which settles most searches for a header that is absent. */
  private long nameLengths;

  /**
   * @param lines one more than {@code headers}, each with its CRLF, which has its only LF
   */
  static Head parse(byte[] lines, int headers) {
    return new Head(lines, headers);
  }

  private Head(byte[] lines, int headers) {
    bytes = lines;
    int methodEnd = tokenEnd(lines, 0, ' ');
    int at = methodEnd + 1;
    while ((lines[at] & 0xff) > ' ' && lines[at] != 0x7f) {
      at++;
    }
    method = text(0, methodEnd);
    uri = text(methodEnd + 1, at);
    for (int i = 0; i < VERSION.length(); i++) {
      require(lines[at++] == VERSION.charAt(i));
    }
    isHttp10 = lines[at] == '0';
    require(!uri.isEmpty() && uri.length() <= LONGEST_URI);
    require((isHttp10 || lines[at] == '1') && lines[at + 2] == '\n');
    at += 3;
    marks = new int[2 * headers + 1];
    for (int header = 0; header < headers; header++) {
      int colon = tokenEnd(lines, at, ':');
      marks[2 * header] = at;
      marks[2 * header + 1] = colon;
      nameLengths |= 1L << (colon - at);
      at = nextLine(lines, colon);
    }
    marks[2 * headers] = at;
    bodyLength = readBodyLength();
  }

  static boolean isInTokens(byte letter) {
    return IN_TOKENS[letter & 0xff];
  }

  /** The place of {@code follower}, which must come after a token. */
  static int tokenEnd(byte[] line, int from, char follower) {
    int at = from;
    while (isInTokens(line[at])) {
      at++;
    }
    require(at > from && line[at] == follower);
    return at;
  }

  /** The rest of this line may have no control character but tabs. */
  static int nextLine(byte[] line, int from) {
    int at = from;
    while (((line[at] & 0xff) >= ' ' && line[at] != 0x7f) || line[at] == '\t') {
      at++;
    }
    require(line[at] == '\r' && line[at + 1] == '\n');
    return at + 2;
  }

  static void require(boolean isValid) {
    if (!isValid) {
      throw new Malformed();
    }
  }

  private long readBodyLength() {
    String length = only("content-length");
    if (only("transfer-encoding") instanceof String coding) {
      require(length == null && !isHttp10 && coding.equalsIgnoreCase("chunked"));
      return CHUNKED;
    }
    if (length == null) {
      return 0;
    }
    require(!length.isEmpty() && length.length() <= MOST_DIGITS);
    long number = 0;
    for (int i = 0; i < length.length(); i++) {
      int digit = length.charAt(i) - '0';
      require(digit >= 0 && digit <= 9);
      number = 10 * number + digit;
    }
    return number;
  }

  boolean isPostWithoutLength() {
    return bodyLength == 0 && method.equals("POST") && header("content-length") == null;
  }

  boolean keepsAlive() {
    return !lists("connection", "close") && (!isHttp10 || lists("connection", "keep-alive"));
  }

  /** Whether its sender waits for a 100 before it sends the body. */
  boolean holdsBodyBack() {
    return !isHttp10 && lists("expect", "100-continue");
  }

  /** What it takes on the heap, besides a fixed part. */
  int weight() {
    return bytes.length + uri.length() + Integer.BYTES * marks.length;
  }

  /** The first of that name, in whatever case. */
  @Nullable String header(String name) {
    int mark = find(name, 0);
    return mark < 0 ? null : valueAt(mark);
  }

  private @Nullable String only(String name) {
    int mark = find(name, 0);
    require(mark < 0 || find(name, mark + 2) < 0);
    return mark < 0 ? null : valueAt(mark);
  }

  private boolean lists(String name, String item) {
    for (int mark = find(name, 0); mark >= 0; mark = find(name, mark + 2)) {
      for (String listed : valueAt(mark).split(",", -1)) {
        if (listed.trim().equalsIgnoreCase(item)) {
          return true;
        }
      }
    }
    return false;
  }

  private int find(String name, int fromMark) {
    if (((nameLengths >>> name.length()) & 1) != 0) {
      for (int mark = fromMark; mark + 1 < marks.length; mark += 2) {
        if (marks[mark + 1] - marks[mark] == name.length() && isNamed(marks[mark], name)) {
          return mark;
        }
      }
    }
    return -1;
  }

  private boolean isNamed(int start, String name) {
    for (int i = 0; i < name.length(); i++) {
      if (AsciiString.toLowerCase((char) bytes[start + i])
          != AsciiString.toLowerCase(name.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  private String valueAt(int mark) {
    int from = marks[mark + 1] + 1;
    return text(bytes[from] == ' ' ? from + 1 : from, marks[mark + 2] - 2).trim();
  }

  private String text(int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1);
  }
}
