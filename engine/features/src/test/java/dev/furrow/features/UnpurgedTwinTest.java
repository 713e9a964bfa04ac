package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.features.Shard.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.store.Cutoff;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.Sight;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One history goes to a copy that purges for a retention, and to one that never does. */
class UnpurgedTwinTest {
  private static final int ENTITIES = 8;
  private static final String VIEW = "bureau@v1";
  private static final String SOURCE = "taps";
  private static final String GONE = "gone";

  @TempDir private Path folder;
  @AutoClose private Shard twin;
  @AutoClose private Shard purged;
  private SplittableRandom random;
  private final List<Long> instants = new ArrayList<>();
  private final List<Long> revertible = new ArrayList<>();

  /** In days before the start. Once rows have gone, no change names their times. */
  private int oldestChanged = 30;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPurgeChangesNoValueNoListingAndNoWordOnWhoIsKnown(int seed) {
    random = new SplittableRandom(seed);
    twin = new Shard(folder.resolve("twin"));
    purged = new Shard(folder.resolve("purged"));
    both(UnpurgedTwinTest::define);
    boolean onlyAdds = seed % 2 == 0;
    String table = seed % 4 < 2 ? VIEW : SOURCE;

    for (int horizon : List.of(15, 10, 5)) {
      for (int step = 0; step < 6; step++) {
        change(table, onlyAdds ? random.nextInt(3) : random.nextInt(6));
      }
      purge(START - horizon * DAY - HOUR);
      oldestChanged = horizon;
      compare(onlyAdds);
    }
  }

  private static void define(Shard shard) {
    shard.define(
        """
        sources: [{name: taps, id: id, %1$s, fields: {score: long}}]
        views:
          - {name: bureau, version: 1, %1$s, features: {score: long}}
          - {name: unrelated, version: 1, %1$s, features: {score: long}}
        """
            .formatted(
                "team: cards, entity: borrower, time: at, feed: stream, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z"));
  }

  private void change(String table, int kind) {
    int from = random.nextInt(1, oldestChanged + 1);
    int to = random.nextInt(from);
    String rows =
        IntStream.range(0, 3)
            .mapToObj(_ -> row(random.nextInt(to + 1, from + 1), kind == 3))
            .collect(Collectors.joining());
    switch (kind) {
      case 2 -> load(table, LoadState.Kind.PATCH, TimeRange.ALL, rows);
      case 4 ->
          load(
              table,
              LoadState.Kind.LOAD,
              new TimeRange(START - from * DAY, START - to * DAY),
              rows);
      case 5 -> {
        if (!revertible.isEmpty()) {
          long id = revertible.remove(random.nextInt(revertible.size()));
          both(shard -> shard.submit(new Command.RevertLoad(id, null)));
        }
      }
      case 3 -> {
        both(shard -> shard.stream(table, rows.replace("true", "false")));
        both(shard -> shard.stream(table, rows));
      }
      default -> both(shard -> shard.stream(table, rows));
    }
  }

  private String row(int age, boolean isRetraction) {
    return "{\"borrower\":%d,\"id\":1,\"at\":\"%s\",\"score\":%d,\"_deleted\":%s}\n"
        .formatted(
            random.nextInt(ENTITIES),
            Times.format(START - age * DAY),
            random.nextInt(1_000),
            isRetraction);
  }

  private void load(String table, LoadState.Kind kind, TimeRange range, String rows) {
    both(shard -> shard.load(table, kind, range, null, rows));
    revertible.add(twin.catalog().loads().getLast().id());
  }

  private void purge(long before) {
    Map<Integer, Cutoff> cutoffs =
        Map.of(
            twin.catalog().table(SOURCE).id(), new Cutoff(before, false, Times.BEGINNING),
            twin.catalog().table(VIEW).id(), new Cutoff(before, true, Times.BEGINNING));
    purged.store.purge(
        new PurgeOrder(
            purged.now(),
            _ -> _ -> null,
            cutoffs,
            _ -> LocalNeed.EVERYTHING,
            _ -> false,
            () -> {}));
    revertible.clear();
  }

  /**
   * @param onlyAdds whether each entity has been known ever since its first row
   */
  private void compare(boolean onlyAdds) {
    for (long asOf : instants) {
      for (int entity = 0; entity < ENTITIES; entity++) {
        String where = "of %d at %s".formatted(entity, Times.format(asOf));
        String value = value(purged, entity, asOf);
        assertThat(value).as("the value " + where).isIn(value(twin, entity, asOf), GONE);

        // A portfolio refuses the row of a key whose value is gone.
        boolean isListed = isListed(twin, entity, asOf);
        assertThat(isListed(purged, entity, asOf))
            .as("the listing " + where)
            .isIn(isListed, isListed || (!onlyAdds && value.equals(GONE)));

        String isKnown = isKnown(twin, entity, asOf);
        assertThat(isKnown(purged, entity, asOf))
            .as("the knowledge " + where)
            .isIn(isKnown, onlyAdds || asOf == instants.getLast() ? isKnown : GONE);
      }
    }
  }

  private static String value(Shard shard, int entity, long asOf) {
    return unlessGone(
        () -> Shard.shown(shard.read(shard.plan(VIEW + ":score"), entity, asOf, asOf)));
  }

  private static boolean isListed(Shard shard, int entity, long asOf) {
    Sight sight = Sight.at(asOf, shard.catalog()::loadStates);
    TimeRange range = new TimeRange(Times.BEGINNING, asOf + 1);
    EntityKey key = EntityKey.of(entity);
    return shard
        .store
        .keys(shard.catalog().table(VIEW).id(), range, sight, key.hash(), 1)
        .equals(List.of(key));
  }

  /** For a model that reads neither table. */
  private static String isKnown(Shard shard, int entity, long asOf) {
    Plan plan = shard.plan("unrelated@v1:score");
    EntityKey key = EntityKey.of(entity);
    var _ = shard.evaluator.read(plan, shard.catalog(), shard.store, key, asOf, asOf, Inputs.NONE);
    return unlessGone(() -> shard.evaluator.knows(plan, shard.catalog(), shard.store, key, asOf));
  }

  private static String unlessGone(Supplier<?> answer) {
    try {
      return answer.get().toString();
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return GONE;
    }
  }

  private void both(Consumer<Shard> step) {
    List.of(twin, purged).forEach(step);
    instants.add(twin.now());
  }
}
