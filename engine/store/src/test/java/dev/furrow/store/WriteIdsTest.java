package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.WriteId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteIdsTest {
  private static final int TABLE = 16;

  @TempDir Path folder;

  private static ShardWrite write(WriteId id) {
    return ShardWrite.decode(
        ShardWrite.streamed(TABLE, RowBatch.EMPTY, List.of()).withId(id).encode());
  }

  /** {@code None} means that this attempt was stored. */
  private static EarlierAttempt attempt(Harness copy, WriteId id) {
    if (copy.apply(write(id))) {
      return new EarlierAttempt.None();
    }
    EarlierAttempt why = copy.store.earlierAttempt(write(id), copy.now + 1);
    assertThat(why).isNotInstanceOf(EarlierAttempt.None.class);
    return why;
  }

  @Test
  void aWriteIsStoredOnceAndCopiesAgreeWheneverTheySaveOrRestart() {
    Random random = new Random(1);
    List<WriteId> retries = new ArrayList<>();
    Map<UUID, Long> storedAt = new HashMap<>();
    Map<Class<?>, Integer> outcomes = new HashMap<>();
    try (Harness steady = new Harness(folder.resolve("steady"));
        Harness shaky = new Harness(folder.resolve("shaky"))) {
      for (int step = 0; step < 40_000; step++) {
        WriteId id = WriteId.first(new UUID(random.nextLong(), random.nextLong()));
        retries.add(id.retriedSince(steady.now));
        if (random.nextInt(5) == 0) {
          id = retries.get(retries.size() - 1 - random.nextInt(Math.min(retries.size(), 15_000)));
        }
        EarlierAttempt earlier = attempt(steady, id);
        assertThat(attempt(shaky, id)).isEqualTo(earlier);
        switch (earlier) {
          case EarlierAttempt.None _ ->
              assertThat(storedAt.put(id.value(), steady.now + 1)).isNull();
          case EarlierAttempt.Stored stored ->
              assertThat(stored.acceptedAt()).isEqualTo(storedAt.get(id.value()));
          case EarlierAttempt.Forgotten _ -> assertThat(id.isRetry()).isTrue();
        }
        outcomes.merge(earlier.getClass(), id.isRetry() ? 1 : 0, Integer::sum);
        long pause = random.nextInt(10_000) == 0 ? 6 * Times.MINUTE : 1;
        steady.tick(pause);
        shaky.tick(pause);
        switch (random.nextInt(2_000)) {
          case 0 -> shaky.save();
          case 1 -> shaky.restart();
          default -> {}
        }
      }
    }
    assertThat(outcomes.values()).hasSize(3).allMatch(count -> count > 100);
  }

  @Test
  void noTrafficLetsAnAttemptLandBehindTheRetryThatOvertookIt() {
    try (Harness copy = new Harness(folder)) {
      WriteId slow = WriteId.first(new UUID(1, 0));
      assertThat(copy.apply(write(slow.retriedSince(copy.now)))).isTrue();
      for (int other = 0; other < 10_000; other++) {
        copy.apply(write(WriteId.first(new UUID(0, other))));
      }

      assertThat(attempt(copy, slow)).isInstanceOf(EarlierAttempt.Stored.class);
    }
  }
}
