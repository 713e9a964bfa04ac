package dev.furrow.features.fold;

import dev.furrow.catalog.definitions.WindowLength;
import dev.furrow.catalog.views.Counting;
import dev.furrow.catalog.views.Window;
import dev.furrow.core.Bytes;
import dev.furrow.core.LocalDays;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.features.fold.CheckpointLayout.Reading;
import dev.furrow.store.Summary;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * What the notes of a summary's records hold: for each window, pages of its measures over the rows
 * that are in it for every read that the summary serves. The rows that leave it meanwhile, its
 * edge, are kept as they are. The notes start with where each page is, in 32 bits.
 *
 * <p>Equal layouts are normally one object, which lets a plan find its pages once.
 */
public final class SummaryLayout {
  private static final int MAX_KNOWN = 256;
  private static final Map<Key, SummaryLayout> KNOWN = new ConcurrentHashMap<>();

  /**
   * Where a plan's windows find their measures.
   *
   * @param pages the numbers of those that it reads
   * @param steps of all windows together, whose operands are a place among these pages, and a
   *     word's on that page
   * @param isComplete false if a measure or a field is lacking
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Use(SummaryLayout layout, int[] pages, PackedSlots steps, boolean isComplete) {}

  private record Key(ByteBuffer encoded, IntList fields) {}

  private record Section(CheckpointLayout pages, int firstPage) {}

  private final Map<Window, Section> sections = new HashMap<>();

  private final BitSet listedFields = new BitSet();

  private SummaryLayout(byte[] encoded, IntList fields) {
    fields.forEach(listedFields::set);
    int firstPage = 0;
    for (Bytes.Reader in = new Bytes.Reader(encoded); in.remaining() > 0; ) {
      Window window = readWindow(in);
      CheckpointLayout pages = CheckpointLayout.decode(in.sized());
      sections.put(window, new Section(pages, firstPage));
      firstPage += pages.pageCount();
    }
  }

  public static SummaryLayout of(Summary summary) {
    if (summary.attachment() instanceof SummaryLayout known) {
      return known;
    }
    if (KNOWN.size() > MAX_KNOWN) {
      KNOWN.clear();
    }
    byte[] encoded = summary.layout();
    IntList fields = Objects.requireNonNullElse(summary.fields(), IntList.of());
    SummaryLayout layout =
        KNOWN.computeIfAbsent(
            new Key(ByteBuffer.wrap(encoded), fields), _ -> new SummaryLayout(encoded, fields));
    summary.attach(layout);
    return layout;
  }

  static byte[] encode(Window[] windows, List<CheckpointLayout> pages) {
    Bytes.Writer out = new Bytes.Writer();
    for (int i = 0; i < windows.length; i++) {
      write(windows[i], out);
      out.sized(pages.get(i).encode());
    }
    return out.toArray();
  }

  /**
   * An inverted hop says that a zone follows, a length of 0 means this month, and a negative one
   * whole months. No batch source has summaries.
   */
  private static void write(Window window, Bytes.Writer out) {
    LocalDays days = window.days();
    long length =
        switch (window.kind()) {
          case SLIDING -> window.length();
          case THIS_MONTH -> 0;
          case WHOLE_MONTHS -> -window.length();
        };
    out.int64(length).int64(days == null ? window.hop() : ~window.hop()).int64(window.origin());
    if (days != null) {
      out.string(days.text());
    }
  }

  private static Window readWindow(Bytes.Reader in) {
    long length = in.int64();
    long hop = in.int64();
    long origin = in.int64();
    WindowLength.Kind kind =
        length < 0 ? WindowLength.Kind.WHOLE_MONTHS : WindowLength.Kind.SLIDING;
    WindowLength declared =
        length == 0 ? WindowLength.THIS_MONTH : new WindowLength(kind, Math.abs(length));
    return new Window(
        declared.kind(),
        declared.micros(),
        hop < 0 ? ~hop : hop,
        origin,
        hop < 0 ? LocalDays.parse(in.string()) : null,
        Counting.Feed.STREAM);
  }

  /** The event time at which a window's edge ends, and its pages take over. */
  static long edgeEnd(Window window, TimeRange serves) {
    return window.start(Math.min(serves.to() - 1, pagesEnd(window, serves)));
  }

  /**
   * The last event time that a window's pages have, or {@link Times#NEVER} if they have the newest
   * rows. Whole months are those before the summary's first read, and have no edge.
   */
  public static long pagesEnd(Window window, TimeRange serves) {
    return window.kind() == WindowLength.Kind.WHOLE_MONTHS
        ? window.end(serves.from(), Times.NEVER)
        : Times.NEVER;
  }

  /** Whether it serves an aggregate that has these measures, and reads these fields. */
  public boolean has(Window window, List<Measure> measures, IntStream fields) {
    Section section = sections.get(window);
    return section != null
        && measures.stream().allMatch(measure -> section.pages().has(measure, window.reach()))
        && fields.allMatch(
            field ->
                listedFields.get(field) || measures.stream().anyMatch(one -> one.reads(field)));
  }

  /**
   * Whether the records' rows have all these fields, given that the pages have a plan's measures.
   * No release has written a measure without its own fields, listed or not.
   */
  boolean keeps(int[] fields, FoldPlan measured) {
    for (int field : fields) {
      if (!listedFields.get(field) && Arrays.binarySearch(measured.measuredFields(), field) < 0) {
        return false;
      }
    }
    return true;
  }

  Use useFor(FoldPlan plan) {
    Window[] windows = plan.windows();
    IntArrayList pages = new IntArrayList();
    List<Slot> slots = new ArrayList<>();
    Int2IntMap pageOfCell = new Int2IntOpenHashMap();
    Int2IntMap wordOfCell = new Int2IntOpenHashMap();
    boolean isComplete = keeps(plan.otherFields(), plan);
    for (int i = 0; i < windows.length; i++) {
      Section section = sections.getOrDefault(windows[i], new Section(CheckpointLayout.EMPTY, 0));
      Reading reading = section.pages().readingOf(plan.slots(i), windows[i].reach());
      PackedSlots steps = reading.steps();
      for (int run = 0; run < steps.end(); run = steps.end(run)) {
        for (int step = steps.first(run); step < steps.end(run); step += PackedSlots.STRIDE) {
          pageOfCell.put(steps.cell(step), pages.size() + steps.left(step));
          wordOfCell.put(steps.cell(step), steps.right(step));
        }
      }
      slots.addAll(steps.slots());
      for (int page : reading.pages()) {
        pages.add(section.firstPage() + page);
      }
      isComplete &= reading.pages().length > 0;
    }
    PackedSlots all =
        new PackedSlots(
            slots, slot -> pageOfCell.get(slot.cell()), slot -> wordOfCell.get(slot.cell()));
    return new Use(this, pages.toIntArray(), all, isComplete);
  }
}
