package dev.furrow.features;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.Block;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.block.RowCopier;
import dev.furrow.store.block.RowCopy;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.engine.Storage;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Has made-up keys turn busy in a store of its own. The JIT compiler leaves out what it has not
 * seen run, so a node's first real busy key would otherwise throw away the compiled code of every
 * read, and take seconds to get it back. See journal/busy-keys.md.
 */
public final class BusyRehearsal {
  private static final int KEYS = 8;
  private static final int BEATS_PER_KEY = 12;
  private static final int ROWS_PER_BEAT = 800;
  private static final int READS_PER_BEAT = 40;
  private static final int PAST_ROWS = 4_000;
  private static final long BEAT = 80 * Times.MILLISECOND;

  private final RandomGenerator random = new SplittableRandom(0);
  private final Catalog catalog;
  private final int tableId;
  private final List<FieldType> types;
  private final List<Plan> plans;
  private final List<RowCopy> samples;
  private long position;
  private long now;
  private long nextId;

  private BusyRehearsal(Catalog catalog, int tableId, List<Plan> plans, List<RowCopy> samples) {
    this.catalog = catalog;
    this.tableId = tableId;
    this.plans = plans;
    this.samples = samples;
    types = catalog.table(tableId).schema().types();
  }

  /**
   * One for the source that most plans read, whose events borrow their values from a real entity's.
   * Null if that has none.
   */
  public static @Nullable BusyRehearsal like(
      ShardStore store, EntityKey entity, Catalog catalog, List<Plan> plans) {
    Map<Integer, List<Plan>> bySource = new TreeMap<>();
    for (Plan plan : plans) {
      for (int i = 0;
          i < plan.sourceIds.length && plan.inputs().isEmpty() && !plan.hasParts();
          i++) {
        bySource.computeIfAbsent(plan.sourceIds[i], _ -> new ArrayList<>()).add(plan);
      }
    }
    if (bySource.isEmpty()) {
      return null;
    }
    Map.Entry<Integer, List<Plan>> source =
        Collections.max(bySource.entrySet(), Comparator.comparingInt(one -> one.getValue().size()));
    long now = store.readableAt();
    RowCopier copier = new RowCopier();
    Reader.waiting()
        .follow(store, source.getKey(), entity, Sight.at(now, catalog::loadStates))
        .between(now - Times.DAY, now, now, false)
        .stream()
        .limit(4)
        .forEach(slice -> copier.addVisible(slice, slice.to()));
    return copier.bytes() == 0
        ? null
        : new BusyRehearsal(catalog, source.getKey(), source.getValue(), copier.finish());
  }

  /**
   * Writes to an empty folder, which the caller deletes. Returns how many reads a live fold served.
   */
  public long run(Path folder, long time, BooleanSupplier goesOn) {
    now = time;
    try (Storage storage =
        new Storage(Runtime.getRuntime().maxMemory() / 32, 1, SegmentHook.NONE)) {
      ShardStore store = storage.open(folder, catalog::loadStates, _ -> {});
      for (int key = 0; key < KEYS; key++) {
        write(store, EntityKey.of(key), PAST_ROWS, 8 * Times.DAY);
      }
      store.flush().join();
      new Summaries(() -> catalog).write(store, store.compact().join(), now + Times.HOUR);
      BusyKeys keys = BusyKeys.usual();
      Evaluator evaluator = new Evaluator(Reader.waiting(), () -> {}, () -> {}, keys);
      for (int beat = 0; beat < KEYS * BEATS_PER_KEY && goesOn.getAsBoolean(); beat++) {
        EntityKey key = EntityKey.of(beat / BEATS_PER_KEY);
        write(store, key, ROWS_PER_BEAT, BEAT);
        for (int read = 0; read < READS_PER_BEAT; read++) {
          Plan plan = plans.get(random.nextInt(plans.size()));
          var _ = evaluator.read(plan, catalog, store, key, now, now, Inputs.NONE);
        }
      }
      return keys.scans();
    }
  }

  /** Mostly in order, but with some that are late, tied, replaced or retracted. */
  private void write(ShardStore store, EntityKey key, int count, long span) {
    now += BEAT;
    RowBatch.Builder batch = new RowBatch.Builder(types);
    Row row = new Row(types.size());
    for (int i = 0; i < count && batch.bytes() < 1 << 20; i++) {
      int kind = random.nextInt(100);
      int back = kind < 2 ? random.nextInt(2 * count) : 0;
      long time = now - span / count * (count - i + back);
      time -= kind >= 97 ? random.nextLong(Times.SECOND << random.nextInt(18)) : 0;
      row.clear().entity(key).time(kind / 5 == 1 ? time - time % Times.SECOND : time);
      row.id(new UUID(0x4000, HashCommon.mix(nextId++ - back) >>> 2 | Long.MIN_VALUE).toString());
      batch.add(kind == 0 ? row.retract() : filled(row, nextId - back));
    }
    store.apply(++position, now, ShardWrite.streamed(tableId, batch.build(), List.of()));
    store.advance(now);
  }

  private Row filled(Row row, long number) {
    Block sample = samples.get(Math.floorMod(number, samples.size())).block();
    int at = Math.floorMod(HashCommon.mix(number), sample.rows());
    for (int field = 0; field < types.size(); field++) {
      if (sample.isNull(field, at)) {
        continue;
      }
      if (types.get(field).equals(FieldType.STRING)) {
        row.setString(field, sample.text(field, at));
      } else {
        row.set(field, sample.value(field, at));
      }
    }
    return row;
  }
}
