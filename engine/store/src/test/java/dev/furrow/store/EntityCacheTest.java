package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.furrow.core.EntityKey;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.EntityCache;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EntityCacheTest {
  private static final int CAPACITY = 256 << 10;

  private EntityCache cache;

  @BeforeEach
  void make() {
    assumeTrue(DirectReads.ARE_SUPPORTED);
    cache = new EntityCache(CAPACITY);
  }

  @Test
  void threadsThatTurnItOverFindTheirOwnBytesOrNothing() {
    List<CompletableFuture<Integer>> hits =
        IntStream.range(0, 3)
            .mapToObj(
                seed ->
                    CompletableFuture.supplyAsync(
                        () -> churn(seed), task -> Thread.ofPlatform().start(task)))
            .toList();

    assertThat(hits).allSatisfy(each -> assertThat(each.join()).isGreaterThan(10_000));
    assertThat(cache.usedBytes()).isBetween(CAPACITY - 1000L, (long) CAPACITY);
  }

  @Test
  void entriesThatAreReadOutlastAFloodOfOthersThoughTheyNearlyFillIt() {
    int wanted = CAPACITY / 130;
    IntStream.range(0, wanted).forEach(key -> put(1, key));
    long hits = 0;
    for (int round = 0; round < 100; round++) {
      hits = IntStream.range(0, wanted).filter(key -> has(1, key)).count();
      for (int key = 0; key < 100; key++) {
        put(2 + round, key);
      }
    }
    assertThat(hits).isGreaterThan(wanted * 85L / 100);
  }

  private int churn(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int hits = 0;
    for (int i = 0; i < 200_000; i++) {
      long owner = 1L + random.nextInt(3);
      int key = random.nextInt(2000);
      if (random.nextInt(10) > 0 && has(owner, key)) {
        hits++;
      } else {
        put(owner, key);
      }
    }
    return hits;
  }

  private void put(long owner, int key) {
    cache.put(owner, EntityKey.of(key), new Buffer(), MemorySegment.ofArray(bytesOf(owner, key)));
  }

  private boolean has(long owner, int key) {
    byte[] found = new byte[256];
    int length = cache.find(owner, EntityKey.of(key), MemorySegment.ofArray(found), 0);
    if (length != EntityCache.MISS) {
      assertThat(Arrays.copyOf(found, length)).isEqualTo(bytesOf(owner, key));
    }
    return length != EntityCache.MISS;
  }

  private static byte[] bytesOf(long owner, int key) {
    SplittableRandom random = new SplittableRandom(owner << 32 | key);
    byte[] bytes = new byte[random.nextInt(200)];
    random.nextBytes(bytes);
    return bytes;
  }
}
