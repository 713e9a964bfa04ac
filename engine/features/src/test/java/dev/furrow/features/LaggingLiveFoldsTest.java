package dev.furrow.features;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.engine.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A model that is seldom asked catches up with the changes that others have already worked out. */
class LaggingLiveFoldsTest {
  private static final EntityKey KEY = EntityKey.of(1);
  private static final List<String> FEATURES = List.of("n", "sum", "max", "last", "third", "kinds");

  @AutoClose private Shard shard;
  private Random random;

  /** The truth, by event time, which is also the id. */
  private final NavigableMap<Long, Long> amounts = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void throughEventsThatCameAndWentMeanwhile(int seed, @TempDir Path folder) {
    random = new Random(seed);
    shard = new Shard(folder);
    shard.define(
        """
        sources:
          - {name: events, team: t, entity: e, id: id, time: at, watermark: caught_up,
             complete_from: 2026-01-01T00:00:00Z, fields: {amount: long}}
        views:
          - name: v
            version: 1
            team: t
            source: events
            features:
              n: {agg: count, window: 1d}
              sum: {agg: sum, of: amount, window: 1d}
              max: {agg: max, of: amount, window: 1d}
              last: {agg: last, of: amount, window: 1d}
              third: {agg: nth_last, n: 3, of: amount, window: 1d}
              kinds: {agg: count_distinct, of: amount, window: 1d}
        """);
    BusyKeys keys = Shard.busyFrom(0, 1 << 24);
    Evaluator live = new Evaluator(Reader.waiting(), () -> {}, () -> {}, keys);
    String[] refs = FEATURES.stream().map(name -> "v@v1:" + name).toArray(String[]::new);
    List<Plan> plans = IntStream.range(0, 4).mapToObj(_ -> shard.plan(refs)).toList();

    for (int tick = 0; tick < 400; tick++) {
      writeATick();
      for (int model = 0; model < plans.size(); model++) {
        if (random.nextInt(1 + 3 * model) == 0) {
          long now = shard.now();
          Values values =
              live.read(plans.get(model), shard.catalog(), shard.store, KEY, now, now, Inputs.NONE);
          assertThat(Shard.shown(values)).as("tick %d", tick).isEqualTo(expected());
        }
      }
    }
    assertThat(keys.scans()).isGreaterThan(500);
  }

  /** New events, and at times a correction or retraction of one of the newest or of any. */
  private void writeATick() {
    shard.advanceTo(shard.now() + 10 * Times.MILLISECOND);
    RowBatch.Builder rows = RowBatch.builder(shard.catalog().table("events").schema());
    List<Long> newestFirst = new ArrayList<>(amounts.descendingKeySet());
    if (newestFirst.size() > 10 && random.nextInt(3) == 0) {
      long time = newestFirst.get(random.nextInt(random.nextBoolean() ? 4 : newestFirst.size()));
      if (random.nextBoolean()) {
        rows.add(event(time));
      } else {
        rows.add(new Row(1).entity(KEY).time(time).id(time).retract());
        amounts.remove(time);
      }
    }
    for (int left = amounts.size() < 3 ? 3 : rows.size() == 0 ? 1 : random.nextInt(2);
        left > 0;
        left--) {
      rows.add(event(shard.now() - left));
    }
    shard.write("events", LoadState.STREAMED, rows.build());
  }

  private Row event(long time) {
    long amount = random.nextInt(50 + amounts.size());
    amounts.put(time, amount);
    return new Row(1).entity(KEY).time(time).id(time).set(0, amount);
  }

  private List<String> expected() {
    Collection<Long> all = amounts.values();
    List<Long> newestFirst = List.copyOf(amounts.descendingMap().values());
    return Stream.of(
            all.size(),
            all.stream().mapToLong(amount -> amount).sum(),
            Collections.max(all),
            newestFirst.getFirst(),
            newestFirst.get(2),
            new HashSet<>(all).size())
        .map(String::valueOf)
        .toList();
  }
}
