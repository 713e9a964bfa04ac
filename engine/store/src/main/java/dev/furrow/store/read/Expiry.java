package dev.furrow.store.read;

import dev.furrow.core.Cutoff;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Loads;
import dev.furrow.store.Note;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Part;
import dev.furrow.store.segment.Run;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Visibility;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one rule of what a table's {@link Cutoff}s take of an entity.
 *
 * <p>Each cutoff in turn gives {@link ExpiryNotes}, from those before and the rows that they left.
 * A read uses the last, and only the rows that it leaves. A purge stores it before it removes a
 * row, and until then the read works it out. So no answer shows how far a copy has purged.
 */
public final class Expiry {
  /** What one read of a view rests on. */
  private record Finding(long time, long acceptedAt, List<Note> deletions) {}

  private final ValueFinder values;
  private final LatestFinder latest;
  private final EventFinder events;
  private final BlockSet blocks;

  public Expiry(boolean residentOnly) {
    values = new ValueFinder(residentOnly);
    latest = new LatestFinder(residentOnly);
    events = new EventFinder(residentOnly);
    blocks = new BlockSet(residentOnly, null);
  }

  /** See {@link dev.furrow.store.StoreReader#hasEvent}. */
  public boolean hasEvent(StoreTable table, EntityKey entity, Sight sight, Runnable onLongWork) {
    return judge(
        table,
        entity,
        sight,
        /* isView= */ false,
        onLongWork,
        cutoff -> {
          ExpiryNotes gone = stored(table, entity, /* isView= */ false);
          long newest = events.newestTime(table, entity, gone.hide(sight));
          Sight then = gone.hide(Sight.at(cutoff.instant(), sight.loads()));
          if (newest == Times.BEGINNING) {
            return hasOnlyWithdrawnRows(table, entity, sight, /* isView= */ false);
          }
          return cutoff.instant() <= sight.acceptedBy()
              && events.newestTime(table, entity, then) == newest;
        },
        gone ->
            events.newestTime(table, entity, gone.hide(sight)) != Times.BEGINNING
                || gone.any(note -> note.stands(table, sight)));
  }

  /** Whether a view may have a visible row of an entity in a range, even an expired one. */
  boolean lists(
      StoreTable table, EntityKey entity, TimeRange range, Sight sight, Runnable onLongWork) {
    long newest = ValueFinder.timeOf(latest.find(table, entity, range.to() - 1, sight, onLongWork));
    if (newest != Times.BEGINNING && newest >= table.cutOffBefore()) {
      return true;
    }
    return judge(
        table,
        entity,
        sight,
        /* isView= */ true,
        onLongWork,
        _ -> false,
        gone ->
            gone.any(note -> range.from() < note.before() && note.mayStand(table, sight))
                || (latest.find(table, entity, range.to() - 1, gone.hide(sight), onLongWork)
                        instanceof Slice row
                    && ValueFinder.timeOf(row) >= range.from()));
  }

  /**
   * Asks a question of what has expired of an entity, and again if a purge has overtaken it.
   *
   * @param isHarmless whether a cutoff is plainly of no matter. If all that the copy has yet to
   *     note are, no old row is read, so a dormant entity's score needs no archive.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean judge(
      StoreTable table,
      EntityKey entity,
      Sight sight,
      boolean isView,
      Runnable onLongWork,
      Predicate<Cutoff> isHarmless,
      Predicate<ExpiryNotes> question) {
    while (true) {
      Part[] notes = table.companion(Companion.EXPIRED).parts();
      List<Cutoff> unnoted = table.unnotedCutoffs();
      ExpiryNotes gone = stored(table, entity, isView);
      if (!unnoted.isEmpty()
          && !isErasedThrough(unnoted.getLast(), table, entity, sight)
          && !unnoted.stream().allMatch(isHarmless)) {
        List<BlockView> old = blocksIn(Times.BEGINNING, unnoted.getLast().before(), table, entity);
        gone = after(unnoted, table, entity, old, gone, sight.loads(), onLongWork);
      }
      boolean answer = question.test(gone.unlessErased(table, entity, sight.acceptedBy()));
      if (notes == table.companion(Companion.EXPIRED).parts()) {
        return answer;
      }
    }
  }

  /** The erasure would then take every note that the cutoffs up to this one give. */
  private static boolean isErasedThrough(
      Cutoff cutoff, StoreTable table, EntityKey entity, Sight sight) {
    long erasedAt = table.erased().erasedAt(entity, sight.acceptedBy());
    return ErasedRows.covers(erasedAt, cutoff.before() - 1, Times.NEVER);
  }

  /**
   * Whether the unnoted cutoffs can have taken of an entity only rows of archived runs that were
   * replaced or reverted before them, and still are. No note of those stands, so a key that the
   * table lacks needs no search of them.
   */
  boolean hasOnlyWithdrawnRows(StoreTable table, EntityKey entity, Sight sight, boolean isView) {
    List<Cutoff> unnoted = table.unnotedCutoffs();
    if (unnoted.isEmpty() || sight.acceptedBy() < unnoted.getLast().instant()) {
      return false;
    }
    List<Visibility> since =
        Stream.concat(
                unnoted.stream().map(cutoff -> Sight.at(cutoff.instant(), sight.loads())),
                Stream.of(sight))
            .map(then -> new Visibility().reset(table, then))
            .toList();
    Predicate<Run> isWithdrawn = run -> since.stream().noneMatch(then -> then.maySee(run));
    long first = unnoted.getFirst().instant();
    Predicate<LoadState> mayRevive =
        load ->
            (first < load.revertedAt() && load.revertedAt() <= sight.acceptedBy())
                || load.isSimulated(sight.acceptedBy(), sight.importsBy());
    return table.archivedRuns().stream().anyMatch(isWithdrawn)
        && sight.loads().of(table.id()).stream().noneMatch(mayRevive)
        && stored(table, entity, isView).isEmpty()
        && blocksIn(Times.BEGINNING, unnoted.getLast().before(), table, entity, isWithdrawn)
            .isEmpty();
  }

  /** See {@link EndedRows#areAll}. */
  boolean hasEnded(Expired note, StoreTable table, EntityKey entity, Sight sight) {
    return new EndedRows(events).areAll(note, table, entity, sight);
  }

  /** What the copy's purges have noted. */
  public ExpiryNotes stored(StoreTable table, EntityKey entity, boolean isView) {
    blocks.reset(Dictionaries.NONE, Times.BEGINNING, Times.NEVER);
    for (Part part : table.companion(Companion.EXPIRED).parts()) {
      part.find(entity, blocks);
    }
    return ExpiryNotes.of(found(), isView);
  }

  private List<BlockView> blocksIn(long from, long time, StoreTable table, EntityKey entity) {
    return blocksIn(from, time, table, entity, _ -> false);
  }

  private List<BlockView> blocksIn(
      long from, long time, StoreTable table, EntityKey entity, Predicate<Run> isLeftOut) {
    List<Run> archived = new ArrayList<>();
    blocks.reset(table.dictionaries(), from, time);
    for (Part part : table.parts()) {
      if (!part.overlaps(from, time)) {
        continue;
      }
      if (part instanceof Run run && run.isArchived()) {
        archived.add(run);
      } else {
        part.find(entity, blocks);
      }
    }
    archived.removeIf(isLeftOut);
    table.carried().find(archived, entity, blocks);
    return found();
  }

  private List<BlockView> found() {
    return IntStream.range(0, blocks.size()).mapToObj(blocks::get).toList();
  }

  /**
   * What has expired of an entity after some more cutoffs.
   *
   * @param old all its blocks that begin before the last of them
   */
  public ExpiryNotes after(
      List<Cutoff> cutoffs,
      StoreTable table,
      EntityKey entity,
      List<BlockView> old,
      ExpiryNotes former,
      Loads loads,
      Runnable onLongWork) {
    if (old.stream().mapToLong(BlockView::rows).sum() * cutoffs.size() >= ArrivalFinder.MANY) {
      onLongWork.run();
    }
    Subject subject = new Subject(table, entity, loads, onLongWork);
    ExpiryNotes gone = former;
    for (Cutoff cutoff : cutoffs) {
      gone = gone.unlessErased(table, entity, cutoff.instant());
      if (!old.isEmpty() && !gone.any(note -> note.notedAt() >= cutoff.instant())) {
        gone =
            cutoff.keepsLatest()
                ? subject.takeAllButLatest(cutoff, old, gone)
                : subject.takeBefore(cutoff.before(), cutoff, old, gone);
      }
    }
    return gone;
  }

  /** Whether a cutoff leaves a view's rows from an event time on, since one stood there for it. */
  boolean leaves(
      long time,
      Cutoff cutoff,
      StoreTable table,
      EntityKey entity,
      Loads loads,
      Runnable onLongWork) {
    ExpiryNotes gone = stored(table, entity, /* isView= */ true);
    return time >= cutoff.before()
        || (time >= gone.rows().before()
            && new Subject(table, entity, loads, onLongWork)
                    .find(cutoff.before(), cutoff.instant(), gone)
                instanceof Finding stood
            && stood.time() == time
            && stood.deletions().isEmpty()
            && !(cutoff.isThorough() && hasRows(time + 1, cutoff.before(), table, entity)));
  }

  private boolean hasRows(long from, long to, StoreTable table, EntityKey entity) {
    return blocksIn(from, to, table, entity).stream()
        .anyMatch(block -> block.firstRowFrom(from) < block.firstRowFrom(to));
  }

  /** One entity in one table. */
  private final class Subject {
    private final StoreTable table;
    private final EntityKey entity;
    private final Loads loads;
    private final Runnable onLongWork;

    Subject(StoreTable table, EntityKey entity, Loads loads, Runnable onLongWork) {
      this.table = table;
      this.entity = entity;
      this.loads = loads;
      this.onLongWork = onLongWork;
    }

    /** Takes only what changes nothing that the view gives from the cutoff on. */
    ExpiryNotes takeAllButLatest(Cutoff cutoff, List<BlockView> old, ExpiryNotes former) {
      Finding atCutoff = find(cutoff.before(), cutoff.instant(), former);
      Finding newest = find(Times.NEVER, cutoff.instant(), former);
      if (atCutoff == null || newest == null || atCutoff.acceptedAt() < cutoff.trustedFrom()) {
        return former;
      }
      // Replays from just after the cutoff may have had another row.
      Finding replayed = find(cutoff.before(), Math.min(cutoff.before(), cutoff.instant()), former);
      long first = cutoff.before();
      long last = Times.BEGINNING;
      for (Finding read : List.of(atCutoff, newest, replayed == null ? newest : replayed)) {
        first = read.time() == Times.BEGINNING ? first : Math.min(first, read.time());
        last = read.time() > cutoff.before() ? last : Math.max(last, read.time());
      }
      first = newest.deletions().stream().mapToLong(Note::time).reduce(first, Math::min);
      ExpiryNotes notes = former;
      if (former.oldest() == null || first >= former.oldest().before()) {
        ExpiryNotes next = takeBefore(first, cutoff, old, former);
        Expired oldest = next.oldest();
        notes =
            oldest != null && newest.deletions().stream().allMatch(oldest::precedes)
                ? next
                : former;
      }
      return cutoff.isThorough() && newest.deletions().isEmpty() && last != Times.BEGINNING
          ? takeWithdrawn(
              new TimeRange(Math.min(last + 1, cutoff.before()), cutoff.before()),
              cutoff,
              old,
              notes)
          : notes;
    }

    ExpiryNotes takeBefore(long time, Cutoff cutoff, List<BlockView> old, ExpiryNotes former) {
      var times = new TimeRange(Times.BEGINNING, time);
      return former.withOldest(take(times, cutoff, old, former, former.oldest()));
    }

    /** No row of those times stands, or it would have been the one that is kept. */
    private ExpiryNotes takeWithdrawn(
        TimeRange times, Cutoff cutoff, List<BlockView> old, ExpiryNotes former) {
      Expired joined =
          former.withdrawn().stream()
              .filter(note -> note.from() >= times.from())
              .findFirst()
              .orElse(null);
      return former.withWithdrawn(joined, take(times, cutoff, old, former, joined));
    }

    /** The note of the rows of some times that no note has yet, together with one of those. */
    private @Nullable Expired take(
        TimeRange times,
        Cutoff cutoff,
        List<BlockView> old,
        ExpiryNotes former,
        @Nullable Expired joined) {
      Sight now = former.hide(Sight.at(cutoff.instant(), loads));
      var rows = new ExpiringRows(table, entity, joined, now, cutoff.keepsLatest());
      rows.add(old, times, cutoff.isThorough());
      return rows.noted(
          asOf -> {
            Sight sight = former.hide(Sight.at(asOf, loads));
            long newest =
                cutoff.keepsLatest()
                    ? ValueFinder.timeOf(
                        latest.find(table, entity, times.to() - 1, sight, onLongWork))
                    : events.newestTime(table, entity, Times.BEGINNING, times.to(), sight);
            return newest >= times.from() ? newest : Times.BEGINNING;
          });
    }

    /** Null if a deletion of an earlier release has a say. */
    @Nullable Finding find(long eventTime, long asOf, ExpiryNotes former) {
      Sight sight = former.hide(Sight.at(asOf, loads));
      Slice row = values.findAmongKept(table, entity, eventTime, sight, onLongWork);
      if (values.hasHadDeletion() && values.deletions().isEmpty()) {
        return null;
      }
      long acceptedAt = row == null ? Times.BEGINNING : row.acceptedAt(row.from());
      return new Finding(ValueFinder.timeOf(row), acceptedAt, values.deletions());
    }
  }

  /** See {@link BlockSet#release}. */
  public long release() {
    return values.release() + latest.release() + events.release() + blocks.release();
  }
}
