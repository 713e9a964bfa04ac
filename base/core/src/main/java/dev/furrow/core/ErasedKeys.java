package dev.furrow.core;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's erasures, by key. Immutable. A key that shares no erasure's place costs no digest.
 */
public final class ErasedKeys {
  private static final int BUCKET_BITS = 14;

  public static final ErasedKeys NONE =
      new ErasedKeys(0, new Bucket[1 << BUCKET_BITS], Times.BEGINNING, Set.of());

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bucket(int[] places, List<Erasure> erasures) {
    static Bucket of(List<Erasure> erasures) {
      return new Bucket(erasures.stream().mapToInt(Erasure::place).toArray(), erasures);
    }
  }

  private final long salt;
  private final @Nullable Bucket[] buckets;
  private final long newestAt;
  private final Set<String> entityTypes;

  private ErasedKeys(
      long salt, @Nullable Bucket[] buckets, long newestAt, Set<String> entityTypes) {
    this.entityTypes = entityTypes;
    this.salt = salt;
    this.buckets = buckets;
    this.newestAt = newestAt;
  }

  /**
   * These keys and the added ones.
   *
   * @param saltOfAll see {@link Erasure#digestOf}
   */
  public ErasedKeys plus(long saltOfAll, List<Erasure> added) {
    @Nullable Bucket[] next = buckets.clone();
    added.stream()
        .collect(Collectors.groupingBy(erasure -> bucketOf(erasure.place())))
        .forEach(
            (index, more) -> {
              Bucket was = next[index];
              List<Erasure> old = was == null ? List.of() : was.erasures;
              next[index] =
                  Bucket.of(
                      Stream.concat(
                              old.stream().filter(one -> more.stream().noneMatch(one::isSame)),
                              more.stream())
                          .toList());
            });
    long newest = added.stream().mapToLong(Erasure::since).reduce(newestAt, Math::max);
    Set<String> types = new HashSet<>(entityTypes);
    added.forEach(erasure -> types.add(erasure.entityType()));
    return new ErasedKeys(saltOfAll, next, newest, Set.copyOf(types));
  }

  /** Those of which some entity has been erased. */
  public Set<String> entityTypes() {
    return entityTypes;
  }

  public boolean isEmpty() {
    return newestAt == Times.BEGINNING;
  }

  /** The last {@link Erasure#since}, or {@link Times#BEGINNING}. */
  public long newestAt() {
    return newestAt;
  }

  /** The key's last erasure by an acceptance time, or {@link Times#BEGINNING}. */
  public long erasedAt(String entityType, EntityKey key, long asOf) {
    return greatest(Erasure::at, entityType, key, asOf);
  }

  long greatest(ToLongFunction<Erasure> time, String entityType, EntityKey key, long asOf) {
    int place = Erasure.placeOf(key.hash());
    long last = Times.BEGINNING;
    Bucket bucket = buckets[bucketOf(place)];
    for (int i = 0; bucket != null && i < bucket.places.length; i++) {
      if (bucket.places[i] != place) {
        continue;
      }
      Erasure one = bucket.erasures.get(i);
      if (one.since() <= asOf
          && one.entityType().equals(entityType)
          && one.digest() == Erasure.digestOf(salt, key)) {
        last = Math.max(last, time.applyAsLong(one));
      }
    }
    return last;
  }

  /** The last erasure of a key with this hash, of any type, or {@link Times#BEGINNING}. */
  public long lastOfHash(long hash) {
    return ofHash(hash).mapToLong(Erasure::since).reduce(Times.BEGINNING, Math::max);
  }

  /** Those of the keys with this hash, of any type. */
  public Stream<Erasure> ofHash(long hash) {
    return within(new HashRange(hash, hash)).filter(one -> one.isOfHash(salt, hash));
  }

  /** False for most hashes that no erased key has, and cheap. */
  public boolean hasPlaceOf(long hash) {
    if (isEmpty()) {
      return false;
    }
    int place = Erasure.placeOf(hash);
    Bucket bucket = buckets[bucketOf(place)];
    for (int i = 0; bucket != null && i < bucket.places.length; i++) {
      if (bucket.places[i] == place) {
        return true;
      }
    }
    return false;
  }

  /** The rows of a table whose key has these parts. */
  public ErasedRows of(List<String> keyTypes) {
    return isEmpty() ? ErasedRows.NONE : new ErasedRows(this, keyTypes);
  }

  Stream<Erasure> within(HashRange hashes) {
    return Arrays.stream(
            buckets,
            bucketOf(Erasure.placeOf(hashes.first())),
            bucketOf(Erasure.placeOf(hashes.last())) + 1)
        .filter(Objects::nonNull)
        .flatMap(bucket -> bucket.erasures.stream())
        .filter(erasure -> erasure.hashes().overlaps(hashes));
  }

  private static int bucketOf(int place) {
    return place >>> (Erasure.PLACE_BITS - BUCKET_BITS);
  }
}
