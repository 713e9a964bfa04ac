package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.catalog.shards.Epoch;
import dev.furrow.replication.protocol.Journal.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The entries and cuts of one shard that are in this node's journal, gaps and all.
 *
 * <p>A position belongs to the last epoch that started before it. So the registry's list of epochs
 * alone says whether an entry is the right one: entries may come from anyone in any order, and no
 * two logs are ever compared.
 */
final class ShardLog {
  /** An entry whose payload is in the journal. */
  record Logged(int epoch, long position, Slot slot) {
    /** May wait for the disk. */
    byte[] payload() throws UnreadableEntryException {
      try {
        return slot.read();
      } catch (IOException e) {
        throw new UnreadableEntryException(this, e);
      }
    }
  }

  private record LoggedCut(Cut cut, long sequence) {}

  private final int shard;
  private final Environment environment;
  private final PositionMap<Logged> entries = new PositionMap<>(entry -> entry.slot().sequence());
  private final PositionMap<LoggedCut> cutsByEnd = new PositionMap<>(LoggedCut::sequence);

  /** The logs of this shard's descendants, which are shown each of its records. */
  private final List<ShardLog> heirs = new ArrayList<>();

  private final List<ShardLog> ancestors = new ArrayList<>();
  private List<Epoch> epochs = List.of();
  private List<Epoch> recoveries = List.of();

  // The store has flushed through the floor. The other four are the ends of gapless runs from it.
  private long floor;
  private long logged;
  private long synced;
  private long timed;
  private long timesSynced;

  /** How far the journal had synced when the runs were last extended. */
  private long onDisk;

  ShardLog(int shard, Environment environment) {
    this.shard = shard;
    this.environment = environment;
  }

  /** Every entry is here through this position. */
  long logged() {
    return logged;
  }

  /** Every entry is on disk through this position. */
  long synced() {
    return synced;
  }

  /** Every acceptance time is known through this position. */
  long timed() {
    return timed;
  }

  /** Every acceptance time is on disk through this position. */
  long timesSynced() {
    return timesSynced;
  }

  /** The epoch whose entry belongs at a position, or 0 before any epoch is known. */
  int epochAt(long position) {
    return epochAt(position, epochs);
  }

  static int epochAt(long position, List<Epoch> epochs) {
    for (int i = epochs.size() - 1; i >= 0; i--) {
      if (epochs.get(i).start() < position) {
        return epochs.get(i).epoch();
      }
    }
    return 0;
  }

  /**
   * Drops the entries that a later epoch has cut off, and the cuts that the registry has lost.
   * Nothing else may drop a readable one.
   */
  void adopt(List<Epoch> newEpochs) {
    epochs = newEpochs;
    recoveries = epochs.stream().filter(epoch -> epoch.lost() != null).toList();
    cutsByEnd.removeIf(logged -> isUndone(logged.cut()));
    entries.removeIf(entry -> entry.epoch() < epochAt(entry.position()));
    restartFrom(floor);
  }

  boolean isUndone(Cut cut) {
    return !recoveries.isEmpty() && recoveries.stream().anyMatch(epoch -> epoch.undoes(cut));
  }

  /** See {@link Epoch#undoes}. */
  boolean isUndone(long position, long time) {
    return !recoveries.isEmpty()
        && recoveries.stream().anyMatch(epoch -> epoch.undoes(position, time));
  }

  /**
   * Shares an ancestor's records from now on, with no second copy in the journal. Those beyond its
   * last cut are of an earlier epoch than belongs there, and so are dropped like any such.
   */
  void inherit(ShardLog ancestor) {
    if (!ancestors.contains(ancestor)) {
      ancestors.add(ancestor);
      ancestor.heirs.add(this);
      ancestor
          .entries
          .valuesAfter(0)
          .forEach(entry -> recover(entry.epoch(), entry.position(), entry.slot()));
      ancestor.cutsByEnd.valuesAfter(0).forEach(logged -> inherit(logged.cut(), logged.sequence()));
    }
  }

  private void inherit(Cut ancestral, long sequence) {
    Cut cut = new Cut(shard, ancestral.from(), ancestral.to(), ancestral.time());
    if (!has(cut) && !isUndone(cut)) {
      recover(cut, sequence);
    }
  }

  private boolean has(Cut cut) {
    return cutsByEnd.get(cut.to()) instanceof LoggedCut held && held.cut().equals(cut);
  }

  void add(Entry entry) {
    if (entry.position() > floor && isNews(entry.epoch(), entry.position())) {
      recover(entry.epoch(), entry.position(), environment.journal().append(shard, entry));
    }
  }

  void add(Cut cut) {
    if (cut.to() > floor && !has(cut)) {
      recover(cut, environment.journal().append(cut));
    }
  }

  void recover(int epoch, long position, Slot slot) {
    for (ShardLog heir : heirs) {
      heir.recover(epoch, position, slot);
    }
    if (isNews(epoch, position)) {
      entries.set(position, new Logged(epoch, position, slot));
      if (position <= logged) {
        // A later epoch than this node has heard of has replaced an entry.
        restartFrom(floor);
      }
      extendLogged();
      extendSynced();
    }
  }

  /** After a recovery, the survivor's log may cut the same entries otherwise than the lost did. */
  void recover(Cut cut, long sequence) {
    for (ShardLog heir : heirs) {
      heir.inherit(cut, sequence);
    }
    for (long end; (end = cutsByEnd.firstAfter(cut.from())) < cut.to(); ) {
      cutsByEnd.set(end, null);
    }
    cutsByEnd.set(cut.to(), new LoggedCut(cut, sequence));
    extendTimed();
    extendSynced();
  }

  private boolean isNews(int epoch, long position) {
    Logged held = entries.get(position);
    return epoch >= epochAt(position) && (held == null || held.epoch() < epoch);
  }

  /** Forgets an entry that can't be read back, so that it is fetched again. */
  void forget(Logged entry) {
    if (entry.equals(entries.get(entry.position()))) {
      entries.set(entry.position(), null);
      restartFrom(floor);
    }
  }

  /** Counts afresh, from a store that may hold less than the one before it. */
  void restartFrom(long flushed) {
    floor = logged = synced = timed = timesSynced = flushed;
    extend();
  }

  /**
   * Takes in how far the store has flushed and the journal has synced. Mostly, neither has moved.
   */
  void raiseFloor(long flushed) {
    if (flushed > floor) {
      floor = flushed;
      logged = Math.max(logged, floor);
      synced = Math.max(synced, floor);
      timed = Math.max(timed, floor);
      timesSynced = Math.max(timesSynced, floor);
      extend();
    } else if (environment.journal().syncedThrough() != onDisk) {
      extendSynced();
    }
  }

  private void extend() {
    extendLogged();
    extendTimed();
    extendSynced();
  }

  private void extendLogged() {
    while (entry(logged + 1) != null) {
      logged++;
    }
  }

  private void extendTimed() {
    for (LoggedCut next; (next = loggedCutAfter(timed)) != null; ) {
      timed = next.cut().to();
    }
  }

  private void extendSynced() {
    onDisk = environment.journal().syncedThrough();
    for (Logged next;
        synced < logged
            && (next = entry(synced + 1)) != null
            && next.slot().sequence() <= onDisk; ) {
      synced++;
    }
    for (LoggedCut next;
        timesSynced < timed
            && (next = loggedCutAfter(timesSynced)) != null
            && next.sequence() <= onDisk; ) {
      timesSynced = next.cut().to();
    }
  }

  /** The entry that belongs at a position, if it is here. */
  @Nullable Logged entry(long position) {
    return entry(position, epochAt(position));
  }

  @Nullable Logged entry(long position, int epoch) {
    Logged entry = entries.get(position);
    return entry != null && entry.epoch() == epoch ? entry : null;
  }

  /** The cut that accepted the entry after a position, if it is here. */
  @Nullable Cut cutAfter(long position) {
    LoggedCut next = loggedCutAfter(position);
    return next == null ? null : next.cut();
  }

  private @Nullable LoggedCut loggedCutAfter(long position) {
    LoggedCut next = cutsByEnd.get(cutsByEnd.firstAfter(position));
    return next != null && next.cut().from() <= position ? next : null;
  }

  /** The last position of the gap that follows {@link #logged()}. */
  long endOfGap() {
    long next = entries.firstAfter(logged + 1);
    return next == PositionMap.NONE ? Long.MAX_VALUE : next - 1;
  }

  /** A gapless run from {@code after}, ending early once it holds {@code maxBytes}. */
  List<Logged> entriesIn(long after, long through, long maxBytes) {
    List<Logged> run = new ArrayList<>();
    long bytes = 0;
    for (long position = after + 1; position <= through && bytes < maxBytes; position++) {
      Logged entry = entry(position);
      if (entry == null) {
        break;
      }
      run.add(entry);
      bytes += entry.slot().size();
    }
    return run;
  }

  /** A gapless run of at most {@code limit} cuts, each of which ends in (after, through]. */
  List<Cut> cutsIn(long after, long through, int limit) {
    List<Cut> run = new ArrayList<>();
    for (Cut cut = cutAfter(after);
        cut != null && cut.to() <= through && run.size() < limit;
        cut = cutAfter(cut.to())) {
      run.add(cut);
    }
    return run;
  }

  /** The journal records, up to a sequence number, that the store has not yet made redundant. */
  LongStream unflushed(long newestRecord) {
    return recordsAfter(floor, newestRecord);
  }

  /** The sequence numbers of the journal records about later positions, up to one of them. */
  LongStream recordsAfter(long position, long newestRecord) {
    return LongStream.concat(
        entries.recordsAfter(position, newestRecord),
        cutsByEnd.recordsAfter(position, newestRecord));
  }

  void trimmed(Journal.Stretch records) {
    entries.trimmed(records);
    cutsByEnd.trimmed(records);
  }

  void clear() {
    ancestors.forEach(ancestor -> ancestor.heirs.remove(this));
    ancestors.clear();
    entries.clear();
    cutsByEnd.clear();
    restartFrom(0);
  }
}
