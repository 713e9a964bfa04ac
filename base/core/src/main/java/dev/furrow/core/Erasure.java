package dev.furrow.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/**
 * That one entity was erased. It recognises the key without holding it.
 *
 * @param place the first {@link #PLACE_BITS} of the key's hash, which many keys share
 * @param digest see {@link #digestOf}
 * @param datedAhead by how much the event time of a row that it takes may be after it
 * @param takesStaged whether it takes rows that Furrow had but did not yet serve, as from level 5
 *     on
 * @param bound present once its shards have said how far their rows really went
 * @param delay from {@code at} to {@link #since}
 */
public record Erasure(
    String entityType,
    int place,
    long digest,
    @Micros long at,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long datedAhead,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean takesStaged,
    @Nullable Bound bound,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long delay) {
  /** Another {@code datedAhead}, for the instants from {@code since} on. */
  public record Bound(@Micros long since, long datedAhead, @Nullable Bound earlier) {}

  public static final int PLACE_BITS = 24;

  private static final int OTHER_BITS = Long.SIZE - PLACE_BITS;

  public Erasure {
    entityType = entityType.intern();
  }

  public Erasure(String entityType, int place, long digest, long at, long datedAhead) {
    this(entityType, place, digest, at, datedAhead, false, null, 0);
  }

  /**
   * The first instant that heeds it, while {@code at} says which rows it takes. They differ if a
   * recovery had lost it, since the instants in between were answered without it.
   */
  public long since() {
    return at + delay;
  }

  public Erasure repeatedAt(long instant) {
    return new Erasure(entityType, place, digest, at, datedAhead, takesStaged, bound, instant - at);
  }

  /** Whether it, or its newest bound, counts only from after an instant. */
  public boolean reachesPast(long instant) {
    return since() > instant || (bound != null && bound.since > instant);
  }

  /** The same erasure, made by an instant at the latest. Its rows must be bounded again. */
  public Erasure by(long instant) {
    long made = Math.min(at, instant);
    long reach = Math.max(datedAhead, through(Times.NEVER) - at);
    long heeded = Math.min(since(), instant);
    return new Erasure(entityType, place, digest, made, reach, takesStaged, null, heeded - made);
  }

  /** The last event time that one of its rows may have had, by what was known at an instant. */
  public long through(long asOf) {
    Bound then = bound;
    while (then != null && then.since > asOf) {
      then = then.earlier;
    }
    return at + (then == null ? datedAhead : then.datedAhead);
  }

  public Erasure with(@Nullable Bound other) {
    return new Erasure(entityType, place, digest, at, datedAhead, takesStaged, other, delay);
  }

  /** Whether values that lack a row of this time are marked, and no first bound can end that. */
  public boolean marksForGood(long eventTime) {
    return bound != null && eventTime < through(Times.NEVER);
  }

  /** A reach that grows does so by an eighth at least, since every step is kept. */
  public Erasure widenedPast(long eventTime, long since) {
    long reach = through(Times.NEVER) - at;
    long needed = eventTime + 1 - at;
    return with(
        new Bound(since, needed <= reach ? reach : Math.max(needed, reach + reach / 8), bound));
  }

  /** Whether they differ at most in their bounds. */
  public boolean isSame(Erasure other) {
    return at == other.at
        && delay == other.delay
        && digest == other.digest
        && entityType.equals(other.entityType);
  }

  public static Erasure of(long salt, String entityType, EntityKey key, long at) {
    return new Erasure(entityType, placeOf(key.hash()), digestOf(salt, key), at, 0);
  }

  public static int placeOf(long hash) {
    return (int) (hash >>> OTHER_BITS);
  }

  /**
   * Half of it comes from the key's hash, which is all that a decision's id has. Part of the
   * storage format.
   *
   * @param salt when the cluster was created, which a restore keeps
   */
  public static long digestOf(long salt, EntityKey key) {
    return (long) half(salt, key.bytes()) << Integer.SIZE
        | Integer.toUnsignedLong(half(salt, key.hash()));
  }

  boolean isOfHash(long salt, long hash) {
    return place == placeOf(hash) && (int) digest == half(salt, hash);
  }

  private static int half(long salt, long hash) {
    return half(salt, ByteBuffer.allocate(Long.BYTES).putLong(hash).array());
  }

  private static int half(long salt, byte[] bytes) {
    MessageDigest sha = FileDigests.newSha256();
    sha.update((salt + " ").getBytes(UTF_8));
    return ByteBuffer.wrap(sha.digest(bytes)).getInt();
  }

  /** The key's hash is among these. */
  public HashRange hashes() {
    long first = (long) place << OTHER_BITS;
    return new HashRange(first, first | ((1L << OTHER_BITS) - 1));
  }
}
