import dev.furrow.bench.workload.*;
import dev.furrow.core.*;
import dev.furrow.core.rows.*;
import dev.furrow.store.*;
import dev.furrow.store.engine.*;
import java.nio.file.Path;
import java.util.*;

/**
 * One copy merges two days of harrow's events. Another takes that file in place of its own eight
 * runs, once it has compared their rows. Takes an empty folder.
 */
public class MergeOnce {
  static final int TABLE = 16;
  static final int BORROWERS = 1000;
  static final Rounds ROUNDS = Rounds.of(0);
  static final long END = ROUNDS.endOf(Times.parse("2027-02-20T00:00:00Z"), 8 * Rounds.LENGTH);
  static final Dataset DATA =
      new Dataset(Shape.HARROW, 1, BORROWERS, 0, 1,
          Times.parse("2027-03-01T00:00:00Z") + Harrow.END_TIME_OF_DAY, new Harrow(32, false, 0));

  public static void main(String[] args) throws Exception {
    List<RowBatch> rounds = new ArrayList<>();
    for (int round = 0; round < 8; round++) {
      rounds.add(rowsOf(new TimeRange(endOf(round - 1), endOf(round))));
    }
    double rows = rounds.stream().mapToLong(RowBatch::size).sum();
    for (int trial = 0; trial < 10; trial++) {
      Path folder = Path.of(args[0], "trial" + trial);
      try (Storage merging = new Storage(1 << 30, 1, SegmentHook.NONE);
          Storage taking = new Storage(1 << 30, 1, SegmentHook.NONE)) {
        taking.guardMerges(() -> false, Runnable::run);
        ShardStore merger = merging.open(folder.resolve("merger"), Loads.NONE, ROUNDS, Throwable::printStackTrace);
        ShardStore taker = taking.open(folder.resolve("taker"), Loads.NONE, ROUNDS, Throwable::printStackTrace);
        List<ListedRun> own = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
          long at = endOf(round) - 1;
          for (ShardStore store : List.of(merger, taker)) {
            store.apply(round + 1, at, ShardWrite.streamed(TABLE, rounds.get(round), List.of()));
            store.advance(at);
            store.flush().join();
          }
          own.add(new ListedRun(new ListedRun.Contents(TABLE, List.of(0L), at, at, rounds.get(round).size()), null));
        }
        double merged = cpuOf(merging, () -> closePeriod(merger));
        closePeriod(taker);
        List<ListedRun> theirs = merger.files().runs().stream().filter(run -> run.contents().tableId() == TABLE).toList();
        double taken = cpuOf(taking, () -> {
          if (theirs.size() != 1 || !taker.files().regroup(own, theirs, merger.files()).join()) {
            throw new AssertionError(theirs);
          }
        });
        System.out.printf("ns a row: merging %.0f, taking and comparing %.0f%n", 1e9 * merged / rows, 1e9 * taken / rows);
      }
      new ProcessBuilder("rm", "-r", folder.toString()).start().waitFor();
    }
    System.exit(0);
  }

  static void closePeriod(ShardStore store) {
    store.advance(END + Times.MINUTE);
    store.flush().join();
    store.compact().join();
  }

  static long endOf(int round) {
    return END - (7 - round) * Rounds.LENGTH;
  }

  static RowBatch rowsOf(TimeRange arrivals) {
    List<FieldType> types = DATA.eventFields().stream().map(Field::type).toList();
    RowBatch.Builder batch = new RowBatch.Builder(types);
    Row row = new Row(types.size());
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      EntityKey key = DATA.key(borrower);
      new Ledger(DATA, borrower).deliveries(arrivals).forEach(event -> batch.add(event.fill(row.clear().entity(key))));
    }
    return batch.build();
  }

  static double cpuOf(Storage storage, Runnable work) throws InterruptedException {
    awaitIdle(storage);
    double before = storage.upkeep().cpuSeconds();
    work.run();
    awaitIdle(storage);
    return storage.upkeep().cpuSeconds() - before;
  }

  static void awaitIdle(Storage storage) throws InterruptedException {
    do {
      Thread.sleep(300);
    } while (storage.upkeep().unfinishedJobs() > 0);
  }
}
