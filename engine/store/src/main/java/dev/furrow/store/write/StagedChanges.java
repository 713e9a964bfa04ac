package dev.furrow.store.write;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.furrow.core.EntityKey;
import dev.furrow.core.LoadState;
import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.store.block.RowId;
import dev.furrow.store.read.IdFinder;
import dev.furrow.store.read.IdFinder.Claim;
import dev.furrow.store.read.IdFinder.Places;
import dev.furrow.store.read.OutdatedRows;
import dev.furrow.store.read.OutdatedRows.Fact;
import dev.furrow.store.table.Companion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Notes the events that a chunk of a change feed's batch gives a second time, for {@link
 * OutdatedRows}. Chunks have no order, and a batch changes nothing outside its range, so it can't
 * move an event as the stream does.
 */
final class StagedChanges {
  private final NotedWrite write;
  private final RowBatch rows;
  private final IdFinder finder;
  private final long loadId;
  private final boolean isPatch;

  StagedChanges(NotedWrite write, IdFinder finder, long loadId, boolean isPatch) {
    this.write = write;
    this.finder = finder;
    this.loadId = loadId;
    this.isPatch = isPatch;
    rows = write.rows;
  }

  void check() {
    List<Integer> changes = IntStream.range(0, rows.size()).filter(this::isChange).boxed().toList();
    changes.stream()
        .collect(groupingBy(rows::entity, groupingBy(row -> RowId.of(rows, row))))
        .forEach(this::checkEntity);
    if (!changes.isEmpty() && !write.has(Companion.CHANGES) && !write.has(Companion.OUTDATED)) {
      // It names no batch, and only keeps the table's rows on disk for these lookups.
      note(
          changes.getFirst(),
          rows.eventTime(changes.getFirst()),
          Fact.ELSEWHERE,
          LoadState.STREAMED);
    }
  }

  private boolean isChange(int row) {
    return rows.provenance(row) instanceof Provenance record
        && record.isJudged()
        && record.kind() == Provenance.Kind.CHANGE;
  }

  private void checkEntity(EntityKey entity, Map<RowId, List<Integer>> byId) {
    Map<RowId, List<Claim>> stored = finder.claims(write.table, entity, byId.keySet());
    boolean corrects = byId.values().stream().flatMap(List::stream).anyMatch(this::correctsStream);
    Map<RowId, Places> places =
        corrects ? finder.places(write.table, entity, byId.keySet()) : Map.of();
    byId.forEach(
        (id, own) -> {
          List<Claim> claims = new ArrayList<>(stored.getOrDefault(id, List.of()));
          for (int row : own) {
            claims.add(new Claim(rows.eventTime(row), loadId, false));
            if (rows.isRetraction(row)) {
              note(row, rows.eventTime(row), Fact.DELETED_HERE, loadId);
            }
            if (correctsStream(row)) {
              noteStreamed(row, requireNonNull(places.get(id)).streamed());
            }
          }
          noteRivals(own.getFirst(), claims);
        });
  }

  /** A load's row that differs from the stream's is from an older export, and is marked itself. */
  private boolean correctsStream(int row) {
    return isPatch || rows.isRetraction(row);
  }

  private void noteStreamed(int row, Set<Long> streamed) {
    for (long time : streamed) {
      if (time != rows.eventTime(row)) {
        note(row, time, Fact.STREAMED_HERE, loadId);
      }
    }
  }

  /** A batch that is published already outdates no row of this one. */
  private void noteRivals(int row, List<Claim> claims) {
    Set<Long> times = claims.stream().map(Claim::time).collect(toSet());
    if (times.size() == 1) {
      return;
    }
    claims.stream()
        .filter(claim -> !claim.isPublished())
        .collect(groupingBy(Claim::loadId, mapping(Claim::time, toSet())))
        .forEach(
            (batch, own) ->
                times.stream()
                    .filter(time -> !own.equals(Set.of(time)))
                    .forEach(time -> note(row, time, Fact.ELSEWHERE, batch)));
  }

  private void note(int row, long time, Fact fact, long batch) {
    write.note(Companion.OUTDATED, row, time, fact.cell, batch);
  }
}
