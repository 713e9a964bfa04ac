package dev.furrow.core;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Splits the commonest kind of JSON message into its members: one short object of single values, in
 * ASCII and without escapes. Setting up a general parser costs more than this does in all. It
 * declines anything else, valid or not, and the caller then turns to Jackson. Not thread-safe.
 */
public final class FlatJson {
  /** What a member's value is. */
  public enum Kind {
    TEXT,
    NUMBER,
    TRUE,
    FALSE,
    NULL,
    /** Only where the constructor allows some. See {@link #object}. */
    OBJECT
  }

  private static final int MAX_BYTES = 16 << 10;
  private static final int MAX_NUMBER_BYTES = 64;
  private static final int MAX_OTHER_NAMES = 256;
  private static final int MAX_LEAD_BYTES = 256;
  private static final int DECLINED = -1;
  private static final int END = 16;
  private static final int KIND = 32;
  private static final int NUMBER = 40;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;
  private static final Kind[] KINDS = Kind.values();
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long TRUE = word("true");
  private static final long FALSE = word("false");
  private static final long NULL = word("null");

  /** Zeros after the message stop every scan, and there is room to read two words from any byte. */
  private static final int PADDING = 2 * Long.BYTES + 1;

  private static final class Name {
    final String text;
    final int index;
    final int number;

    /** What stood between the last separator and this name's value, as in {@code "id": }. */
    byte[] lead = {};

    /**
     * The lead's first two words, and which of their bits count. Nothing matches these at first.
     */
    long first = -1;

    long firstMask;
    long second;
    long secondMask;

    /** Messages tend to keep their order, so this is the first guess for the next name. */
    Name next = this;

    long lastSeenIn;

    Name(String text, int index, int number) {
      this.number = number;
      this.text = text;
      this.index = index;
    }

    void learnLead(byte[] json, int from, int to) {
      lead = Arrays.copyOfRange(json, from, to);
      firstMask = mask(lead.length);
      secondMask = mask(lead.length - Long.BYTES);
      first = word(json, from) & firstMask;
      second = word(json, from + Long.BYTES) & secondMask;
    }

    boolean leadsAt(byte[] json, int at) {
      return (word(json, at) & firstMask) == first
          && (word(json, at + Long.BYTES) & secondMask) == second
          && (lead.length <= 2 * Long.BYTES
              || Arrays.equals(
                  json, at, Math.min(at + lead.length, json.length), lead, 0, lead.length));
    }
  }

  private final List<String> wanted;
  private final List<FlatJson> inner;
  private final Map<String, Name> known = new HashMap<>();
  private final Name opening = new Name("", -1, -1);
  private final List<Name> byNumber = new ArrayList<>();

  /**
   * Each as a number, since storing a reference costs the collector something. From the lowest bit:
   * its value's start and end in 16 bits each, its kind in 8, and its name's number.
   */
  private final long[] members;

  /** For each member, its {@link #index}. */
  private final int[] indexes;

  /** A copy of the message. */
  private byte[] json = {};

  private long messages;
  private int objects;
  private int size;
  private boolean hasNewNames;

  /** Takes the names that {@link #index} is to know. */
  public FlatJson(List<String> wanted) {
    this(wanted, 0);
  }

  /** The same, for messages in which up to so many values are themselves such objects. */
  public FlatJson(List<String> wanted, int objects) {
    inner = Stream.generate(() -> new FlatJson(List.of())).limit(objects).toList();
    this.wanted = wanted;
    int most = wanted.size() + MAX_OTHER_NAMES;
    members = new long[most];
    indexes = new int[most];
  }

  /** False if the message is not of the plain kind, or has a name twice. */
  public boolean split(byte[] message, int offset, int length) {
    if (length > MAX_BYTES) {
      size = 0;
      return false;
    }
    if (json.length < length + PADDING) {
      json = new byte[2 * length + PADDING];
    }
    System.arraycopy(message, offset, json, 0, length);
    WORDS.set(json, length, 0L);
    if (wanted.isEmpty() && known.size() == members.length) {
      forgetNames();
    }
    long number = ++messages;
    byte[] bytes = json;
    int before = size;
    size = 0;
    objects = 0;
    hasNewNames = false;
    int at = skipSpace(0);
    if (bytes[at] != '{') {
      return false;
    }
    int count = 0;
    Name name = opening;
    do {
      if (!name.next.leadsAt(bytes, ++at) && !learnNext(name, at)) {
        return false;
      }
      name = name.next;
      at += name.lead.length;
      long value = value(bytes, bytes[at] > ' ' ? at : skipSpace(at));
      if (value < 0 || name.lastSeenIn == number || count == members.length) {
        return false;
      }
      name.lastSeenIn = number;
      indexes[count] = name.index;
      members[count++] = value | (long) name.number << NUMBER;
      at = endOf(value) + (value >>> KIND == 0 ? 1 : 0);
      at = bytes[at] > ' ' ? at : skipSpace(at);
    } while (bytes[at] == ',');
    if (bytes[at] != '}' || skipSpace(at + 1) != length) {
      return false;
    }
    size = count;
    hasNewNames |= count != before;
    return true;
  }

  /** False only if the message has the names of the one before, and that was split too. */
  public boolean hasNewNames() {
    return hasNewNames;
  }

  /** Where no name is wanted more than another, the first ones must not keep later ones out. */
  private void forgetNames() {
    known.clear();
    byNumber.clear();
    opening.next = opening;
  }

  public int size() {
    return size;
  }

  public String name(int member) {
    return byNumber.get((int) (members[member] >>> NUMBER)).text;
  }

  /** The place of the member's name among the wanted ones, or -1. */
  public int index(int member) {
    return indexes[member];
  }

  public Kind kind(int member) {
    return KINDS[(byte) (members[member] >>> KIND)];
  }

  public int length(int member) {
    return endOf(members[member]) - start(member);
  }

  /** The whole message, which the next one overwrites. */
  public byte[] bytes() {
    return json;
  }

  /** Where in {@link #bytes} the value starts, after any quote. */
  public int start(int member) {
    return (char) members[member];
  }

  public String text(int member) {
    return new String(json, start(member), length(member), US_ASCII);
  }

  /** The members of a value that is an object. */
  public FlatJson object(int member) {
    int earlier = 0;
    for (int before = 0; before < member; before++) {
      earlier += kind(before) == Kind.OBJECT ? 1 : 0;
    }
    return inner.get(earlier);
  }

  private boolean learnNext(Name previous, int from) {
    int start = skipSpace(from) + 1;
    int end = json[start - 1] == '"' ? endOfText(json, start) : DECLINED;
    if (end == DECLINED) {
      return false;
    }
    int colon = skipSpace(end + 1);
    if (json[colon] != ':' || colon - from > MAX_LEAD_BYTES) {
      return false;
    }
    String text = new String(json, start, end - start, US_ASCII);
    Name name = known.get(text);
    if (name == null) {
      name = new Name(text, wanted.indexOf(text), byNumber.size());
      if (name.index < 0 && known.size() >= members.length) {
        return false;
      }
      known.put(text, name);
      byNumber.add(name);
    }
    name.learnLead(json, from, json[colon + 1] == ' ' ? colon + 2 : colon + 1);
    previous.next = name;
    hasNewNames = true;
    return true;
  }

  /** Describes the value as {@link #members} does, or is negative. */
  private long value(byte[] bytes, int start) {
    int first = bytes[start];
    if (first == '"') {
      return describe(Kind.TEXT, start + 1, endOfText(bytes, start + 1));
    }
    return first <= '9' ? describe(Kind.NUMBER, start, endOfNumber(bytes, start)) : other(start);
  }

  private long other(int start) {
    return switch (json[start]) {
      case 't' -> describe(Kind.TRUE, start, endOfLiteral(start, TRUE, 4));
      case 'f' -> describe(Kind.FALSE, start, endOfLiteral(start, FALSE, 5));
      case 'n' -> describe(Kind.NULL, start, endOfLiteral(start, NULL, 4));
      case '{' -> describe(Kind.OBJECT, start, endOfObject(start));
      default -> DECLINED;
    };
  }

  /** An end that is {@link #DECLINED} makes it negative. */
  @SuppressWarnings("EnumOrdinal") // A text's is 0.
  private static long describe(Kind kind, int start, int end) {
    return (long) kind.ordinal() << KIND | (long) end << END | start;
  }

  private static int endOf(long member) {
    return (char) (member >>> END);
  }

  /** It takes 16 bytes at a time, so that no branch depends on the length of a short text. */
  private static int endOfText(byte[] bytes, int start) {
    for (int at = start; ; at += 2 * Long.BYTES) {
      int first = Long.numberOfTrailingZeros(stopsOfText(word(bytes, at)));
      int second = Long.numberOfTrailingZeros(stopsOfText(word(bytes, at + Long.BYTES)));
      int plain = (first + (second & -(first >>> 6))) >>> 3;
      if (plain < 2 * Long.BYTES) {
        return bytes[at + plain] == '"' ? at + plain : DECLINED;
      }
    }
  }

  /** The first mark is at a quote, a backslash, a control or what is not ASCII. */
  private static long stopsOfText(long word) {
    // Flipping one bit puts the quote among the controls.
    long quotesAndControls = (word ^ (2 * ONES)) - '!' * ONES;
    long backslashes = (word ^ ('\\' * ONES)) - ONES;
    return (quotesAndControls | backslashes | word) & HIGH_BITS;
  }

  /** A brace within a text cuts that text short, so the inner splitter then declines. */
  private int endOfObject(int start) {
    if (objects == inner.size()) {
      return DECLINED;
    }
    int last = start;
    while (json[last] != '}' && json[last] != 0) {
      last++;
    }
    return inner.get(objects++).split(json, start, last + 1 - start) ? last + 1 : DECLINED;
  }

  private int endOfLiteral(int start, long literal, int length) {
    return (word(json, start) & mask(length)) == literal ? start + length : DECLINED;
  }

  /** Declines a leading zero. It stops before an exponent, which then declines the message. */
  private static int endOfNumber(byte[] json, int start) {
    int digits = json[start] == '-' ? start + 1 : start;
    int end = endOfDigits(json, digits);
    if (((digits + 1 - end) & ((json[digits] ^ '0') - 1)) < 0) {
      return DECLINED;
    }
    if (end != DECLINED && json[end] == '.') {
      end = endOfDigits(json, end + 1);
    }
    return end - start > MAX_NUMBER_BYTES ? DECLINED : end;
  }

  private static int endOfDigits(byte[] json, int start) {
    for (int at = start; ; at += Long.BYTES) {
      long word = word(json, at);
      long others = ((word - '0' * ONES) | (word + (0x7F - '9') * ONES) | word) & HIGH_BITS;
      if (others != 0) {
        int end = at + (Long.numberOfTrailingZeros(others) >>> 3);
        return end == start ? DECLINED : end;
      }
    }
  }

  private static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  private static long word(String text) {
    return word(Arrays.copyOf(text.getBytes(US_ASCII), Long.BYTES), 0);
  }

  /** Selects so many of a word's first bytes. */
  private static long mask(int bytes) {
    return bytes >= Long.BYTES ? -1 : (1L << (8 * Math.max(0, bytes))) - 1;
  }

  private int skipSpace(int start) {
    int at = start;
    while (json[at] == ' ' || json[at] == '\n' || json[at] == '\r' || json[at] == '\t') {
      at++;
    }
    return at;
  }
}
