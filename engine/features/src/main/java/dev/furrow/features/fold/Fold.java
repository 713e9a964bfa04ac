package dev.furrow.features.fold;

import dev.furrow.core.FurrowException;
import dev.furrow.features.exact.Limbs;
import dev.furrow.store.Block;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryRecord;
import dev.furrow.store.TimeSet;
import dev.furrow.store.block.RowCopy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Folds slices of one entity's events, in any order, into the measures of a {@link FoldPlan}. It
 * belongs to one thread, and is reused.
 */
public final class Fold {
  /** What an idle fold keeps, so that the usual ones allocate nothing. */
  private static final long KEPT_BYTES = 128 << 10;

  /** A batch of long texts is folded once it has this much of them. */
  private static final long BATCH_TEXT_BYTES = 256 << 10;

  private final Effort effort;
  private final FoldAllowance allowance = new FoldAllowance();
  private final Batch batch = new Batch(new UncodedTexts(allowance));
  private final BatchFolder folder = new BatchFolder(this, batch);
  private final Pages pages = new Pages(this);
  private final Cover cover = new Cover();
  private final Lookahead lookahead = new Lookahead(cover);
  private final Cover.Visitor taker = new Taker();
  private final List<ValueSet> sets = new ArrayList<>();
  private final Partials partials;
  private FoldPlan plan = FoldPlan.EMPTY;
  private Runnable onHeavyWork = () -> {};
  private long[] cells = new long[0];

  private int[] firstRows = new int[0];

  /** For each window, the batch's rows that count toward it. */
  private Selection[] inWindow = {};

  private long foldedTextBytes;
  private LongUnaryOperator savedPlaces = LongUnaryOperator.identity();
  private @Nullable LargeSets largeSets;
  private boolean mayWidenSets = true;
  private boolean isUndecided;
  private @Nullable Passes passes;
  private BatchFolder.@Nullable Sink sink;

  /** For the rows that a summary should no longer have. Most folds never need it. */
  private @Nullable Fold lost;

  /** That of the summary whose rows are among the slices. */
  private @Nullable SummaryLayout summarised;

  /** The size of each set, if they were counted in passes or elsewhere. */
  private int @Nullable [] setSizes;

  /** One whose results are only saved. */
  Fold() {
    this(Effort.unwatched(), /* isOnlySaved= */ true);
  }

  public Fold(Effort effort) {
    this(effort, /* isOnlySaved= */ false);
  }

  Fold(Effort effort, boolean isOnlySaved) {
    this.effort = effort;
    partials = new Partials(this, effort, isOnlySaved);
  }

  /** Starts a fold whose windows end at {@code time}. */
  public void begin(FoldPlan next, long time) {
    reset(next);
    for (int window = 0; window < plan.windows().length; window++) {
      cover.setStart(window, plan.windows()[window].start(time));
    }
  }

  /** Starts a fold in which each window, known by its number, takes the rows from some time on. */
  void begin(FoldPlan next, IntToLongFunction starts) {
    reset(next);
    for (int window = 0; window < plan.windows().length; window++) {
      cover.setStart(window, starts.applyAsLong(window));
    }
  }

  /**
   * Adds rows that are not after the fold's time. Any order gives the same results, but only blocks
   * that are added as they {@linkplain Block#follows follow} each other can share a checkpoint.
   */
  public void add(Slice slice) {
    cover.add(slice);
  }

  /**
   * Folds what was added. The results hold for as long as the slices do.
   *
   * @param onHeavyWork runs, and may throw to end the fold, before and all through one whose sets
   *     take {@link Passes}
   */
  public void finish(Checkpoint.Source checkpoints, Runnable onHeavyWork) {
    this.onHeavyWork = onHeavyWork;
    try {
      finishAtOnce(checkpoints);
    } catch (FoldAllowance.Exceeded _) {
      releaseSets();
      setSizes = Passes.countSets(this, onHeavyWork);
    }
  }

  /**
   * Folds a summary's record and the reader's newer slices, with nothing added before. Returns
   * false if the record can't give the results after all.
   */
  public boolean finishFrom(
      Summary summary, SummaryRecord record, StoreReader reader, Checkpoint.Source checkpoints) {
    summarised = SummaryLayout.of(summary);
    for (int i = 0; i < record.blockCount(); i++) {
      cover.add(RowCopy.of(record.block(i)));
    }
    cover.endSummary();
    for (int i = record.newerSlices() - 1; i >= 0; i--) {
      cover.add(reader.slice(i));
    }
    try {
      // Pages go first, since they rule out rows, unless rows must first make up for their losses.
      boolean isOutdated = record.outdatedSlices() > 0;
      if (!isOutdated && !pages.merge(summary, record, null)) {
        return false;
      }
      for (int window = 0; window < plan.windows().length; window++) {
        gatherEdge(window, summary, record);
      }
      finishAtOnce(checkpoints);
      return (!isOutdated || mergeOutdated(summary, record)) && !isUndecided && partials.settle();
    } catch (FoldAllowance.Exceeded _) {
      return false;
    }
  }

  /**
   * Throws unless its rows have these fields. Those that a summary left out would pass for null.
   */
  void requireFields(int[] fields) {
    if (summarised != null && !summarised.keeps(fields, plan)) {
      throw new IllegalStateException(
          "a summary lacks one of the fields " + Arrays.toString(fields));
    }
  }

  private void gatherEdge(int window, Summary summary, SummaryRecord record) {
    long edgeEnd = SummaryLayout.edgeEnd(plan.windows()[window], summary.serves());
    TimeSet changed = record.changed();
    for (long from = changed.firstOutside(cover.start(window)); from < edgeEnd; ) {
      long to = Math.min(edgeEnd, changed.firstInside(from));
      gatherBetween(window, from, to, record.blockCount());
      from = changed.firstOutside(to);
    }
  }

  /** Merges a record's pages, less the rows that they should no longer have. */
  private boolean mergeOutdated(Summary summary, SummaryRecord record) {
    if (lost == null) {
      lost = new Fold(effort);
    }
    lost.begin(plan, window -> SummaryLayout.edgeEnd(plan.windows()[window], summary.serves()));
    for (int i = 0; i < record.outdatedSlices(); i++) {
      lost.add(record.outdated(i));
    }
    try {
      lost.finishAtOnce(Checkpoint.Source.NONE);
      return pages.merge(summary, record, lost);
    } finally {
      lost.release();
    }
  }

  /** Filters some rows for a sink, in place of the accumulators. The caller counts the effort. */
  void feed(
      FoldPlan next, IntToLongFunction starts, List<? extends Slice> rows, BatchFolder.Sink to) {
    begin(next, starts);
    rows.forEach(this::add);
    sink = to;
    try {
      finishAtOnce(Checkpoint.Source.NONE);
    } finally {
      sink = null;
    }
  }

  /** Has a finished fold's windows start earlier. */
  void extend(IntToLongFunction starts) {
    for (int window = 0; window < plan.windows().length; window++) {
      long start = starts.applyAsLong(window);
      gatherBetween(window, start, cover.start(window), cover.size());
      cover.setStart(window, start);
    }
    drain();
  }

  /**
   * Prepares a new fold for saving its results apart from its slices.
   *
   * @param places gives the place that a row will have
   */
  void saveFor(LongUnaryOperator places, LargeSets ration) {
    savedPlaces = places;
    largeSets = ration;
    keepSetsNarrow();
  }

  /** Has a new fold save equal sets as equal bytes, in whatever order their values came. */
  void keepSetsNarrow() {
    mayWidenSets = false;
  }

  long savedPlace(long place) {
    return savedPlaces.applyAsLong(place);
  }

  boolean dropsLargeSets() {
    return largeSets != null;
  }

  /** Whether a set that was just saved in so many bytes may stay. */
  boolean admitsSet(int values, int bytes) {
    return largeSets == null || largeSets.admit(values, bytes);
  }

  /** Throws {@link FoldAllowance.Exceeded} if the sets are too large to hold. */
  void finishAtOnce(Checkpoint.Source checkpoints) {
    if (cover.rowCount() > Limbs.MAX_ADDITIONS) {
      throw FurrowException.refused(
          "an entity has over " + Limbs.MAX_ADDITIONS + " events in one window");
    }
    if (cover.findRuns() && !checkpoints.equals(Checkpoint.Source.NONE)) {
      lookahead.fetch(plan, checkpoints);
    }
    cover.walk(checkpoints, taker);
    drain();
  }

  /** Folds all the rows afresh, and adds the sizes of the sets to {@code sizes}. */
  void pass(Passes of, int[] sizes) {
    releaseSets();
    clearResults();
    passes = of;
    try {
      of.reportProgress();
      finishAtOnce(Checkpoint.Source.NONE);
    } finally {
      passes = null;
    }
    for (int set = 0; set < sizes.length; set++) {
      sizes[set] += sets.get(set).size();
    }
  }

  /** Lets go of all that is large, once the results have been read. */
  public void release() {
    releaseSets();
    partials.release();
  }

  void releaseSets() {
    if (allowance.held() > KEPT_BYTES) {
      uncoded().clear();
      sets.forEach(ValueSet::shrink);
    }
  }

  /** Whether it has had so many fields that its buffers are too large to keep. */
  public boolean isWide() {
    return batch.heldBytes() > FoldAllowance.USUAL;
  }

  /** The measures, at the places that {@link FoldPlan.Builder#add} gave. */
  public long[] cells() {
    return cells;
  }

  /** The measures that do not fit in cells. */
  public Partials partials() {
    return partials;
  }

  public int distinctCount(int cell) {
    return setSizes == null ? DistinctValues.count(this, cell) : setSizes[(int) cells[cell]];
  }

  /** Call it for all the sets or none. */
  void setDistinctCount(int cell, int count) {
    if (setSizes == null) {
      setSizes = new int[plan.setCount()];
    }
    setSizes[(int) cells[cell]] = count;
  }

  /** The block with the row that a first or last measure picked, or null if it had no rows. */
  public @Nullable Block pickedBlock(int cell) {
    boolean isEmpty = cells[cell] == Long.MAX_VALUE || cells[cell] == Long.MIN_VALUE;
    return isEmpty ? null : blockAt(cells[cell + 1]);
  }

  public int pickedRow(int cell) {
    return rowAt(cells[cell + 1]);
  }

  FoldPlan plan() {
    return plan;
  }

  long startOf(int window) {
    return cover.start(window);
  }

  Runnable onHeavyWork() {
    return onHeavyWork;
  }

  void endSummarisedRows() {
    cover.endSummarisedRows();
  }

  boolean isSummarised(long place) {
    return cover.isSummarised(sliceOf(place));
  }

  FoldAllowance allowance() {
    return allowance;
  }

  /** Null unless one of several passes is under way. */
  @Nullable Passes passes() {
    return passes;
  }

  Pages pages() {
    return pages;
  }

  ValueSet set(int cell) {
    return sets.get((int) cells[cell]);
  }

  UncodedTexts uncoded() {
    return batch.uncoded();
  }

  /** Orders two rows of one time by event id. A summary's rows have none, but are in order. */
  int orderOfTied(long place, long other) {
    boolean isSummarised = isSummarised(place);
    isUndecided |= isSummarised != isSummarised(other);
    return isSummarised || isUndecided
        ? Long.compare(place, other)
        : blockAt(place).compareIds(rowAt(place), blockAt(other), rowAt(other));
  }

  public int sliceCount() {
    return cover.size();
  }

  /** Names a row among the blocks of this fold. */
  static long place(int slice, int row) {
    return (long) slice * Block.MAX_ROWS + row;
  }

  Slice sliceAt(long place) {
    return cover.slice(sliceOf(place));
  }

  private Block blockAt(long place) {
    return sliceAt(place).block();
  }

  static int sliceOf(long place) {
    return (int) (place / Block.MAX_ROWS);
  }

  static int rowAt(long place) {
    return (int) (place % Block.MAX_ROWS);
  }

  private void reset(FoldPlan next) {
    plan = next;
    setSizes = null;
    summarised = null;
    isUndecided = false;
    makeRoom();
    clearResults();
    cover.reset(plan.windows().length);
  }

  private void clearResults() {
    plan.clear(cells);
    for (int window = 0; window < plan.windows().length; window++) {
      inWindow[window].clear();
    }
    for (int set = 0; set < plan.setCount(); set++) {
      sets.get(set).clear();
    }
    partials.begin(plan.partials());
    batch.begin(plan.columns());
    foldedTextBytes = 0;
  }

  /** Puts the rows of a slice that any window still needs into the batch. */
  private void gather(int index) {
    Slice slice = cover.slice(index);
    Block block = slice.block();
    int from = slice.to();
    for (int window = 0; window < plan.windows().length; window++) {
      boolean isNeeded = cover.needsRows(window, index) && mayChange(window, slice);
      firstRows[window] =
          isNeeded
              ? Math.clamp(block.firstRowFrom(cover.start(window)), slice.from(), slice.to())
              : slice.to();
      from = Math.min(from, firstRows[window]);
    }
    append(index, from, slice.to());
  }

  /** Puts the rows of the first so many slices that lie in a time range into one window. */
  private void gatherBetween(int window, long from, long to, int slices) {
    for (int index = 0; index < slices && from < to; index++) {
      Slice slice = cover.slice(index);
      Block block = slice.block();
      if (block.minTime() < to && block.maxTime() >= from) {
        Arrays.fill(firstRows, Block.MAX_ROWS);
        firstRows[window] = 0;
        append(
            index,
            Math.max(slice.from(), block.firstRowFrom(from)),
            Math.min(slice.to(), block.firstRowFrom(to)));
      }
    }
  }

  /** Puts rows into the batch, and into each window from its first row on. */
  private void append(int index, int first, int end) {
    Slice slice = cover.slice(index);
    for (int from = first; from < end; ) {
      int to = Math.min(end, from + Batch.CAPACITY - batch.size());
      int shift = batch.size() - from;
      for (int window = 0; window < plan.windows().length; window++) {
        inWindow[window].add(Math.max(from, firstRows[window]) + shift, to + shift);
      }
      batch.append(slice, from, to, place(index, from));
      from = to;
      if (batch.size() == Batch.CAPACITY
          || uncoded().bytes() - foldedTextBytes > BATCH_TEXT_BYTES) {
        drain();
      }
    }
  }

  /** False once a window's measures only seek the newest rows, and have newer than these. */
  private boolean mayChange(int window, Slice slice) {
    if (plan.narrowSteps().hasAnyOf(window)) {
      return true;
    }
    WindowSteps others = plan.otherSteps();
    PackedSlots steps = others.steps();
    for (int run = others.firstRun(window); run < others.end(window); run = steps.end(run)) {
      for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
        if (steps.accumulator(run).mayChange(cells[steps.cell(step)], slice)) {
          return true;
        }
      }
    }
    return false;
  }

  private void drain() {
    if (batch.size() > 0) {
      if (sink == null) {
        effort.add(batch.size(), plan);
      }
      folder.foldWindows(inWindow, sink);
      batch.clear();
      if (uncoded().bytes() > 0 && (passes != null || !hasLargeSet())) {
        uncoded().clear(); // No set refers to these codes.
      }
      foldedTextBytes = uncoded().bytes();
      if (passes != null) {
        passes.reportProgress();
      }
    }
  }

  private boolean hasLargeSet() {
    return sets.subList(0, plan.setCount()).stream().anyMatch(ValueSet::hasLarge);
  }

  private void makeRoom() {
    if (cells.length <= plan.cellCount()) {
      cells = new long[plan.cellCount() + 1]; // with the spare cell of the narrow steps
    }
    int windows = plan.windows().length;
    if (firstRows.length < windows) {
      firstRows = new int[windows];

      inWindow = Stream.generate(Selection::new).limit(windows).toArray(Selection[]::new);
    }
    while (sets.size() < plan.setCount()) {
      int most = dropsLargeSets() ? LargeSets.MOST_VALUES : Integer.MAX_VALUE;
      sets.add(new ValueSet(allowance, most, mayWidenSets));
    }
  }

  private final class Taker implements Cover.Visitor {
    @Override
    public boolean checkpoint(Checkpoint checkpoint, int window, int firstSlice) {
      return pages.merge(checkpoint, window, place(firstSlice, 0));
    }

    @Override
    public void rows(int slice) {
      gather(slice);
    }
  }
}
