package dev.furrow.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Names one entity. 7, "7" and 7.0 are one key; "007" is another. */
public final class EntityKey {
  public static final int MAX_BYTES = 256;

  /** Part of the storage format: files are sorted, and shards are cut, by this hash. */
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private static final BigDecimal EXACT_DOUBLES = BigDecimal.valueOf(1L << 53);

  private final byte[] bytes;
  private final long hash;

  private EntityKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = hash(bytes, 0, bytes.length);
  }

  public static EntityKey of(long number) {
    return new EntityKey(Long.toString(number).getBytes(UTF_8));
  }

  public static EntityKey of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length == 0 || bytes.length > MAX_BYTES) {
      throw FurrowException.badInput("an entity key takes 1 to " + MAX_BYTES + " bytes");
    }
    for (byte next : bytes) {
      // That is what half of a surrogate pair becomes, which would name another entity.
      if (next == '?' && !UTF_8.newEncoder().canEncode(text)) {
        throw FurrowException.badInput("the entity key is not valid Unicode");
      }
    }
    return new EntityKey(Arrays.copyOf(bytes, canonicalLength(bytes, 0, bytes.length)));
  }

  public static EntityKey of(BigDecimal number) {
    BigDecimal whole = number.stripTrailingZeros();
    if (whole.scale() > 0 || (long) whole.precision() - whole.scale() > MAX_BYTES) {
      throw FurrowException.badInput("an entity key is text or a whole number, not " + number);
    }
    return of(whole.toPlainString());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static EntityKey of(JsonNode json) {
    if (json.isString()) {
      return of(json.stringValue());
    }
    if (json.isFloatingPointNumber() && json.decimalValue().abs().compareTo(EXACT_DOUBLES) >= 0) {
      throw FurrowException.badInput(
          "the entity key is a floating-point number too large to be exact; send it as text");
    }
    if (json.isNumber()) {
      return of(json.decimalValue());
    }
    throw FurrowException.badInput("an entity key is text or a whole number");
  }

  /** Takes over bytes that are canonical already, such as those of a stored row. */
  public static EntityKey ofCanonical(byte[] bytes) {
    return new EntityKey(bytes);
  }

  /** The length of a key's text without the ".0" that spreadsheets add to a whole number. */
  public static int canonicalLength(byte[] text, int offset, int length) {
    int point = offset + length - 1;
    while (point > offset && text[point] == '0') {
      point--;
    }
    int first = length > 0 && text[offset] == '-' ? offset + 1 : offset;
    if (point <= first || point == offset + length - 1 || text[point] != '.') {
      return length;
    }
    for (int i = first; i < point; i++) {
      if (text[i] < '0' || text[i] > '9') {
        return length;
      }
    }
    return text[first] == '0' && point > first + 1 ? length : point - offset;
  }

  public static long hash(byte[] canonical, int offset, int length) {
    return HASHER.hashBytesToLong(canonical, offset, length);
  }

  public long hash() {
    return hash;
  }

  /**
   * From 0 up to 1, and unrelated between salts. Replays of canaries depend on it, so it never
   * changes.
   */
  public double draw(long salt) {
    return (double) (HASHER.hashLongLongToLong(hash, salt) >>> 11) * 0x1p-53;
  }

  /** Which of some equal, ascending ranges has an unsigned hash. Route by a {@link ShardMap}. */
  public static int shardOf(long hash, int shards) {
    return (int) (((hash >>> 32) * shards) >>> 32);
  }

  public int shard(int shards) {
    return shardOf(hash, shards);
  }

  /** The canonical UTF-8 text, not copied. */
  public byte[] bytes() {
    return bytes;
  }

  @JsonValue
  public String text() {
    return new String(bytes, UTF_8);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EntityKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }

  @Override
  public String toString() {
    return text();
  }
}
