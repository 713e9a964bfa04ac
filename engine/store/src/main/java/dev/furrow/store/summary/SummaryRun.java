package dev.furrow.store.summary;

import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.store.Loads;
import dev.furrow.store.Sight;
import dev.furrow.store.Summary;
import dev.furrow.store.TimeSet;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.segment.HashCuts;
import dev.furrow.store.segment.RecordFile;
import dev.furrow.store.table.BackdatedLoads;
import dev.furrow.store.table.LoadIndex;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A summary in its files, each with a range of hashes, and what loads have done to it since. */
public final class SummaryRun implements Summary {
  /** With more event time changed than this, runs and their checkpoints are cheaper to read. */
  public static final long MAX_CHANGED_TIME = 3 * Times.DAY;

  private final SummaryFile[] files;
  private final long[] laterFilesFrom;
  private final int tableId;
  private final long asOf;

  // Each read asks for these, and would wait for each object on the way to them.
  private final long servesFrom;
  private final long servesTo;
  private final long foreseenLoad;
  private final Health firstHealth;

  private volatile List<SummaryRun> supplements = List.of();
  private volatile @Nullable Object attachment;
  private volatile @Nullable BackdatedLoads backdated;
  private volatile Changes changes = new Changes(LoadIndex.EMPTY, new LoadState[0]);

  /** The loads that were published or reverted since, by one account of the table's loads. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Changes(LoadIndex among, LoadState[] loads) {}

  /** Takes files with one label, in any order. */
  SummaryRun(List<SummaryFile> unsorted) {
    files =
        unsorted.stream()
            .sorted(Comparator.comparingInt(SummaryFile::number))
            .toArray(SummaryFile[]::new);
    laterFilesFrom = Arrays.stream(files).skip(1).mapToLong(SummaryFile::firstHash).toArray();
    tableId = label().tableId();
    asOf = label().asOf();
    servesFrom = label().serves().from();
    servesTo = label().serves().to();
    foreseenLoad = label().foreseenLoad();
    firstHealth = files[0].health();
  }

  SummaryFile.Label label() {
    return files[0].label();
  }

  /** False if a file was lost, or a crash came before all were in place. */
  boolean isComplete() {
    SummaryFile last = files[files.length - 1];
    return last.isLast() && last.number() == files.length - 1;
  }

  /** The only file that may have entities with this hash. */
  public RecordFile recordsOf(long hash) {
    return files[HashCuts.fileOf(laterFilesFrom, hash)].records();
  }

  /** See {@link RecordFile#holdIndex}. */
  public void holdIndexes() {
    files().forEach(file -> file.records().holdIndex());
  }

  public int tableId() {
    return tableId;
  }

  /** Whether a read may try it. */
  boolean serves(long eventTime, Sight sight) {
    return eventTime >= servesFrom
        && eventTime < servesTo
        && asOf <= sight.acceptedBy()
        && sight.importsBy() == sight.acceptedBy()
        && isSound()
        && suits(sight);
  }

  /** Whether it can serve a sight, as far as the load that it foresaw decides that. */
  private boolean suits(Sight sight) {
    return foreseenLoad() == 0
        || (sight.acceptedBy() >= asOf && backdate(sight.loads()).standInAt(sight.acceptedBy()));
  }

  /**
   * A sight of the same rows as one that it {@link #suits}, to which a foreseen load is no news.
   */
  public Sight adapt(Sight sight) {
    return foreseenLoad() == 0 ? sight : Sight.at(sight.acceptedBy(), backdate(sight.loads()));
  }

  private BackdatedLoads backdate(Loads loads) {
    List<LoadState> real = loads.of(tableId);
    BackdatedLoads known = backdated;
    if (known == null || !known.areOf(real)) {
      known = new BackdatedLoads(real, foreseenLoad(), asOf);
      backdated = known;
    }
    return known;
  }

  @Override
  public long foreseenLoad() {
    return foreseenLoad;
  }

  boolean isSound() {
    for (int file = 1; file < files.length; file++) {
      if (!files[file].health().isUsable()) {
        return false;
      }
    }
    return firstHealth.isUsable();
  }

  void supplementWith(SummaryRun supplement) {
    supplements = Stream.concat(supplements.stream(), Stream.of(supplement)).toList();
  }

  @Override
  public List<Summary> supplements() {
    List<Summary> sound = new ArrayList<>(supplements);
    sound.removeIf(supplement -> !((SummaryRun) supplement).isSound());
    return sound;
  }

  /** Its own and its supplements'. */
  Stream<SummaryFile> files() {
    return Stream.concat(Arrays.stream(files), supplements.stream().flatMap(SummaryRun::files));
  }

  @SuppressWarnings("ReferenceEquality")
  LoadState[] changedLoads(LoadIndex loads) {
    Changes known = changes;
    if (known.among() != loads) {
      known = new Changes(loads, loads.changedAfter(asOf));
      changes = known;
    }
    return known.loads();
  }

  /** Whether a load shows to a sight otherwise than it did to this summary. */
  boolean differs(LoadState load, Sight sight) {
    return load.visibleAt(asOf) != load.visibleAt(sight.acceptedBy());
  }

  /** What it saw. */
  public Sight sight(Loads loads) {
    return Sight.at(asOf, loads).withoutEchoes();
  }

  /** Finds the times in {@code [from, to)} that a load has taken over or given up since. */
  public void findReloaded(LoadIndex loads, Sight sight, long from, long to, TimeSet times) {
    times.clear();
    for (LoadState load : changedLoads(loads)) {
      if (load.ownsRange() && differs(load, sight)) {
        times.add(Math.max(from, load.range().from()), Math.min(to, load.range().to()));
      }
    }
  }

  private static boolean owns(LoadState load, long from, long to) {
    return load.ownsRange() && load.range().from() < to && load.range().to() > from;
  }

  @Override
  public boolean isOvertaken(long from, Sight sight) {
    return adapt(sight).loads().of(tableId).stream()
        .anyMatch(load -> differs(load, sight) && owns(load, from, asOf));
  }

  @Override
  public long asOf() {
    return asOf;
  }

  @Override
  public TimeRange serves() {
    return label().serves();
  }

  @Override
  public byte[] layout() {
    return files[0].layout().clone();
  }

  @Override
  public @Nullable IntList fields() {
    return files[0].fields();
  }

  @Override
  public @Nullable Object attachment() {
    return attachment;
  }

  @Override
  public void attach(Object value) {
    attachment = value;
  }
}
