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

  /** By member. Numbers, since storing a reference costs the collector something. */
  private final int[] names;

  private final int[] indexes;
  private final byte[] kinds;
  private final int[] starts;
  private final int[] ends;

  /** A copy of the message. */
  private byte[] json = {};

  private long messages;
  private int objects;
  private int size;

  /** Takes the names that {@link #index} is to know. */
  public FlatJson(List<String> wanted) {
    this(wanted, 0);
  }

  /** The same, for messages in which up to so many values are themselves such objects. */
  public FlatJson(List<String> wanted, int objects) {
    inner = Stream.generate(() -> new FlatJson(List.of())).limit(objects).toList();
    this.wanted = wanted;
    int most = wanted.size() + MAX_OTHER_NAMES;
    names = new int[most];
    indexes = new int[most];
    kinds = new byte[most];
    starts = new int[most];
    ends = new int[most];
  }

  /** False if the message is not of the plain kind, or has a name twice. */
  public boolean split(byte[] message, int offset, int length) {
    if (length > MAX_BYTES) {
      return false;
    }
    if (json.length < length + PADDING) {
      json = new byte[2 * length + PADDING];
    }
    System.arraycopy(message, offset, json, 0, length);
    WORDS.set(json, length, 0L);
    if (wanted.isEmpty() && known.size() == names.length) {
      forgetNames();
    }
    messages++;
    size = 0;
    objects = 0;
    int at = skipSpace(0);
    if (json[at] != '{') {
      return false;
    }
    Name name = opening;
    do {
      if (!name.next.leadsAt(json, at + 1) && !learnNext(name, at + 1)) {
        return false;
      }
      name = name.next;
      at = member(name, at + 1 + name.lead.length);
    } while (at != DECLINED && json[at] == ',');
    return at != DECLINED && json[at] == '}' && skipSpace(at + 1) == length;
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
    return byNumber.get(names[member]).text;
  }

  /** The place of the member's name among the wanted ones, or -1. */
  public int index(int member) {
    return indexes[member];
  }

  public Kind kind(int member) {
    return KINDS[kinds[member]];
  }

  public int length(int member) {
    return ends[member] - starts[member];
  }

  /** The whole message, which the next one overwrites. */
  public byte[] bytes() {
    return json;
  }

  /** Where in {@link #bytes} the value starts, after any quote. */
  public int start(int member) {
    return starts[member];
  }

  public String text(int member) {
    return new String(json, starts[member], length(member), US_ASCII);
  }

  /** The members of a value that is an object. */
  public FlatJson object(int member) {
    int earlier = 0;
    for (int before = 0; before < member; before++) {
      earlier += kind(before) == Kind.OBJECT ? 1 : 0;
    }
    return inner.get(earlier);
  }

  /** Returns where the token after the value starts. */
  private int member(Name name, int valueStart) {
    if (name.lastSeenIn == messages || size == names.length) {
      return DECLINED;
    }
    name.lastSeenIn = messages;
    names[size] = name.number;
    indexes[size] = name.index;
    int end = value(skipSpace(valueStart));
    return end == DECLINED ? DECLINED : skipSpace(end);
  }

  private boolean learnNext(Name previous, int from) {
    int start = skipSpace(from) + 1;
    int end = json[start - 1] == '"' ? endOfText(start) : DECLINED;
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
      if (name.index < 0 && known.size() >= names.length) {
        return false;
      }
      known.put(text, name);
      byNumber.add(name);
    }
    name.learnLead(json, from, json[colon + 1] == ' ' ? colon + 2 : colon + 1);
    previous.next = name;
    return true;
  }

  private int value(int start) {
    return switch (json[start]) {
      case '"' -> {
        int end = add(Kind.TEXT, start + 1, endOfText(start + 1));
        yield end == DECLINED ? DECLINED : end + 1;
      }
      case 't' -> add(Kind.TRUE, start, endOfLiteral(start, TRUE, 4));
      case 'f' -> add(Kind.FALSE, start, endOfLiteral(start, FALSE, 5));
      case 'n' -> add(Kind.NULL, start, endOfLiteral(start, NULL, 4));
      case '{' -> add(Kind.OBJECT, start, endOfObject(start));
      default -> add(Kind.NUMBER, start, endOfNumber(start));
    };
  }

  @SuppressWarnings("EnumOrdinal") // Storing a byte costs the collector nothing.
  private int add(Kind kind, int start, int end) {
    kinds[size] = (byte) kind.ordinal();
    starts[size] = start;
    ends[size++] = end;
    return end;
  }

  /** Looks at eight bytes at a time for a quote, a backslash, a control or what is not ASCII. */
  private int endOfText(int start) {
    for (int at = start; ; at += Long.BYTES) {
      long word = word(json, at);
      long quotes = (word ^ ('"' * ONES)) - ONES;
      long backslashes = (word ^ ('\\' * ONES)) - ONES;
      long stops = (quotes | backslashes | (word - ' ' * ONES) | word) & HIGH_BITS;
      if (stops != 0) {
        int end = at + (Long.numberOfTrailingZeros(stops) >>> 3);
        return json[end] == '"' ? end : DECLINED;
      }
    }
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

  /** Stops before an exponent or at a leading zero, and what follows then declines the message. */
  private int endOfNumber(int start) {
    int digits = json[start] == '-' ? start + 1 : start;
    int end = json[digits] == '0' ? digits + 1 : endOfDigits(digits);
    if (end != DECLINED && json[end] == '.') {
      end = endOfDigits(end + 1);
    }
    return end - start > MAX_NUMBER_BYTES ? DECLINED : end;
  }

  private int endOfDigits(int start) {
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

  private int skipSpace(int at) {
    return json[at] > ' ' ? at : endOfSpace(at);
  }

  private int endOfSpace(int start) {
    int at = start;
    while (json[at] == ' ' || json[at] == '\n' || json[at] == '\r' || json[at] == '\t') {
      at++;
    }
    return at;
  }
}
