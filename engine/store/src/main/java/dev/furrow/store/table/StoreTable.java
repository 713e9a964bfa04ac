package dev.furrow.store.table;

import dev.furrow.core.Cutoff;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.Loads;
import dev.furrow.store.ResetProgress;
import dev.furrow.store.Sight;
import dev.furrow.store.block.Dictionaries;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.EntityCache;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.segment.CarriedRows;
import dev.furrow.store.segment.Run;
import dev.furrow.store.segment.SegmentFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One table in one store. Readers take its parts as an immutable array, and need no lock. */
public final class StoreTable {
  /** Stands in, for readers, for a table that has no rows here. */
  static final StoreTable EMPTY =
      new StoreTable(
          Integer.MIN_VALUE, new LoadCache(), _ -> ErasedRows.NONE, _ -> List.of(), HashRange.ALL);

  private static final Comparator<Part> MEMORY_THEN_NEWEST =
      Comparator.comparingLong(
              (Part part) -> part instanceof MemTable ? Long.MAX_VALUE : part.maxTime())
          .reversed();

  public final AtomicLong hiddenRows = new AtomicLong();

  private final int id;
  private final HashRange hashes;
  private final long uid = EntityCache.newOwner();
  private final long undoubledUid = EntityCache.newOwner();
  private final Dictionaries dictionaries = new Dictionaries();
  private final LoadCache loadCache;
  private final IntFunction<ErasedRows> erased;
  private final IntFunction<List<Cutoff>> unpurged;
  private volatile Part[] parts = {};
  private volatile @Nullable Current current;
  private volatile Map<Companion, StoreTable> companions = Map.of();
  private volatile @Nullable Edition edition;
  private volatile boolean hasOnlyLoads;
  private volatile List<Run> archivedRuns = List.of();
  private volatile long localFrom = Times.BEGINNING;
  private volatile CarriedRows carried = CarriedRows.NONE;
  private volatile @Nullable ResetProgress resets;
  private long changes;

  /** Which of some parts may be seen by any sight that is past the last change of some loads. */
  private record Current(Part[] all, LoadIndex loads, Part[] visible) {}

  /**
   * @param unpurged the cutoffs of the purges that the store has yet to end
   */
  public StoreTable(
      int id,
      LoadCache loadCache,
      IntFunction<ErasedRows> erased,
      IntFunction<List<Cutoff>> unpurged,
      HashRange ofStore) {
    this.unpurged = unpurged;
    this.erased = erased;
    this.id = id;
    hashes = isByEntity(id) ? ofStore : HashRange.ALL;
    this.loadCache = loadCache;
    hasOnlyLoads = id >= 0;
  }

  /** Watermarks, rejects, owners, resets and unopened changes are about a whole shard. */
  private static boolean isByEntity(int id) {
    return Companion.of(id) instanceof Companion kind
        ? (kind != Companion.OWNERS && kind != Companion.UNOPENED && kind != Companion.RESETS)
        : (id >= 0 && id != TableSchema.REJECTS_ID);
  }

  /** Its parts may also have rows of other entities, which are left from a split. */
  public HashRange hashes() {
    return hashes;
  }

  /** Negative for the store's own tables, which have no loads. */
  public int id() {
    return id;
  }

  /** A companion's notes go with its owner's rows. */
  public ErasedRows erased() {
    return erased.apply(Companion.of(id) == null ? id : Companion.ownerOf(id));
  }

  /**
   * A copy that has dropped an abandoned load notes none of its rows as moved. One that missed a
   * purge notes other rows as expired. One that has yet to trim its sibling's doubts ends more of
   * its own. One that split later has more of its sibling's owners and unopened changes.
   */
  public boolean mayDiffer() {
    return Companion.of(id) == Companion.MOVED
        || Companion.of(id) == Companion.OUTDATED
        || Companion.of(id) == Companion.EXPIRED
        || Companion.of(id) == Companion.DOUBTED
        || Companion.of(id) == Companion.OWNERS
        || Companion.of(id) == Companion.UNOPENED;
  }

  /** That of the table on whose rows it keeps notes, or else its own. */
  public int ownerId() {
    return Companion.of(id) == null ? id : Companion.ownerOf(id);
  }

  /** No other table has it, in any store of this process. */
  public long uid() {
    return uid;
  }

  /** Under which a cache names the entities that had no id at two times at the upgrade. */
  public long undoubledUid() {
    return undoubledUid;
  }

  /** {@link #EMPTY} until it has a note. */
  public StoreTable companion(Companion kind) {
    return companions.getOrDefault(kind, EMPTY);
  }

  public boolean has(Companion kind) {
    return companions.containsKey(kind);
  }

  /** What the notes of its resets come to, unless nobody has read them yet. */
  public @Nullable ResetProgress knownResets() {
    return resets;
  }

  public void knowResets(ResetProgress progress) {
    resets = progress;
  }

  /** Whether it had had a reset by then, which ends what any earlier feed has left in doubt. */
  public boolean wasResetBy(long acceptedBy) {
    for (Part part : companion(Companion.RESETS).parts()) {
      if (part.minAccepted() <= acceptedBy) {
        return true;
      }
    }
    return false;
  }

  /** The event time from which no retention has taken a row here. */
  public long expiredBefore() {
    Part[] notes = companion(Companion.EXPIRED).parts();
    return notes.length == 0 ? Times.BEGINNING : notes[0].maxTime() + 1;
  }

  /** The same, counting what it has yet to take. Ask it after reading the rows. */
  public long cutOffBefore() {
    List<Cutoff> due = unpurged.apply(id);
    return Math.max(due.isEmpty() ? Times.BEGINNING : due.getLast().before(), expiredBefore());
  }

  /** Those that are later than its {@link Companion#EXPIRED}. Ask it before reading that. */
  public List<Cutoff> unnotedCutoffs() {
    List<Cutoff> due = unpurged.apply(id);
    Part[] notes = companion(Companion.EXPIRED).parts();
    return due.isEmpty() || notes.length == 0
        ? due
        : due.stream().filter(cutoff -> cutoff.instant() > notes[0].maxAccepted()).toList();
  }

  Collection<StoreTable> companions() {
    return companions.values();
  }

  /** For the writer only. */
  void add(Companion kind, StoreTable companion) {
    Map<Companion, StoreTable> more = new EnumMap<>(Companion.class);
    more.putAll(companions);
    more.put(kind, companion);
    companions = more;
    if (kind != Companion.EXPIRED) {
      hasOnlyLoads = false;
    }
  }

  public Dictionaries dictionaries() {
    return dictionaries;
  }

  /** Memory tables from the newest to the oldest, then runs by falling greatest event time. */
  public Part[] parts() {
    return parts;
  }

  /**
   * The {@link #parts} to try with {@link Visibility#mayRead}. Reads of the present share a list of
   * those that they may see. A read of the past gets all, and judges only those that it reaches.
   */
  @SuppressWarnings("ReferenceEquality")
  public Part[] parts(Visibility visibility) {
    Part[] all = parts;
    Current known = current;
    if (!visibility.isCurrent()) {
      return all;
    }
    if (known != null && known.all() == all && known.loads() == visibility.loads()) {
      return known.visible();
    }
    Part[] visible = Arrays.stream(all).filter(visibility::maySee).toArray(Part[]::new);
    remember(new Current(all, visibility.loads(), visible));
    return visible;
  }

  /** Whether it has never had a streamed row, and so no deletion. */
  public boolean hasOnlyLoads() {
    return hasOnlyLoads;
  }

  /** The edition that serves a read of the latest row, if one does. */
  @SuppressWarnings("ReferenceEquality") // an equal list only costs a closer look
  public @Nullable Edition edition(long eventTime, Sight sight) {
    if (!hasOnlyLoads || sight.givesWay() != Sight.NO_BATCH) {
      return null;
    }
    Edition known = edition;
    if (known == null || known.source() != sight.loads().of(id)) {
      Visibility visibility = new Visibility().reset(this, sight);
      known = visibility.isCurrent() ? renewEdition(visibility, sight.loads().of(id)) : null;
    }
    return known != null && known.serves(eventTime, sight.acceptedBy()) ? known : null;
  }

  /** Null for a reader whose loads are older than the edition. */
  private synchronized @Nullable Edition renewEdition(Visibility now, List<LoadState> source) {
    Edition known = edition;
    LoadIndex loads = now.loads();
    if (known == null || known.loads().lastChange() < loads.lastChange()) {
      edition = Edition.of(parts(now), source, loads);
    } else if (known.loads().lastChange() == loads.lastChange()) {
      edition = new Edition(known.owner(), known.since(), known.newestTime(), source, loads);
    } else {
      return null;
    }
    return edition;
  }

  /** Reads, only to bring it into the processor's cache, what finding the newest part takes. */
  public long touch() {
    Current known = current;
    return known == null || known.visible().length == 0 ? 0 : known.visible()[0].maxTime();
  }

  @SuppressWarnings("ReferenceEquality")
  private void remember(Current answer) {
    current = answer;
    if (parts != answer.all()) {
      current = null; // or it would keep a flushed memory table alive
    }
  }

  public List<Part> streamedParts() {
    return Arrays.stream(parts).filter(Part::isStreamed).toList();
  }

  /** By falling greatest event time. */
  public List<Run> archivedRuns() {
    return archivedRuns;
  }

  /** The first event time from which no archived run has a row. */
  public long localFrom() {
    return localFrom;
  }

  public CarriedRows carried() {
    return carried;
  }

  public void carry(CarriedRows rows) {
    CarriedRows former = carried;
    carried = rows;
    former.retire();
  }

  /** Those on the node's disk. */
  List<SegmentFile> segments() {
    List<SegmentFile> segments = new ArrayList<>();
    for (Part part : parts) {
      if (part instanceof Run run && !run.isArchived()) {
        segments.addAll(run.files());
      }
    }
    return segments;
  }

  public synchronized void replace(
      Collection<? extends Part> removed, Collection<? extends Part> added) {
    List<Part> next = new ArrayList<>(added);
    next.addAll(List.of(parts));
    next.removeAll(Set.copyOf(removed));
    next.sort(MEMORY_THEN_NEWEST);
    if (added.stream().anyMatch(Part::isStreamed)) {
      hasOnlyLoads = false;
    }
    archivedRuns = next.stream().filter(Part::isArchived).map(Run.class::cast).toList();
    localFrom = archivedRuns.isEmpty() ? Times.BEGINNING : archivedRuns.getFirst().maxTime() + 1;
    parts = next.toArray(Part[]::new);
    current = null;
    changes++;
  }

  /** How often the parts have changed. */
  public synchronized long changes() {
    return changes;
  }

  /** The wanted parts, held open for a read that may take long. */
  public Pinned pin(Health health, Predicate<Part> wanted) {
    while (true) {
      health.check();
      Pinned pinned = new Pinned(new ArrayList<>());
      boolean complete = true;
      for (Part part : parts) {
        if (complete && wanted.test(part)) {
          complete = part.retain();
          if (complete) {
            pinned.parts().add(part);
          }
        }
      }
      if (complete) {
        return pinned;
      }
      pinned.close(); // a flush or merge replaced one just now
    }
  }

  public record Pinned(List<Part> parts) implements AutoCloseable {
    @Override
    public void close() {
      parts.forEach(Part::release);
    }
  }

  public LoadIndex loads(Loads loads) {
    if (loads instanceof BackdatedLoads own) {
      return own.index();
    }
    if (loads instanceof RevertedLoads own) {
      return own.index();
    }
    return id < 0 ? LoadIndex.EMPTY : loadCache.indexOf(loads.of(id));
  }
}
