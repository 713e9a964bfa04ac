package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.MINUTE;
import static dev.furrow.core.Times.SECOND;
import static dev.furrow.features.Shard.START;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** Two shards that are given one history: one whole and on time, and one with losses or late. */
abstract class Twins {
  static final int ENTITIES = 3;
  static final long FIRST = START - 30 * DAY;
  static final String MARKED = "marked";
  static final List<String> AGOS = List.of("", " ago 20m", " ago 3h", " ago 2d");

  record Event(int entity, int id, long time) {}

  private interface Reading {
    Values of(Plan plan, EntityKey key, long time, Inputs inputs);
  }

  @TempDir private Path folder;
  @AutoClose Shard whole;
  @AutoClose Shard lossy;
  SplittableRandom random;
  final List<Event> events = new ArrayList<>();
  final List<Long> instants = new ArrayList<>();
  long now = START;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("furrow.seeds", 30));
  }

  void open(int seed, Level level) {
    random = new SplittableRandom(seed);
    whole = new Shard(folder.resolve("whole"), START, 2L << 30, level);
    lossy = new Shard(folder.resolve("lossy"), START, 2L << 30, level);
  }

  static void finishUpgrade(Shard shard) {
    shard.upgrade();
    shard.upgradeTo(Level.NEWEST);
    shard.submit(new Command.ReportLevels(Map.of("n1", Level.NEWEST.number())));
    shard.submit(new Command.RaiseLevel(Level.NEWEST.number()));
  }

  void both(Consumer<Shard> step) {
    Stream.of(whole, lossy).forEach(step);
  }

  /** In whole minutes, so that no row or hop lies in the second that a load takes. */
  void pass(long time) {
    now = time < MINUTE ? now + time : (now + time) / MINUTE * MINUTE + 10 * SECOND;
    both(shard -> shard.advanceTo(now));
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static String served(Shard shard, String ref, int entity, long time, long asOf) {
    return read(
        shard,
        ref,
        entity,
        time,
        asOf,
        asOf,
        (plan, key, at, inputs) ->
            shard.evaluator.read(plan, shard.catalog(), shard.store, key, at, asOf, inputs));
  }

  static String trained(Shard shard, String ref, int entity, long label) {
    return read(
        shard,
        ref,
        entity,
        label,
        label,
        shard.now(),
        (plan, key, at, inputs) ->
            shard.evaluator.train(
                plan, shard.catalog(), shard.store, key, at, label, shard.now(), inputs, null));
  }

  private static String read(
      Shard shard, String ref, int entity, long time, long asOf, long snapshot, Reading reading) {
    Plan plan = shard.plan(ref);
    EntityKey own = EntityKey.of(entity);
    return shown(
        () -> {
          List<byte[]> parts = new ArrayList<>();
          for (PlanPart part : plan.parts()) {
            PlanPart.Link link = part.link();
            EntityKey key = link == null ? own : Gathered.keyOf(link, parts.get(link.part()));
            Plan alone = PlanPart.compile(shard.catalog(), part.spec());
            parts.add(
                key == null
                    ? Gathered.unlinked(part, link, parts.get(link.part()))
                    : Gathered.encode(
                        reading.of(
                            alone,
                            key,
                            part.readAt(0, shard.catalog(), time, asOf, snapshot),
                            Inputs.NONE)));
          }
          return reading.of(plan, own, time, Inputs.NONE.with(new Gathered(parts)));
        });
  }

  String within(TimeRange range) {
    return lines(events.stream().filter(event -> range.contains(event.time())));
  }

  static String lines(Stream<Event> rows) {
    return rows.map(
            row ->
                "{\"borrower\":%d,\"id\":%d,\"at\":\"%s\",\"amount\":%d,\"partner\":%d}\n"
                    .formatted(
                        row.entity(),
                        row.id(),
                        Times.format(row.time()),
                        row.id(),
                        row.id() / 2 % ENTITIES))
        .collect(Collectors.joining());
  }

  static String shown(Supplier<Values> read) {
    try {
      Values values = read.get();
      return values.isDegraded() || values.firstNotAvailable() >= 0
          ? MARKED
          : Shard.shown(values).getFirst();
    } catch (FurrowException e) {
      e.rethrowUnless(ErrorCode.GONE);
      return MARKED;
    }
  }
}
