package dev.furrow.server.decisions;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.store.RowVersion;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Names a decision, and says where the log keeps it, so that no index is needed. Its text has check
 * digits where the time leaves room, so that a lost decision can be told from one never made.
 */
public record DecisionId(long entityHash, long time, long serial)
    implements Comparable<DecisionId> {
  public static final int DIGITS = 44;

  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
  private static final int TIME_BITS = 52;
  private static final int ATTEMPT_BITS = 16;

  /** The upper ones of an attempt's bits say what type its subject has. */
  private static final int RANDOM_BITS = 10;

  private static final int SUBJECT_TAGS = 1 << (ATTEMPT_BITS - RANDOM_BITS);
  private static final int NO_SUBJECT = 0;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  /** In a serial, above the digits that are shown: whether the text has check digits. */
  private static final long CHECKED = 1L << 48;

  private static final Comparator<DecisionId> ORDER =
      Comparator.comparingLong(DecisionId::time)
          .thenComparingLong(DecisionId::serial)
          .thenComparing(DecisionId::entityHash, Long::compareUnsigned);

  /** The place before every decision of an instant. */
  public static DecisionId firstAt(long time) {
    return new DecisionId(0, time, 0);
  }

  public static DecisionId next(EntityKey entity, long time) {
    return ofAttempt(entity, null, time, ThreadLocalRandom.current().nextInt());
  }

  /**
   * The serial begins with {@code call}, which all attempts at one request share.
   *
   * @param subject the entity's type, if it is known
   */
  public static DecisionId ofAttempt(
      EntityKey entity, @Nullable String subject, long time, int call) {
    long serial =
        (Integer.toUnsignedLong(call) << ATTEMPT_BITS)
            | ((long) (subject == null ? NO_SUBJECT : tagOf(subject)) << RANDOM_BITS)
            | ThreadLocalRandom.current().nextLong(1L << RANDOM_BITS);
    return new DecisionId(entity.hash(), time, time >>> TIME_BITS == 0 ? serial | CHECKED : serial);
  }

  private static int tagOf(String subject) {
    return 1 + Math.floorMod(subject.hashCode(), SUBJECT_TAGS - 1);
  }

  /** Like {@link #mayBeAbout}, it means nothing in an id from before release 0.7.0. */
  boolean namesSubject() {
    return subjectTag() != NO_SUBJECT;
  }

  /** False if its subject surely has another type. */
  boolean mayBeAbout(String subject) {
    return !namesSubject() || subjectTag() == tagOf(subject);
  }

  private int subjectTag() {
    return (int) (serial >>> RANDOM_BITS) & (SUBJECT_TAGS - 1);
  }

  static DecisionId of(RowVersion row) {
    return new DecisionId(
        row.entity().hash(), row.eventTime(), (Long) Objects.requireNonNull(row.id()));
  }

  /** The same for the hedges and retries of one request. */
  public long call() {
    return entityHash ^ (serial >>> ATTEMPT_BITS);
  }

  /** Whether a node made it. One in 4,095 mistyped ids passes too. */
  public boolean wasIssued() {
    return (serial & CHECKED) != 0;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static DecisionId parse(String text) {
    if (!text.matches("[0-9a-f]{44}")) {
      throw FurrowException.badInput(
          "'" + text + "' is not a decision id, which is 44 hexadecimal digits");
    }
    long entityHash = HexFormat.fromHexDigitsToLong(text, 0, 16);
    long middle = HexFormat.fromHexDigitsToLong(text, 16, 32);
    long serial = HexFormat.fromHexDigitsToLong(text, 32, 44);
    DecisionId checked = new DecisionId(entityHash, middle & TIME_MASK, serial | CHECKED);
    return checked.checkAndTime() == middle ? checked : new DecisionId(entityHash, middle, serial);
  }

  /** The check is never zero, which ids without one have in its place. */
  private long checkAndTime() {
    if (!wasIssued()) {
      return time;
    }
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(24).putLong(entityHash).putLong(time).putLong(serial).array());
    return ((1 + crc.getValue() % 4095) << TIME_BITS) | time;
  }

  @Override
  public int compareTo(DecisionId other) {
    return ORDER.compare(this, other);
  }

  @JsonValue
  @Override
  public String toString() {
    byte[] text = new byte[DIGITS];
    spell(text);
    return new String(text, US_ASCII);
  }

  /** Writes its text, of {@link #DIGITS} bytes. */
  public void spell(byte[] text) {
    spell(entityHash, text, 0, 16);
    spell(checkAndTime(), text, 16, 32);
    spell(serial, text, 32, DIGITS);
  }

  private static void spell(long number, byte[] text, int from, int to) {
    for (int at = to - 1; at >= from; at--, number >>>= 4) {
      text[at] = HEX_DIGITS[(int) number & 15];
    }
  }
}
