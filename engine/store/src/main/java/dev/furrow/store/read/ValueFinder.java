package dev.furrow.store.read;

import static java.util.stream.Collectors.groupingBy;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Provenance;
import dev.furrow.store.Note;
import dev.furrow.store.Rivals;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.block.Part;
import dev.furrow.store.legacy.StampedDeletions;
import dev.furrow.store.table.Companion;
import dev.furrow.store.table.StoreTable;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the row that gives a stored view's values. That is the latest, unless the entity has had a
 * deletion. Then its {@link Steps} are played in both of their orders.
 */
public final class ValueFinder {
  private final LatestFinder latest;
  private final StampedDeletions stamped;
  private final NoteFinder notes;
  private final StepFinder steps;
  private final MovedRows doubts;
  private final boolean residentOnly;
  private @Nullable Expiry expiry;
  private @Nullable Slice unexpired;
  private ExpiryNotes expired = ExpiryNotes.NONE;
  private List<Note> noted = List.of();
  private boolean hasMetDeletion;
  private boolean hasHadDeletion;
  private boolean isInDoubt;

  // Which finders were used since the last release, and what the others held then.
  private boolean hasSearched;
  private boolean hasSoughtDeletions;
  private boolean hasAskedExpiry;
  private long expiryHolds;
  private long searchHolds;
  private long deletionsHold;

  public ValueFinder(boolean residentOnly) {
    latest = new LatestFinder(residentOnly);
    stamped = new StampedDeletions(residentOnly);
    notes = new NoteFinder(residentOnly);
    steps = new StepFinder(residentOnly);
    doubts = new MovedRows(residentOnly);
    this.residentOnly = residentOnly;
  }

  /** See {@link LatestFinder#stayWith}. */
  public void stayWith(EntityKey entity) {
    latest.stayWith(entity);
  }

  /** As {@link LatestFinder#find}. Throws GONE if a retention may have taken that row. */
  public @Nullable Slice find(
      StoreTable table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
    if (isGone(table, entity, eventTime, sight, onLongWork)) {
      throw FurrowException.gone("this needs a row that its view's retention has ended");
    }
    Slice row = unexpired;
    if (table.wasResetBy(sight.acceptedBy())) {
      return row;
    }
    long to = eventTime == Times.NEVER ? eventTime : eventTime + 1;
    if (!isInDoubt && table.has(Companion.DOUBTED)) {
      hasSoughtDeletions = true;
      isInDoubt = doubts.newestDoubted(table, entity, timeOf(row), to, sight) != Times.BEGINNING;
    }
    if (!isInDoubt && table.has(Companion.MOVED)) {
      hasSoughtDeletions = true;
      LongPredicate hasKey = time -> hasKeyAt(LongSet.of(time), table, entity, sight, onLongWork);
      isInDoubt =
          doubts.newest(table, entity, timeOf(row), to, sight, sight.acceptedBy(), hasKey)
                  != Times.BEGINNING
              || hasKeyAt(
                  doubts.left(table, entity, timeOf(row), to, sight),
                  table,
                  entity,
                  sight,
                  onLongWork);
    }
    if (!isInDoubt && row != null && eventTime != Times.NEVER && table.has(Companion.DELETIONS)) {
      isInDoubt =
          mayBeDeletedAhead(
              row.block().time(row.from()), table, entity, eventTime, sight, onLongWork);
    }
    if (!isInDoubt
        && row instanceof BlockSlice slice
        && (table.has(Companion.RECORDS) || table.has(Companion.DELETIONS))) {
      isInDoubt = mayBeDatedBack(slice, table, entity, sight, onLongWork);
    }
    return row;
  }

  /**
   * A batch's row has no key. If no record has had its time, any key that first appears after the
   * batch, at an earlier time, may be its own.
   */
  private boolean mayBeDatedBack(
      BlockSlice row, StoreTable table, EntityKey entity, Sight sight, Runnable onLongWork) {
    if (row.block().loadId == LoadState.STREAMED
        || !(table.loads(sight.loads()).find(row.block().loadId) instanceof LoadState batch)) {
      return false;
    }

    hasSoughtDeletions = true;
    long time = timeOf(row);
    TimeRange earlier = new TimeRange(Times.BEGINNING, time);
    long since = batch.publishedAt();
    Predicate<Note> mayBeLater =
        note ->
            note.provenance().role().mayNameRow()
                && note.provenance().writtenBy() >= Math.min(time, since);
    Set<Long> keys = new HashSet<>();
    // The change before a deletion may be a reject.
    for (Companion kind : List.of(Companion.RECORDS, Companion.DELETIONS)) {
      List<Part> parts = List.of(table.companion(kind).parts());
      notes
          .find(table, parts, entity, earlier, since, sight.acceptedBy(), mayBeLater, onLongWork)
          .forEach(note -> keys.add(note.provenance().key()));
    }
    if (keys.isEmpty()) {
      return false;
    }

    List<Part> parts = List.of(table.companion(Companion.RECORDS).parts());
    for (Note note :
        notes.find(table, parts, entity, TimeRange.ALL, sight.acceptedBy(), onLongWork)) {
      if (note.time() == time) {
        return false;
      }
      if (note.acceptedAt() < since) {
        keys.remove(note.provenance().key());
      }
    }
    return !keys.isEmpty();
  }

  /**
   * Whether some key's last record is a row at one of those times. A view has one row for a time,
   * so the row that left it took that one along.
   */
  private boolean hasKeyAt(
      LongSet left, StoreTable table, EntityKey entity, Sight sight, Runnable onLongWork) {
    if (left.isEmpty()) {
      return false;
    }
    // The later records mostly settle it, and the earlier ones may be many.
    for (long from : new long[] {Collections.min(left), Times.BEGINNING}) {
      List<Note> all = new ArrayList<>();
      for (Companion kind : List.of(Companion.RECORDS, Companion.DELETIONS)) {
        all.addAll(
            notes.find(
                table,
                List.of(table.companion(kind).parts()),
                entity,
                new TimeRange(from, Times.NEVER),
                sight.acceptedBy(),
                onLongWork));
      }
      if (all.stream().collect(groupingBy(note -> note.provenance().key())).values().stream()
          .noneMatch(ofKey -> endsAt(left, ofKey))) {
        return false;
      }
    }
    return true;
  }

  private static boolean endsAt(LongSet times, List<Note> ofKey) {
    Rivals rivals = Rivals.of(ofKey);
    return ofKey.stream()
        .anyMatch(
            note ->
                note.provenance().kind() == Provenance.Kind.ROW
                    && times.contains(note.time())
                    && !rivals.haveReplaced(note));
  }

  /**
   * A deletion counts from its row's time. If that is still to come, the row's older versions are
   * gone already.
   */
  private boolean mayBeDeletedAhead(
      long served,
      StoreTable table,
      EntityKey entity,
      long eventTime,
      Sight sight,
      Runnable onLongWork) {
    BiFunction<Companion, TimeRange, List<Note>> list =
        (kind, times) ->
            notes.find(
                table,
                List.of(table.companion(kind).parts()),
                entity,
                times,
                sight.acceptedBy(),
                onLongWork);
    hasSoughtDeletions = true;
    for (Note deletion :
        list.apply(Companion.DELETIONS, new TimeRange(eventTime + 1, Times.NEVER))) {
      Provenance record = deletion.provenance();
      if (record.role().mayNameRow()
          && record.writtenAt() <= eventTime
          && deletion.acceptedAt() < deletion.time()
          && list.apply(Companion.RECORDS, new TimeRange(served, served + 1)).stream()
              .noneMatch(deletion::precedes)) {
        return true;
      }
    }
    return false;
  }

  /** See {@link dev.furrow.store.StoreReader#hasValue}. */
  public boolean hasValue(StoreTable table, EntityKey entity, Sight sight, Runnable onLongWork) {
    boolean needsExpired = needsExpired(table, entity, Times.NEVER, sight, onLongWork);
    return unexpired != null || (needsExpired && expired.any(note -> note.stands(table, sight)));
  }

  /** Whether a retention may have taken the row that gives the values. */
  boolean isGone(
      StoreTable table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
    return needsExpired(table, entity, eventTime, sight, onLongWork)
        && expired.any(
            note ->
                mayMatter(note, table, sight) && !expiry().hasEnded(note, table, entity, sight));
  }

  private boolean mayMatter(Expired note, StoreTable table, Sight sight) {
    return !note.spares(unexpired, noted, table, sight)
        || (hasMetDeletion && !noted.stream().allMatch(note::precedes));
  }

  /** Finds the {@link #unexpired} row, and says whether the {@link #expired} might change that. */
  private boolean needsExpired(
      StoreTable table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
    unexpired = findAmongKept(table, entity, eventTime, sight, onLongWork);
    long horizon = table.cutOffBefore();
    if (horizon == Times.BEGINNING) {
      return false;
    }
    long restsOn = hasMetDeletion ? Times.BEGINNING : timeOf(unexpired);
    if (restsOn >= horizon) {
      return false;
    }
    Expiry rule = expiry();
    return rule.judge(
        table,
        entity,
        sight,
        /* isView= */ true,
        onLongWork,
        cutoff ->
            restsOn != Times.BEGINNING
                ? rule.leaves(restsOn, cutoff, table, entity, sight.loads(), onLongWork)
                : !hasMetDeletion
                    && rule.hasOnlyWithdrawnRows(table, entity, sight, /* isView= */ true),
        gone -> {
          expired = gone;
          if (gone.isEmpty() || restsOn >= gone.rows().before()) {
            return false;
          }
          unexpired = findAmongKept(table, entity, eventTime, gone.hide(sight), onLongWork);
          return gone.any(note -> mayMatter(note, table, sight));
        });
  }

  /** It is made when first needed, and released with this. */
  public Expiry expiry() {
    if (expiry == null) {
      expiry = new Expiry(residentOnly);
    }
    hasAskedExpiry = true;
    return expiry;
  }

  public static long timeOf(@Nullable Slice row) {
    return row == null ? Times.BEGINNING : row.block().time(row.from());
  }

  /** The deletions that the last search saw, but for those of earlier releases. */
  List<Note> deletions() {
    return noted;
  }

  @Nullable Slice findAmongKept(
      StoreTable table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
    noted = List.of();
    hasMetDeletion = false;
    hasHadDeletion = false;
    isInDoubt = false;
    hasSearched = true;
    BlockSlice top = latest.find(table, entity, eventTime, sight, onLongWork);
    if (table.hasOnlyLoads() || table.wasResetBy(sight.acceptedBy())) {
      return top;
    }
    hasSoughtDeletions = true;
    BlockSlice oldNulls = stamped.nullsOver(top, table, entity, eventTime, sight, onLongWork);
    if (oldNulls == null && !table.has(Companion.DELETIONS)) {
      return top;
    }
    Search search = new Search(table, entity, eventTime, sight, onLongWork);
    noted = search.deletions;
    hasHadDeletion = oldNulls != null || !search.deletions.isEmpty();
    if (oldNulls == null && (search.deletions.isEmpty() || search.leavesStanding(top))) {
      return top;
    }
    hasMetDeletion = true;
    List<Note> all = search.notesFrom(Times.BEGINNING);
    Steps.Served served = search.play(Times.BEGINNING, all);
    BlockSlice asWritten = sliceOf(served.asWritten());
    // What only release 0.3.0 has stored keeps the values that it gave.
    BlockSlice found =
        oldNulls != null && all.isEmpty()
            ? stamped.find(top, oldNulls, table, entity, eventTime, sight, onLongWork)
            : asWritten;
    isInDoubt =
        served.buriesRow()
            || search.hasUntimedDeletion(found, all)
            || !haveSameValues(found, asWritten, table)
            || !haveSameValues(found, sliceOf(served.asAccepted()), table);
    return found;
  }

  /** Whether a deletion had a say in what the last {@link #find} gave. */
  public boolean hasMetDeletion() {
    return hasMetDeletion;
  }

  /** Whether its entity has had one, with a say or not. */
  public boolean hasHadDeletion() {
    return hasHadDeletion;
  }

  /** Whether another order of what the last {@link #find} met would give other values. */
  public boolean isInDoubt() {
    return isInDoubt;
  }

  /** One entity, as a read sees it. */
  private final class Search {
    final List<Note> deletions;

    private final StoreTable table;
    private final EntityKey entity;
    private final long before;
    private final Sight sight;
    private final Runnable onLongWork;

    Search(StoreTable table, EntityKey entity, long eventTime, Sight sight, Runnable onLongWork) {
      this.table = table;
      this.entity = entity;
      this.before = eventTime == Times.NEVER ? eventTime : eventTime + 1;
      this.sight = sight;
      this.onLongWork = onLongWork;
      deletions = list(Companion.DELETIONS, Times.BEGINNING);
    }

    /** Whether a row outlives the deletions before its time. This needs no older row. */
    boolean leavesStanding(@Nullable BlockSlice row) {
      long time = row == null ? Times.BEGINNING : row.block().time(row.from());
      if (deletions.stream().anyMatch(deletion -> deletion.time() >= time)) {
        return false;
      }
      List<Note> noted = notesFrom(time);
      Steps.Served served = play(time, noted);
      return served.asWritten() instanceof Version version
          && !hasUntimedDeletion(row, noted)
          && version.equals(served.asAccepted())
          && version.time() == time
          && haveSameValues(row, sliceOf(version), table);
    }

    boolean hasUntimedDeletion(@Nullable BlockSlice served, List<Note> noted) {
      return UntimedDeletions.castDoubtOn(
          served, noted, table.loads(sight.loads()), sight.acceptedBy());
    }

    List<Note> notesFrom(long time) {
      List<Note> all = new ArrayList<>(deletions);
      for (Note note : list(Companion.RECORDS, time)) {
        if (!sight.expired().covers(note.time(), note.acceptedAt())) {
          all.add(note);
        }
      }
      return all;
    }

    Steps.Served play(long from, List<Note> noted) {
      return steps
          .find(table, entity, new TimeRange(from, before), noted, sight, onLongWork)
          .settle();
    }

    private List<Note> list(Companion kind, long from) {
      TimeRange range = new TimeRange(from, before);
      return notes.find(
          table,
          List.of(table.companion(kind).parts()),
          entity,
          range,
          sight.acceptedBy(),
          onLongWork);
    }
  }

  private @Nullable BlockSlice sliceOf(@Nullable Version version) {
    return version == null ? null : steps.sliceOf(version);
  }

  private static boolean haveSameValues(
      @Nullable BlockSlice row, @Nullable BlockSlice other, StoreTable table) {
    if (row != null && other != null) {
      return row.block().hasSameValues(row.from(), other.block(), other.from());
    }
    BlockSlice only = row != null ? row : other;
    return only == null || !Arrival.lastOf(only, ArrivalFinder.fieldsOf(table)).hasValues();
  }

  /** See {@link LatestFinder#release}. */
  public long release() {
    if (hasSearched) {
      searchHolds = latest.release();
    }
    if (hasSoughtDeletions) {
      deletionsHold = stamped.release() + notes.release() + steps.release() + doubts.release();
    }
    if (hasAskedExpiry) {
      expiryHolds = expiry().release();
    }
    hasAskedExpiry = false;
    hasSearched = false;
    hasSoughtDeletions = false;
    return searchHolds + deletionsHold + expiryHolds;
  }
}
