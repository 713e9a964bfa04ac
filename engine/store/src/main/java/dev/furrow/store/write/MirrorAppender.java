package dev.furrow.store.write;

import static java.util.Objects.requireNonNull;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.NulledKeys;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.block.RowId;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.EventFinder;
import dev.furrow.store.read.MirrorNotes;
import dev.furrow.store.read.MirrorNotes.Standing;
import dev.furrow.store.read.NulledKeyFinder;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores one write of a mirror. For each entity, time and id the latest stamp wins, so neither the
 * order of the rows nor their repeats matter, and no read needs to know of mirrors.
 */
final class MirrorAppender {
  private static final Comparator<Map.Entry<RowId, Standing>> BY_ID_AND_KEY =
      Comparator.comparing(
              (Map.Entry<RowId, Standing> each) ->
                  each.getValue().stamp().key() > ChangeStamp.WHOLE_ID
                      ? each.getKey().declared()
                      : each.getKey())
          .thenComparingLong(each -> each.getValue().stamp().key());

  private record Place(EntityKey entity, long time) {}

  /** The database's rows at one place. */
  private record Rivalry(
      NavigableMap<RowId, Standing> standings, Map<RowId, List<Written>> written) {
    List<Written> writtenOf(RowId id) {
      return written.getOrDefault(id, List.of());
    }
  }

  /**
   * A version that this write stores for one of its rows.
   *
   * @param values null if they are that row's own
   */
  private record Written(int row, @Nullable Row values) {}

  private final Tables tables;
  private final StoreTable table;
  private final Resets resets;
  private final MirrorNotes stored;
  private final RowBatch rows;
  private final long acceptedAt;
  private final Map<Place, Rivalry> places = new HashMap<>();

  /** By a view's place, the last row that changed it. Every copy must store them in one order. */
  private final Map<Place, Integer> lastChanges = new LinkedHashMap<>();

  private final NulledKeyFinder nulledKeys = new NulledKeyFinder(false);
  private final RowBatch.Builder kept;
  private final RowBatch.Builder notes = new RowBatch.Builder(Standing.TYPES);

  MirrorAppender(
      Tables tables,
      StoreTable table,
      Resets resets,
      Health health,
      RowBatch rows,
      long acceptedAt) {
    this.tables = tables;
    this.table = table;
    this.resets = resets;
    this.rows = rows;
    this.acceptedAt = acceptedAt;
    stored = new MirrorNotes(table, health, acceptedAt);
    kept = new RowBatch.Builder(rows.types(), rows.size());
  }

  void appendTo(Appender appender) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.stamp(row).isOfWholeTable()) {
        resets.take(table.id(), rows.stamp(row), acceptedAt);
      } else {
        take(row);
      }
    }
    // Once for each place, since it may read all the rows that share it.
    lastChanges.forEach((place, row) -> keepServed(row, requireNonNull(places.get(place))));
    if (kept.size() > 0) {
      appender.append(table, LoadState.STREAMED, kept.build(), acceptedAt);
    }
    if (notes.size() > 0) {
      appender.append(
          tables.getOrCreate(Companion.STAMPS.idFor(table.id())),
          LoadState.STREAMED,
          notes.build(),
          acceptedAt);
    }
  }

  private void take(int row) {
    Rivalry here =
        places.computeIfAbsent(
            placeOf(row),
            place ->
                new Rivalry(
                    stored.standings(place.entity, place.time, nulledAt(row)), new HashMap<>()));
    ChangeStamp reset = resets.of(table.id()).reset();
    if (rows.stamp(row).kind() == ChangeStamp.Kind.SWEEP) {
      sweep(row, here, requireNonNull(reset));
    } else if (reset == null || !rows.stamp(row).precedes(reset)) {
      change(row, here, reset);
    } else if (isBacklogOf(reset, row, here)) {
      change(row, here, null);
    }
  }

  /** An id belongs to the first row that had it here, even once that is deleted. */
  private RowId idOf(int row, Rivalry here) {
    RowId id = RowId.of(rows, row);
    ChangeStamp stamp = rows.stamp(row);
    if (stamp.key() <= ChangeStamp.WHOLE_ID || here.standings.isEmpty()) {
      return id;
    }
    RowId twin = id.twin(stamp.key());
    return here.standings.containsKey(twin)
            || (here.standings.get(id) instanceof Standing first && stamp.isTwinOf(first.stamp()))
        ? twin
        : id;
  }

  /**
   * Whether it is a change on the way to a snapshot that has yet to bring its row. Without it, a
   * row that it moves would count twice until the sweep.
   */
  private boolean isBacklogOf(ChangeStamp reset, int row, Rivalry here) {
    ResetProgress progress = resets.of(table.id());
    return !reset.isLogged()
        && progress.isPending()
        && !progress.isDueForSweep()
        && rows.stamp(row).partition() != ChangeStamp.OUT_OF_TURN
        && !(here.standings.get(idOf(row, here)) instanceof Standing last
            && !last.stamp().precedes(reset));
  }

  private void change(int row, Rivalry here, @Nullable ChangeStamp reset) {
    RowId id = idOf(row, here);
    ChangeStamp stamp = rows.stamp(row);
    boolean isThere = !rows.isRetraction(row);
    Standing next = new Standing(stamp, isThere ? 1 : 0);
    // That of the rows which have the id afterwards, if several have it before or afterwards.
    Long digest = null;
    if (here.standings.get(id) instanceof Standing last
        && (reset == null || !last.stamp().precedes(reset))) {
      if (!stamp.replaces(last.stamp(), isThere)) {
        if (!isThere && deletesSurvivor(row, here, id, last)) {
          note(row, here, id, new Standing(last.stamp(), 0).withDigest(0));
          retract(id, row);
        }
        return;
      }
      // A row that is read again has no position, and must go on keeping out the repeats.
      if (stamp.kind() == ChangeStamp.Kind.REREAD_ROW && last.stamp().isLogged()) {
        stamp = last.stamp().keyed(stamp.key());
      }
      if (!isThere && last.awaitsTwin() && stamp.continues(last.stamp())) {
        // The stamp stays that of the rejected twin, so that its replay is stored.
        note(row, here, id, last.withDigest(0));
        return;
      }
      if (!isThere && last.isJoinedBy(stamp) && last.rows() == 1 && stamp.key() != 0) {
        note(row, here, id, Standing.ofRejectedTwin(stamp));
        retract(id, row);
        return;
      }
      next = last.after(stamp, !isThere);
      if (stamp.repeats(last.stamp())) {
        digest = last.rows() > 1 ? last.stamp().digest() : null;
      } else if (last.rows() > 1 && stamp.continues(last.stamp())) {
        digest = last.stamp().digest() + stamp.digest() + lackedByOlder(row, here, id);
      } else if (next.rows() > 1) {
        digest =
            stamp.digest() + (find(row, here, id, _ -> true) instanceof Row had ? had.digest() : 0);
      }
    }
    boolean leavesOne = !isThere && next.rows() == 1 && digest != null && stamp.key() != 0;
    note(
        row,
        here,
        id,
        leavesOne
            ? next.asSurvivor()
            : next.withDigest(digest != null && next.rows() > 1 ? digest : 0));
    if (isThere) {
      // In a view, even one that is not served now, since it will be if the other goes.
      write(here, id, new Written(row, null));
    } else if (!next.isThere()) {
      retract(id, row);
    } else if (next.rows() == 1 && digest != null) {
      long survivor = digest;
      // There is no match if the transaction took several writes, and its older row lacked a field.
      if (find(row, here, id, values -> values.digest() == survivor) instanceof Row values) {
        write(here, id, new Written(row, values));
      }
    }
  }

  /**
   * What a change's {@code before} adds to the digest of its row as that is stored. One that
   * matches no version is of the row from before this write, which lacks a later field or an erased
   * key.
   */
  private long lackedByOlder(int row, Rivalry here, RowId id) {
    ChangeStamp stamp = rows.stamp(row);
    long before = (rows.isRetraction(row) ? 0 : rows.valuesOf(row).digest()) - stamp.digest();
    return stamp.key() != 0
            && stamp.kind() != ChangeStamp.Kind.INSERTION
            && !here.writtenOf(id).isEmpty()
            && find(row, here, id, values -> values.digest() == before) == null
            && findStored(row, id, _ -> true) instanceof Row older
        ? before - older.digest()
        : 0;
  }

  /** Its topic may have grown, so that a row which outlived a twin had been deleted before that. */
  private boolean deletesSurvivor(int row, Rivalry here, RowId id, Standing last) {
    ChangeStamp stamp = rows.stamp(row);
    return last.isSurvivor()
        && stamp.partition() != ChangeStamp.OUT_OF_TURN
        && stamp.partition() != last.stamp().partition()
        && find(row, here, id, _ -> true) instanceof Row values
        && values.digest() == -stamp.digest();
  }

  private void retract(RowId id, int row) {
    if (rows.stamp(row).isOfView()) {
      lastChanges.put(placeOf(row), row);
    } else {
      keepAs(id, row);
    }
  }

  private void write(Rivalry here, RowId id, Written version) {
    here.written.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(version);
    keep(id, version);
    if (rows.stamp(version.row).isOfView()) {
      lastChanges.put(placeOf(version.row), version.row);
    }
  }

  private void keep(RowId id, Written version) {
    boolean isOfView = rows.stamp(version.row).isOfView();
    if (version.values != null) {
      Row values = at(version.row, version.values);
      kept.add(isOfView ? values.availableAt(MirrorNotes.linkOf(id)) : id.giveTo(values));
    } else if (isOfView) {
      kept.addWithoutId(rows, version.row, MirrorNotes.linkOf(id));
    } else {
      keepAs(id, version.row);
    }
  }

  private void keepAs(RowId id, int row) {
    if (rows.stamp(row).key() <= ChangeStamp.WHOLE_ID || id.equals(RowId.of(rows, row))) {
      kept.add(rows, row);
    } else if (rows.isRetraction(row)) {
      kept.add(id.giveTo(at(row, new Row(0))).retract());
    } else {
      kept.add(id.giveTo(at(row, rows.valuesOf(row))));
    }
  }

  /** The last values of an id that pass a test, in this write or before it. */
  private @Nullable Row find(int row, Rivalry here, RowId id, Predicate<Row> test) {
    for (Written version : here.writtenOf(id).reversed()) {
      Row values = version.values == null ? rows.valuesOf(version.row) : version.values;
      if (test.test(values)) {
        return values;
      }
    }
    return findStored(row, id, test);
  }

  private @Nullable Row findStored(int row, RowId id, Predicate<Row> test) {
    return stored.valuesOf(
        rows.entity(row),
        rows.eventTime(row),
        id,
        rows.stamp(row).isOfView(),
        rows.types(),
        nulledAt(row),
        test);
  }

  private void sweep(int row, Rivalry here, ChangeStamp reset) {
    if (reset.isOfView()) {
      for (var each : List.copyOf(here.standings.entrySet())) {
        if (each.getValue().isThere() && !each.getValue().outlives(reset)) {
          note(row, here, each.getKey(), new Standing(each.getValue().stamp(), 0));
        }
      }
      lastChanges.put(placeOf(row), row);
    } else if (!(here.standings.get(RowId.of(rows, row)) instanceof Standing last
        && last.outlives(reset))) {
      kept.add(rows, row);
    }
  }

  private void note(int row, Rivalry here, RowId id, Standing standing) {
    here.standings.put(id, standing);
    notes.add(id.giveTo(at(row, standing.toNote())));
  }

  /** Stores once more the row that a view has in a place now, or else a retraction. */
  private void keepServed(int row, Rivalry here) {
    RowId id = served(here);
    if (id != null && !here.writtenOf(id).isEmpty()) {
      if (here.writtenOf(id).getLast().row != row) {
        keep(id, here.writtenOf(id).getLast());
      }
    } else if (id != null && find(row, here, id, _ -> true) instanceof Row values) {
      keep(id, new Written(row, values));
    } else {
      kept.add(at(row, new Row(0)).retract());
    }
  }

  private NulledKeys nulledAt(int row) {
    if (table.erased().isEmpty()) {
      return NulledKeys.NONE;
    }
    TimeRange instant = new TimeRange(rows.eventTime(row), rows.eventTime(row) + 1);
    return nulledKeys.find(
        tables.get(TableSchema.NULLED_KEYS_ID), table, rows.entity(row), instant, EventFinder.EVER);
  }

  /** Of the rows that share an entity and a time, a view has the one with the greatest id. */
  private static @Nullable RowId served(Rivalry here) {
    return here.standings.entrySet().stream()
        .filter(each -> each.getValue().isThere())
        .max(BY_ID_AND_KEY)
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  private Place placeOf(int row) {
    return new Place(rows.entity(row), rows.eventTime(row));
  }

  private Row at(int row, Row target) {
    return target.entity(rows.entity(row)).time(rows.eventTime(row));
  }
}
