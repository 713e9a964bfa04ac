package dev.furrow.store.read;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ChangeStamp;
import dev.furrow.store.Loads;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.read.MirrorNotes.Standing;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a mirrored view's database still has a row that a retention has purged. Nothing can
 * retract such a row, but its stamp outlives it.
 */
record EndedRows(EventFinder events) {
  /** Whether the database had none of them at the sight's instant. False for any other table. */
  boolean areAll(Expired rows, StoreTable table, EntityKey entity, Sight sight) {
    if (!table.wasResetBy(sight.acceptedBy())) {
      return false;
    }
    Sight then = Sight.at(sight.acceptedBy(), Loads.NONE);
    StoreTable stamps = table.companion(Companion.STAMPS);
    return lastReset(table, then) instanceof ChangeStamp reset
        && read(stamps, entity, rows.from(), rows.before(), then, MirrorNotes::standingIn).stream()
            .noneMatch((Standing row) -> row.outlives(reset));
  }

  /** A snapshot counts only once it is swept, since until then it may yet bring the row. */
  private @Nullable ChangeStamp lastReset(StoreTable table, Sight sight) {
    record Step(long at, ChangeStamp stamp) {}
    List<Step> steps =
        read(
            table.companion(Companion.RESETS),
            ChangeStamp.WHOLE_TABLE,
            Times.BEGINNING,
            Times.NEVER,
            sight,
            note ->
                new Step(
                    note.block().time(note.row()),
                    ChangeStamp.of(cell -> note.block().value(cell, note.row()))));
    long sweptAt =
        steps.stream()
            .filter(step -> step.stamp.kind() == ChangeStamp.Kind.SWEPT)
            .mapToLong(Step::at)
            .reduce(Times.BEGINNING, Math::max);
    return steps.stream()
        .filter(
            step ->
                step.stamp.kind() == ChangeStamp.Kind.TRUNCATION
                    || (step.stamp.kind() == ChangeStamp.Kind.SNAPSHOT && step.at < sweptAt))
        .max(Comparator.comparingLong(Step::at))
        .map(Step::stamp)
        .orElse(null);
  }

  private <T> List<T> read(
      StoreTable notes,
      EntityKey entity,
      long from,
      long to,
      Sight sight,
      Function<Version, T> meaning) {
    List<T> found = new ArrayList<>();
    int slices = events.keepVisible(events.findWinners(notes, entity, from, to, sight));
    for (int i = 0; i < slices; i++) {
      Slice slice = events.slice(i);
      for (int row = slice.from(); row < slice.to(); row++) {
        if (slice.isLive(row)) {
          found.add(meaning.apply(Version.of((BlockView) slice.block(), row, 0)));
        }
      }
    }
    return found;
  }
}
