package dev.furrow.store.block;

import dev.furrow.core.EntityKey;
import dev.furrow.store.TimeSet;
import dev.furrow.store.bytes.Buffer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One entity's blocks in a time range, with all the scratch space that reading them takes. */
public final class BlockSet {
  // In place of a record's place.
  public static final int NOT_READ = 0;
  public static final int NO_RECORD = -1;

  /** With more bodies or records of one entity than this, it starts afresh. */
  private static final int MOST_KEPT = 48;

  /** Bodies held at once. An entity with a million events is read through this many buffers. */
  private static final int SLOTS = 64;

  /** A larger body is heavy: it gets a buffer of its own, which is not reused. */
  private static final int SLOT_BYTES = 64 << 10;

  /** The heavy bodies that a request holds at once, unless two are more than this. */
  private static final long HEAVY_BYTES = 2 << 20;

  /** A view, with the slice and the entries that a read has for it. */
  private static final int VIEW_BYTES = 256;

  /** Directories of segment records are copied here, and their small blocks read in place. */
  public final Buffer records = new Buffer();

  public final Buffer.Cursor cursor = new Buffer.Cursor();

  /** Room for one cache line of an index. */
  public final long[] indexLine = new long[Long.BYTES];

  /** Keeps the compiler from dropping the loads that only fill the cache. */
  long touched;

  private final boolean residentOnly;
  private final long maxHeavyBytes;
  private final @Nullable Consumer<BlockView> onAdded;
  private final List<Slot> slots = new ArrayList<>();
  private final Deque<BlockView> heavy = new ArrayDeque<>();
  private final List<PackedRows> borrowed = new ArrayList<>();
  private BlockView[] views = {};
  private Dictionaries dictionaries = Dictionaries.NONE;
  private long from;
  private long to;
  private long since;
  private @Nullable TimeSet orAt;
  private int size;
  private int slotsUsed;

  /** Only so many may have grown since the last release. */
  private int slotsToWeigh;

  private long slotBytes;
  private int borrowedUsed;
  private long heavyBytes;

  /** The one whose records and bodies outlast a reset, if any. */
  private @Nullable EntityKey keptEntity;

  // The files that were asked for its record, and what `keptRecord` says of each.
  private final List<Object> keptFiles = new ArrayList<>();
  private final IntArrayList keptRecords = new IntArrayList();

  /** Room for one body. Running it fetches the back of the body whose front it holds. */
  static final class Slot implements Runnable {
    final Buffer body = new Buffer();
    final PackedColumns columns = new PackedColumns();
    @Nullable BlockView holder;

    // Where the body is from, if it may be used again.
    @Nullable Object source;
    long offset;

    long weighed;

    @Override
    public void run() {
      Objects.requireNonNull(holder).fetchBack(body);
    }
  }

  public BlockSet() {
    this(false, null);
  }

  /** One that holds up to so many bytes of heavy bodies. */
  BlockSet(long maxHeavyBytes) {
    this(false, null, maxHeavyBytes);
  }

  /**
   * @param onAdded sees each block as it is found, and may narrow the search with {@link
   *     #skipBefore}
   */
  public BlockSet(boolean residentOnly, @Nullable Consumer<BlockView> onAdded) {
    this(residentOnly, onAdded, HEAVY_BYTES);
  }

  private BlockSet(
      boolean residentOnly, @Nullable Consumer<BlockView> onAdded, long maxHeavyBytes) {
    this.maxHeavyBytes = maxHeavyBytes;
    this.residentOnly = residentOnly;
    this.onAdded = onAdded;
  }

  public void reset(Dictionaries tableDictionaries, long newFrom, long newTo) {
    for (int i = 0; i < size; i++) {
      views[i].release();
    }
    dictionaries = tableDictionaries;
    from = newFrom;
    to = newTo;
    since = Long.MIN_VALUE;
    size = 0;
    heavy.clear();
    heavyBytes = 0;
    borrowedUsed = 0;
    if (keptEntity == null) {
      forgetBytes();
    }
  }

  /**
   * From now on, keeps what it reads of an entity from files, until it is told of another. Call it
   * before a reset.
   */
  public void stayWith(EntityKey entity) {
    if (!entity.equals(keptEntity) || slotsUsed > MOST_KEPT || keptRecords.size() > MOST_KEPT) {
      keptFiles.clear();
      keptRecords.clear();
      forgetBytes();
    }
    keptEntity = entity;
  }

  private void forgetBytes() {
    slotsUsed = 0;
    records.truncate(0);
  }

  /**
   * Where in {@link #records} an entity's record from a file goes on after its key, or one of the
   * two constants.
   */
  public int keptRecord(Object file, EntityKey entity) {
    int index = isKept(entity) ? keptFiles.indexOf(file) : -1;
    return index < 0 ? NOT_READ : keptRecords.getInt(index);
  }

  public void keepRecord(Object file, EntityKey entity, int place) {
    if (isKept(entity)) {
      keptFiles.add(file);
      keptRecords.add(place);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal key only costs a read.
  private boolean isKept(EntityKey entity) {
    return entity == keptEntity;
  }

  /** Hands a block the slot that already has its body, if there is one. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Slot keptSlot(BlockView block, Object source, long offset) {
    for (int i = keptEntity == null ? -1 : Math.min(slotsUsed, SLOTS) - 1; i >= 0; i--) {
      Slot slot = slots.get(i);
      if (slot.offset == offset && slot.source == source) {
        slot.holder = block;
        return slot;
      }
    }
    return null;
  }

  /** Lets go of its blocks and their parts, and returns the size of the buffers that it keeps. */
  public long release() {
    reset(Dictionaries.NONE, 0, 0);
    for (int i = 0; i < Math.min(slotsToWeigh, slots.size()); i++) {
      Slot slot = slots.get(i);
      long held = slot.body.bytes().length + slot.columns.heldBytes();
      slotBytes += held - slot.weighed;
      slot.weighed = held;
    }
    slotsToWeigh = slotsUsed;
    long bytes = (long) VIEW_BYTES * views.length + records.bytes().length + slotBytes;
    for (int i = 0; i < borrowed.size(); i++) {
      bytes += borrowed.get(i).release();
    }
    return bytes;
  }

  /** Lets parts leave out streamed blocks with no row accepted after a time or at some times. */
  public void focus(long acceptedAfter, TimeSet times) {
    since = acceptedAfter;
    orAt = times;
  }

  /** Whether streamed rows within these bounds may be of use. */
  public boolean wantsStreamed(long minTime, long maxTime, long maxAccepted) {
    return minTime < to
        && maxTime >= from
        && (maxAccepted > since || (orAt != null && orAt.overlaps(minTime, maxTime)));
  }

  /** A view to fill in. It joins the set only if {@link #offer()} follows. */
  public BlockView draft() {
    if (size == views.length) {
      views = Arrays.copyOf(views, Math.max(8, 2 * size));
      for (int i = size; i < views.length; i++) {
        views[i] = new BlockView(this, i);
      }
    }
    return views[size];
  }

  /** Adds the draft, if it overlaps the time range. */
  public void offer() {
    BlockView block = views[size];
    if (block.minTime >= to || block.maxTime < from) {
      block.release();
      return;
    }
    size++;
    if (onAdded != null) {
      onAdded.accept(block);
    }
  }

  public PackedRows borrowRows() {
    if (borrowedUsed == borrowed.size()) {
      borrowed.add(new PackedRows());
    }
    return borrowed.get(borrowedUsed++);
  }

  Slot nextSlot(BlockView holder) {
    if (holder.bytes() > SLOT_BYTES) {
      heavyBytes += holder.bytes();
      while (heavyBytes > maxHeavyBytes && heavy.size() > 1) {
        heavyBytes -= heavy.getFirst().bytes();
        heavy.removeFirst().evict();
      }
      heavy.addLast(holder);
      Slot own = new Slot();
      own.holder = holder;
      return own;
    }
    int index = slotsUsed++ % SLOTS;
    slotsToWeigh = Math.max(slotsToWeigh, slotsUsed);
    if (index == slots.size()) {
      slots.add(new Slot());
    }
    Slot slot = slots.get(index);
    if (slotsUsed > SLOTS && slot.holder != null) {
      slot.holder.evict();
    }
    slot.holder = holder;
    slot.source = null;
    return slot;
  }

  public void skipBefore(long time) {
    from = time;
  }

  public long from() {
    return from;
  }

  public long to() {
    return to;
  }

  public int size() {
    return size;
  }

  public BlockView get(int index) {
    return views[index];
  }

  Dictionaries dictionaries() {
    return dictionaries;
  }

  public boolean residentOnly() {
    return residentOnly;
  }
}
