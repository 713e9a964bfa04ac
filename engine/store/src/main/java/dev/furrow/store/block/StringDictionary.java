package dev.furrow.store.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Texts;
import dev.furrow.store.Dictionary;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A dictionary that the store's one writer extends while others read it.
 *
 * <p>It takes a field's first values as they come. After those, each value that is seen again earns
 * room for a few more, so a field whose values never repeat does not fill it.
 *
 * <p>So while memory lasts, the log alone decides the codes, and all copies have the same. For that
 * a store saves the {@link State} of exactly the entry that it saves.
 *
 * <p>All its memory counts toward a budget. While that has room, it is also {@linkplain #furnish
 * furnished} for speed.
 *
 * <p>A value that no row has may be {@linkplain #forget forgotten}: files then have only its hash.
 * If it comes again it gets its old code, so it does not matter when each copy forgets it.
 *
 * <p>The values lie end to end in one array, each after four bytes: its length and whether it was
 * seen again in the first, and then its code.
 */
public final class StringDictionary implements Dictionary {
  public static final int NO_CODE = -1;

  /** As many as a field of kinds or states has, which gains the most from codes. */
  public static final int FEW_VALUES = 32;

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MAX_VALUE_BYTES = 64;
  private static final int FIRST_VALUES = 1024;
  private static final int EARNED_BY_REPEAT = 8;

  private static final int HEADER = Integer.BYTES;
  private static final int LENGTH = 0x7F;
  private static final int SEEN_AGAIN = 0x80;

  /** In the place of the length of a value that has only its hash, in eight bytes. */
  private static final int ONLY_HASH = LENGTH;

  /** The text of such a value. No filter's literal is this object. */
  private static final String NO_TEXT = String.valueOf(new char[] {'?'});

  /** What an interned string takes besides its characters. */
  private static final int STRING_BYTES = 64;

  // Shared by all empty dictionaries. The first value replaces them.
  private static final byte[] NO_VALUES = new byte[Buffer.SLACK];
  private static final int[] NO_SLOTS = new int[2];

  private static final int TAG_BITS = 7;
  private static final int TAG = (1 << TAG_BITS) - 1;

  /** An index of up to this many slots is kept sparse, since a second probe is mispredicted. */
  private static final int SPARSE_SLOTS = 8192;

  // Whoever sees a slot or the size also sees the value in the arrays read after it.
  private volatile byte[] values = NO_VALUES;
  private volatile int[] starts = {};
  private volatile int size;
  private volatile int savedSize;

  /** Open addressing. A slot is where a value starts, above some bits of its hash; or 0. */
  private volatile int[] slots = NO_SLOTS;

  /** Some of the first values, interned. */
  private volatile String[] strings = {};

  private int end = 1;
  private long stringBytes;
  private int room = FIRST_VALUES;
  private final BitSet repeated = new BitSet(0);
  private final BitSet forgotten = new BitSet(0);

  /** The codes that have not been given out since {@link #doubtAll}. */
  private final BitSet doubted = new BitSet(0);

  /** The codes of the values that were restored without their texts, by hash. */
  private Long2IntMap textless = Long2IntMaps.EMPTY_MAP;

  private State lastState = State.EMPTY;

  // The last answer of digest, from which the next is seldom far.
  private int digested;
  private long digest;

  /**
   * All that decides which values it takes next.
   *
   * @param repeated the codes that were seen again
   */
  public record State(int size, int room, BitSet repeated, BitSet forgotten) {
    public static final State EMPTY = new State(0, FIRST_VALUES, new BitSet(), new BitSet());
  }

  @SuppressWarnings("UnusedVariable") // keeps the compiler from dropping the loads
  private int prefetched;

  /**
   * For the writer only: finds the codes of some values, and changes nothing. A value gets {@link
   * #NO_CODE} if {@link #encode} has to look at it, as a few that have a code do too.
   */
  public void findUsual(Texts texts, int from, int count, long[] codes, int offset) {
    int[] index = slots;
    byte[] known = values;
    byte[] bytes = texts.bytes();
    if (index.length > SPARSE_SLOTS) {
      prefetch(texts, from, count, codes, offset);
    }
    for (int i = 0; i < count; i++) {
      int at = texts.offset(from + i);
      int length = texts.length(from + i);
      int code = NO_CODE;
      if (length <= 2 * Long.BYTES && at + 2 * Long.BYTES <= bytes.length) {
        int beyond = length - Long.BYTES;
        int excess = beyond & ~(beyond >> 31);
        long mask = Buffer.lowBits(Byte.SIZE * (length - excess));
        long head = Buffer.longAt(bytes, at) & mask;
        long tail = Buffer.longAt(bytes, at + excess) & mask;
        int start = likelyStart(hashShort(head, tail), index);
        int header = (int) Buffer.longAt(known, start);
        long difference =
            ((header & 0xFF) ^ (SEEN_AGAIN | length))
                | ((Buffer.longAt(known, start + HEADER) & mask) ^ head)
                | ((Buffer.longAt(known, start + HEADER + excess) & mask) ^ tail);
        code = difference == 0 ? header >>> Byte.SIZE : NO_CODE;
      }
      codes[offset + i] = code;
    }
  }

  /** The start in a hash's first slot if that has its tag, or else the one in the second. */
  private static int likelyStart(int hash, int[] index) {
    int at = home(hash, index);
    int first = index[at];
    int second = index[(at + 1) & (index.length - 1)];
    int isOther = -((first ^ hash) & TAG) >> 31;
    return ((first & ~isOther) | (second & isOther)) >>> TAG_BITS;
  }

  /** Touches what finding some values will need, so that their cache misses overlap. */
  private void prefetch(Texts texts, int from, int count, long[] scratch, int offset) {
    int[] index = slots;
    for (int i = 0; i < count; i++) {
      scratch[offset + i] = hash(texts.bytes(), texts.offset(from + i), texts.length(from + i));
    }
    int touched = 0;
    for (int i = offset; i < offset + count; i++) {
      touched += index[home((int) scratch[i], index)];
    }
    for (int i = offset; i < offset + count; i++) {
      scratch[i] = likelyStart((int) scratch[i], index);
    }
    byte[] known = values;
    for (int i = offset; i < offset + count; i++) {
      touched += known[(int) scratch[i]] + known[(int) scratch[i] + 2 * Long.BYTES];
    }
    prefetched = touched;
  }

  /**
   * For the writer only: the value's code, which may be new, or {@link #NO_CODE}.
   *
   * @param maxSize it takes no new value once it has this many
   */
  public int encode(byte[] bytes, int offset, int length, int maxSize) {
    int start = find(bytes, offset, length);
    if (start == 0 && !textless.isEmpty()) {
      start = recall(bytes, offset, length);
    }
    if (start == 0) {
      return admits(length, maxSize) ? add(length, bytes, offset, length) : NO_CODE;
    }
    byte[] known = values;
    if ((known[start] & SEEN_AGAIN) == 0) {
      int code = codeAt(known, start);
      markRepeated(code);
      doubted.clear(code);
      forgotten.clear(code);
    }
    return codeAt(known, start);
  }

  /** Gives a value back its text, and returns where it starts; or 0 if none has that hash. */
  private int recall(byte[] bytes, int offset, int length) {
    long hash = EntityKey.hash(bytes, offset, length);
    if (length > MAX_VALUE_BYTES || !textless.containsKey(hash)) {
      return 0;
    }
    int code = textless.remove(hash);
    SLOTS.setRelease(starts, code, append(code, length, bytes, offset, length));
    String[] known = strings;
    if (code < known.length) {
      known[code] = new String(bytes, offset, length, UTF_8).intern();
    }
    enter(code, slots);
    return starts[code];
  }

  /** For the writer only: notes from now on which codes are given out. Returns all that may be. */
  public BitSet doubtAll() {
    for (int code = 0; code < size; code++) {
      values[starts[code]] &= (byte) ~SEEN_AGAIN; // so that findUsual leaves it to encode
    }
    doubted.set(0, size);
    doubted.andNot(forgotten);
    return (BitSet) doubted.clone();
  }

  /**
   * For the writer only: forgets those of some codes that were not given out since {@link
   * #doubtAll}.
   */
  public void forget(BitSet unused) {
    doubted.and(unused);
    forgotten.or(doubted);
    doubted.clear();
  }

  /** For the writer only. */
  public void markRepeated(int code) {
    values[starts[code]] |= (byte) SEEN_AGAIN;
    room += repeated.get(code) ? 0 : EARNED_BY_REPEAT;
    repeated.set(code);
  }

  /** For the writer only. */
  public State state() {
    if (lastState.size() != size
        || lastState.room() != room
        || !lastState.forgotten().equals(forgotten)) {
      lastState = new State(size, room, (BitSet) repeated.clone(), (BitSet) forgotten.clone());
    }
    return lastState;
  }

  /** Sums up its first so many values and their codes. */
  public synchronized long digest(int count) {
    for (; digested < count; digested++) {
      digest += HashCommon.murmurHash3(hashOf(digested) + digested);
    }
    while (digested > count) {
      digested--;
      digest -= HashCommon.murmurHash3(hashOf(digested) + digested);
    }
    return digest;
  }

  private boolean admits(int length, int maxSize) {
    return length <= MAX_VALUE_BYTES && size < Math.min(room, maxSize);
  }

  /** For any thread: the value's code, or {@link #NO_CODE}. */
  private int codeOf(byte[] bytes, int offset, int length) {
    int start = find(bytes, offset, length);
    return start == 0 ? NO_CODE : codeAt(values, start);
  }

  /** Where a value starts, or 0. */
  private int find(byte[] bytes, int offset, int length) {
    if (length > MAX_VALUE_BYTES) {
      return 0;
    }
    long head = head(bytes, offset, length);
    long tail = tail(bytes, offset, length);
    int hash = hash(bytes, offset, length, head, tail);
    int[] index = slots;
    for (int at = home(hash, index); ; at = (at + 1) & (index.length - 1)) {
      int slot = (int) SLOTS.getAcquire(index, at);
      if (slot == 0) {
        return 0;
      }
      if (((slot ^ hash) & TAG) == 0) {
        byte[] known = values;
        int text = (slot >>> TAG_BITS) + HEADER;
        long difference =
            (lengthAt(known, text - HEADER) ^ length)
                | (head(known, text, length) ^ head)
                | (tail(known, text, length) ^ tail);
        if (difference == 0
            && (length <= 2 * Long.BYTES
                || Arrays.equals(known, text, text + length, bytes, offset, offset + length))) {
          return text - HEADER;
        }
      }
    }
  }

  private static long head(byte[] bytes, int offset, int length) {
    return Buffer.paddedLongAt(bytes, offset, length);
  }

  private static long tail(byte[] bytes, int offset, int length) {
    int beyond = length - Long.BYTES;
    return Buffer.paddedLongAt(bytes, offset + (beyond & ~(beyond >> 31)), length);
  }

  private static int hash(byte[] bytes, int offset, int length) {
    return hash(bytes, offset, length, head(bytes, offset, length), tail(bytes, offset, length));
  }

  private static int hash(byte[] bytes, int offset, int length, long head, long tail) {
    return length > 2 * Long.BYTES
        ? (int) EntityKey.hash(bytes, offset, length)
        : hashShort(head, tail);
  }

  /** A short value's first and last eight bytes are all of it. */
  private static int hashShort(long head, long tail) {
    long mixed = head * 0xC2B2AE3D27D4EB4FL + tail;
    return (int) (((mixed ^ (mixed >>> 32)) * 0x9E3779B97F4A7C15L) >>> 32);
  }

  private static int home(int hash, int[] index) {
    return hash >>> Integer.numberOfLeadingZeros(index.length - 1);
  }

  private static int lengthAt(byte[] known, int start) {
    return known[start] & LENGTH;
  }

  private static int codeAt(byte[] known, int start) {
    return (int) Buffer.longAt(known, start) >>> Byte.SIZE;
  }

  private int append(int code, int header, byte[] bytes, int offset, int length) {
    int start = end;
    end += HEADER + length;
    if (end + Buffer.SLACK > values.length) {
      values = Arrays.copyOf(values, end + end / 4 + Buffer.SLACK);
    }
    Buffer.setLong(values, start, (long) code << Byte.SIZE | header);
    System.arraycopy(bytes, offset, values, start + HEADER, length);
    return start;
  }

  /** The {@code header} is the length, or {@link #ONLY_HASH}. */
  private int add(int header, byte[] bytes, int offset, int length) {
    int code = size;
    if (code == starts.length) {
      starts = Arrays.copyOf(starts, code + code / 4 + FEW_VALUES);
    }
    starts[code] = append(code, header, bytes, offset, length);
    size = code + 1;
    if (2 * (code + 1) < slots.length) {
      enter(code, slots);
    } else {
      reindex(2 * slots.length);
    }
    return code;
  }

  /** For the writer only: spends memory on making its first values quick to find and to read. */
  public void furnish() {
    int count = Math.min(size, FIRST_VALUES);
    if (strings.length == count) {
      return;
    }
    String[] grown = Arrays.copyOf(strings, count);
    for (int code = strings.length; code < count; code++) {
      grown[code] = lengthAt(values, starts[code]) == ONLY_HASH ? NO_TEXT : text(code).intern();
      stringBytes += STRING_BYTES + 2L * grown[code].length();
    }
    strings = grown;
    int sparse = Math.min(SPARSE_SLOTS, HashCommon.nextPowerOfTwo(16 * count));
    if (slots.length < sparse) {
      reindex(sparse);
    }
  }

  private void reindex(int slotCount) {
    int[] index = new int[slotCount];
    for (int code = 0; code < size; code++) {
      enter(code, index);
    }
    slots = index;
  }

  private void enter(int code, int[] index) {
    int start = starts[code];
    if (lengthAt(values, start) == ONLY_HASH) {
      return;
    }
    int hash = hash(values, start + HEADER, lengthAt(values, start));
    int at = home(hash, index);
    while (index[at] != 0) {
      at = (at + 1) & (index.length - 1);
    }
    SLOTS.setRelease(index, at, start << TAG_BITS | (hash & TAG));
  }

  /** Writes a state's values from a code on. */
  public void save(int firstCode, State state, Bytes.Writer out) {
    out.varint(state.size() - firstCode);
    for (int code = firstCode; code < state.size(); code++) {
      if (state.forgotten().get(code)) {
        out.varint(ONLY_HASH).int64(hashOf(code));
      } else {
        int start = starts[code];
        out.varint(lengthAt(values, start)).raw(values, start + HEADER, lengthAt(values, start));
      }
    }
  }

  /** Catches up with saved values. Of any two states of a dictionary, one starts the other. */
  public void restore(int firstCode, Bytes.Reader in) {
    int count = firstCode + in.count();
    for (int code = firstCode; code < count; code++) {
      int length = in.count();
      if (length == ONLY_HASH) {
        restoreForgotten(code, in.int64());
        continue;
      }
      byte[] value = in.raw(length);
      if (code == size) {
        add(length, value, 0, length);
      }
    }
  }

  private void restoreForgotten(int code, long hash) {
    if (code == size) {
      byte[] bytes = new byte[Long.BYTES];
      Buffer.setLong(bytes, 0, hash);
      textless = textless.isEmpty() ? new Long2IntOpenHashMap() : textless;
      textless.put(hash, add(ONLY_HASH, bytes, 0, Long.BYTES));
      forgotten.set(code);
    }
  }

  /** For the writer only: the memory that it takes for its values. */
  public long bytes() {
    return size == 0
        ? 0
        : values.length + (long) Integer.BYTES * (starts.length + slots.length) + stringBytes;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public int savedSize() {
    return savedSize;
  }

  public void markSaved(State state) {
    savedSize = state.size();
  }

  /** Filters intern their literals, and finding one among a few references touches no string. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public int codeOf(String value) {
    String[] known = strings;
    for (int code = 0; code < Math.min(known.length, FEW_VALUES); code++) {
      if (known[code] == value) {
        return code;
      }
    }
    if (value.length() > MAX_VALUE_BYTES) {
      return NO_CODE;
    }
    byte[] bytes = value.getBytes(UTF_8);
    int code = codeOf(bytes, 0, bytes.length);
    // Half a surrogate pair is encoded as a question mark, which it does not equal.
    return code != NO_CODE && text(code).equals(value) ? code : NO_CODE;
  }

  @Override
  public long hashOf(int code) {
    int start = (int) SLOTS.getAcquire(starts, code);
    byte[] known = values;
    return lengthAt(known, start) == ONLY_HASH
        ? Buffer.longAt(known, start + HEADER)
        : EntityKey.hash(known, start + HEADER, lengthAt(known, start));
  }

  @Override
  public String text(int code) {
    String[] known = strings;
    if (code < known.length) {
      return known[code];
    }
    int start = (int) SLOTS.getAcquire(starts, code);
    return lengthAt(values, start) == ONLY_HASH
        ? NO_TEXT
        : new String(values, start + HEADER, lengthAt(values, start), UTF_8);
  }
}
