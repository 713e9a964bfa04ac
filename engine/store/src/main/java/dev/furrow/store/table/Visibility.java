package dev.furrow.store.table;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.LoadState;
import dev.furrow.core.LoadState.Kind;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.ExpiredRows;
import dev.furrow.store.Sight;
import dev.furrow.store.block.BlockHeader;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.BlockView;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.Part;
import dev.furrow.store.memory.MemTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules of what one sight sees in one table. Every reading path decides through here. A load
 * that is null stands for the stream.
 */
public final class Visibility {
  /** The precedence of rows that the sight does not see at all. */
  public static final long UNSEEN = -1;

  private static final long STREAMED = 0;

  /** Above every time of publication. */
  private static final long SIMULATED = 1L << 61;

  private final LongArrayList hidden = new LongArrayList();
  private LoadIndex loads = LoadIndex.EMPTY;
  private long acceptedBy;
  private long importsBy;
  private LongPredicate givesWay = Sight.NO_BATCH;
  private boolean beforeUpgrade;
  private Awaited awaited = Awaited.NONE;

  /** Of the entity in focus. */
  private long erasedAt = Times.BEGINNING;

  private long stagedErasedAt = Times.BEGINNING;

  private long expiredBefore = Times.BEGINNING;
  private ExpiredRows expired = ExpiredRows.NONE;

  /** Blocks that are read together mostly come from one load. */
  private long recentId;

  private @Nullable LoadState recent;

  public Visibility reset(LoadIndex tableLoads, long newAcceptedBy, long newImportsBy) {
    loads = tableLoads;
    acceptedBy = newAcceptedBy;
    importsBy = newImportsBy;
    givesWay = Sight.NO_BATCH;
    beforeUpgrade = false;
    awaited = Awaited.NONE;
    erasedAt = Times.BEGINNING;
    stagedErasedAt = Times.BEGINNING;
    expiredBefore = Times.BEGINNING;
    recentId = LoadState.STREAMED;
    return this;
  }

  public Visibility reset(StoreTable table, Sight sight) {
    return reset(table.loads(sight.loads()), sight);
  }

  /** As if the table had only these loads. */
  public Visibility reset(LoadIndex someLoads, Sight sight) {
    reset(someLoads, sight.acceptedBy(), sight.importsBy());
    givesWay = sight.givesWay();
    beforeUpgrade = sight.beforeUpgrade();
    expiredBefore = sight.expired().before();
    if (expiredBefore != Times.BEGINNING) {
      expired = sight.expired();
    }
    return this;
  }

  /** Call it after a reset, before the entity's rows in {@code [from, to)} are judged. */
  public void focus(StoreTable table, EntityKey entity, long from, long to, boolean residentOnly) {
    heedErasure(table, entity);
    if (reimported(from, to) instanceof TimeRange range) {
      awaited = Awaited.find(table, entity, range, this, residentOnly);
    }
  }

  /** The same for a set that has all the entity's blocks, hidden or not. */
  public void focus(BlockSet blocks) {
    if (reimported(blocks.from(), blocks.to()) != null) {
      awaited = Awaited.among(blocks, this);
    }
  }

  /** From here on, the rows that an entity's erasure covers were never accepted. */
  public void heedErasure(StoreTable table, EntityKey entity) {
    erasedAt = table.erased().erasedAt(entity, acceptedBy);
    stagedErasedAt =
        erasedAt == Times.BEGINNING ? erasedAt : table.erased().stagedErasedAt(entity, acceptedBy);
  }

  /** The first event time from one on that the entity's erasure leaves. */
  public long firstKept(long from) {
    return erasedAt == Times.BEGINNING ? from : Math.max(from, erasedAt + 1);
  }

  private @Nullable TimeRange reimported(long from, long to) {
    return importsBy > acceptedBy && !beforeUpgrade
        ? loads.reimported(from, to, acceptedBy, importsBy)
        : null;
  }

  public long heldBytes() {
    return (long) Long.BYTES * hidden.elements().length + awaited.heldBytes();
  }

  LoadIndex loads() {
    return loads;
  }

  public long acceptedBy() {
    return acceptedBy;
  }

  public @Nullable LoadState load(long loadId) {
    if (loadId == LoadState.STREAMED) {
      return null;
    }
    if (loadId != recentId) {
      recent = loads.find(loadId);
      recentId = loadId;
    }
    return recent;
  }

  /** Whether it is past the last change of the table's loads, and so sees what all such do. */
  boolean isCurrent() {
    return acceptedBy >= loads.lastChange();
  }

  /** Whether one of {@link StoreTable#parts(Visibility)} may have rows to see in a time range. */
  public boolean mayRead(Part part, long from, long to) {
    return part.overlaps(firstKept(from), to)
        && (part.minAccepted() <= acceptedBy || !part.isStreamed())
        && (expiredBefore == Times.BEGINNING || !isExpired(part))
        && (isCurrent() || maySee(part));
  }

  private boolean isExpired(Part part) {
    return expired.bands().stream()
        .anyMatch(
            band ->
                part.minTime() >= band.from()
                    && part.maxTime() < band.before()
                    && !hasNewsSince(part, band.by()));
  }

  /** Whether any of a part's rows may have become visible after a time. */
  public boolean hasNewsSince(Part part, long time) {
    if (time == Long.MIN_VALUE || part.isStreamed()) {
      return part.maxAccepted() > time;
    }
    for (long loadId : part.loadIds()) {
      if (load(loadId) instanceof LoadState load && load.publishedAt() > time) {
        return true;
      }
    }
    return false;
  }

  /**
   * Among the versions of an identity that no load hides, the greatest precedence wins, then the
   * greatest {@link #rank}, and then the newest. A batch beats the stream, and a later publication
   * an earlier one. A simulated import yields to a load or patch that serving really had, unless
   * that {@linkplain Sight#givesWay gives way}.
   */
  public long precedence(long loadId) {
    if (loadId == LoadState.STREAMED) {
      return STREAMED;
    }
    LoadState load = load(loadId);
    if (load == null) {
      return UNSEEN;
    }
    if (load.visibleAt(acceptedBy)) {
      boolean yields = load.kind() == Kind.IMPORT || givesWay.test(loadId);
      return (yields ? STREAMED : SIMULATED) + 1 + load.publishedAt();
    }
    return isSimulated(load) ? SIMULATED : UNSEEN;
  }

  /** Orders one load's versions of an identity, since an export's rows come in no order. */
  public static long rank(@Nullable LoadState load, Columns rows, int row) {
    return load != null && load.ranksByAvailability() ? availableAt(load, rows, row) : 0;
  }

  /** False for a part that is staged, reverted or wholly replaced, and so need not be opened. */
  public boolean maySee(Part part) {
    boolean mayGrow = part instanceof MemTable;
    for (long loadId : part.loadIds()) {
      if (precedence(loadId) != UNSEEN
          && (mayGrow || !hidesAll(load(loadId), part.minTime(), part.maxTime()))) {
        return true;
      }
    }
    return false;
  }

  public boolean isSimulated(@Nullable LoadState load) {
    return load != null && load.isSimulated(acceptedBy, importsBy);
  }

  /** When a row of a load or of the stream becomes visible, if nothing hides it. */
  public long acceptedAt(@Nullable LoadState load, Columns rows, int row) {
    if (omitsAny()
        && omits(
            rows.cell(Columns.TIME, row),
            load == null ? rows.cell(Columns.ACCEPTED, row) : load.publishedAt())) {
      return Times.NEVER;
    }
    if (load == null) {
      return rows.cell(Columns.ACCEPTED, row);
    }
    if (stagedErasedAt != Times.BEGINNING && rows.cell(Columns.ACCEPTED, row) <= stagedErasedAt) {
      return Times.NEVER;
    }
    return isSimulated(load) ? availableAt(load, rows, row) : load.publishedAt();
  }

  private static long availableAt(LoadState load, Columns rows, int row) {
    return rows.isPresent(Columns.AVAILABLE, row)
        ? rows.cell(Columns.AVAILABLE, row)
        : availableAt(load, rows.cell(Columns.TIME, row));
  }

  private boolean omitsAny() {
    return erasedAt != Times.BEGINNING || expiredBefore != Times.BEGINNING;
  }

  private boolean omits(long eventTime, long acceptedAt) {
    return ErasedRows.covers(erasedAt, eventTime, acceptedAt)
        || (eventTime < expiredBefore && expired.covers(eventTime, acceptedAt));
  }

  /** Whether the rows of a {@linkplain BlockHeader#isRedundant redundant} block can be ignored. */
  public boolean skips(BlockView block, boolean seesEchoes) {
    if (omitsAny()) {
      return false; // What it repeats may be omitted.
    }
    if (block.loadId != LoadState.STREAMED) {
      // Roles follow the order of staging, whatever the ranks.
      LoadState load = load(block.loadId);
      return load == null || !(load.ranksByAvailability() || isSimulated(load));
    }
    return !seesEchoes
        && (block.role() == BlockHeader.ECHO || block.latestAccepted() <= acceptedBy);
  }

  /** Whether a block's header alone shows that all its rows are accepted. */
  public boolean acceptsAll(@Nullable LoadState load, BlockHeader block) {
    return acceptsAll(load, block, block.maxTime);
  }

  /** The same for its rows up to an event time. */
  public boolean acceptsAll(@Nullable LoadState load, BlockHeader block, long last) {
    if (erasedAt != Times.BEGINNING || block.minTime < expiredBefore) {
      return false;
    }
    if (load == null) {
      return block.maxAccepted <= acceptedBy;
    }
    return !isSimulated(load)
        || (!block.has(BlockHeader.AVAILABILITY) && availableAt(load, last) <= acceptedBy);
  }

  /** An event time from which none of a block's rows is accepted yet, if its header shows one. */
  public long awaitedFrom(BlockHeader block) {
    if (!(load(block.loadId) instanceof LoadState load
            && isSimulated(load)
            && load.availableAfter() instanceof Duration delay)
        || block.has(BlockHeader.AVAILABILITY)
        || delay.isNegative()) {
      return Times.NEVER;
    }
    long last = acceptedBy - Times.of(delay);
    return last <= acceptedBy && last != Times.NEVER ? last + 1 : Times.NEVER;
  }

  private static long availableAt(LoadState load, long eventTime) {
    Duration delay = load.availableAfter();
    if (delay == null) {
      return load.publishedAt();
    }
    long available = eventTime + Times.of(delay);
    return available < eventTime && !delay.isNegative() ? Times.NEVER : available;
  }

  private boolean hidesAll(@Nullable LoadState load, long first, long last) {
    return covers(hiddenRanges(load, first, last), first, last);
  }

  public static boolean covers(LongArrayList ranges, long first, long last) {
    return !ranges.isEmpty() && ranges.getLong(0) <= first && ranges.getLong(1) > last;
  }

  public boolean isHidden(@Nullable LoadState load, long eventTime) {
    return !hiddenRanges(load, eventTime, eventTime).isEmpty();
  }

  /**
   * Where other loads hide this one's rows, among the event times from {@code first} to {@code
   * last}.
   *
   * @return the starts and ends of separate ranges, in order; valid until the next call
   */
  public LongArrayList hiddenRanges(@Nullable LoadState load, long first, long last) {
    hidden.clear();
    Owners owners = loads.ownersFor(acceptedBy);
    Owners.Claim[] claims = owners.claims();
    for (int i = owners.firstPast(first); i < claims.length; i++) {
      long from = claims[i].from();
      long to = claims[i].to();
      if (from > last) {
        break;
      }
      if (to <= first || from >= to || !hides(claims[i].load(), load)) {
        continue;
      }
      LoadState owner = claims[i].load();
      if (!beforeUpgrade && owner.kind() == Kind.LOAD && isSimulated(load)) {
        hideUnlessReplaced(owners, owner, Math.max(from, first), to, last);
      } else if (isSimulated(owner) && standsIn(load)) {
        hideAroundAwaited(Math.max(from, first), to, last);
      } else {
        hide(from, to);
        if (to > last) {
          break;
        }
      }
    }
    return hidden;
  }

  /** Whether it is an import that serving had, and some of whose rows may be {@link Awaited}. */
  public boolean standsIn(@Nullable LoadState load) {
    return !awaited.isEmpty() && load != null && load.kind() == Kind.IMPORT && !isSimulated(load);
  }

  /**
   * Whether a simulated import leaves out this row of an older one, though it spares the row's
   * time, which is all that {@link #hiddenRanges} can tell.
   */
  public boolean isTakenBack(@Nullable LoadState load, Columns rows, int row) {
    return standsIn(load) && awaited.isBeside(rows, row);
  }

  private void hideAroundAwaited(long from, long to, long last) {
    for (long next = from; next < to && next <= last; ) {
      long kept = Math.min(awaited.firstFrom(next), to);
      if (kept > next) {
        hide(next, kept);
      }
      next = kept < to ? kept + 1 : to;
    }
  }

  /** Where serving had an import in place of a load, the load has no say in a simulated one. */
  private void hideUnlessReplaced(Owners owners, LoadState owner, long from, long to, long last) {
    Owners.Claim[] claims = owners.claims();
    long next = from;
    for (int i = owners.firstPast(from); i < claims.length; i++) {
      Owners.Claim claim = claims[i];
      if (claim.from() >= to || claim.from() > last) {
        break;
      }
      if (claim.to() > next && claim.from() < claim.to() && replaces(claim.load(), owner)) {
        if (claim.from() > next) {
          hide(next, claim.from());
        }
        next = claim.to();
      }
    }
    if (next < to && next <= last) {
      hide(next, to);
    }
  }

  private boolean replaces(LoadState other, LoadState owner) {
    return other.kind() == Kind.IMPORT
        && other.visibleAt(acceptedBy)
        && other.publishedAt() > owner.publishedAt();
  }

  /** Adds a range, joining those that it touches. It nearly always comes last. */
  private void hide(long from, long to) {
    int end = hidden.size();
    while (end > 0 && hidden.getLong(end - 2) > to) {
      end -= 2;
    }
    int start = end;
    while (start > 0 && hidden.getLong(start - 1) >= from) {
      start -= 2;
    }
    long joinedFrom = start < end ? Math.min(from, hidden.getLong(start)) : from;
    long joinedTo = start < end ? Math.max(to, hidden.getLong(end - 1)) : to;
    hidden.removeElements(start, end);
    hidden.add(start, joinedFrom);
    hidden.add(start + 1, joinedTo);
  }

  /** A simulated import hides older imports, but nothing else that serving really had. */
  private boolean hides(LoadState owner, @Nullable LoadState load) {
    if (owner.visibleAt(acceptedBy)) {
      return isSimulated(load)
          ? owner.kind() == Kind.LOAD && !givesWay.test(owner.id())
          : load == null || owner.publishedAt() > load.publishedAt();
    }
    return load != null
        && load.kind() == Kind.IMPORT
        && owner.publishedAt() > load.publishedAt()
        && isSimulated(owner);
  }
}
