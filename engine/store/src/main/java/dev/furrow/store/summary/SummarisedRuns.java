package dev.furrow.store.summary;

import dev.furrow.store.Loads;
import dev.furrow.store.RowComparison;
import dev.furrow.store.RowComparison.Print;
import dev.furrow.store.Sight;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.read.LongReads;
import dev.furrow.store.segment.Run;
import dev.furrow.store.table.StoreTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds open the runs that a summary is made from, and is either side of a {@link RowComparison}.
 * It compares codes, so the copies' dictionaries must be compared too.
 */
public final class SummarisedRuns implements AutoCloseable {
  private final int tableId;
  private final long from;
  private final Sight sight;
  private final LongReads reads;
  private final StoreTable.Pinned pinned;

  public SummarisedRuns(StoreTable table, long from, long asOf, Loads loads, Health health) {
    this.from = from;
    tableId = table.id();
    sight = Sight.at(asOf, loads);
    reads = new LongReads(table, health);
    // Reverted loads and hidden rows count too, since the horizon must lie after every row.
    pinned =
        table.pin(
            health,
            part ->
                part instanceof Run
                    && part.maxTime() >= from
                    && (!part.isStreamed() || part.minAccepted() <= asOf));
  }

  List<Part> parts() {
    return pinned.parts();
  }

  /** Whether another copy has just these rows. */
  boolean areSameAs(RowComparison.Peer peer) {
    RowComparison.Answer theirs =
        peer.compare(new RowComparison(tableId, from, sight.acceptedBy(), prints()));
    return theirs.digestOfRest() == digestExcept(theirs.matched());
  }

  /** Reads only the runs that it can't match with the asker's. */
  public RowComparison.Answer answer(List<Print> theirs) {
    List<Print> own = prints();
    List<Print> onlyOwn = without(own, theirs);
    List<Print> onlyTheirs = without(theirs, own);
    if (areGroupedOtherwise(onlyOwn, onlyTheirs)) {
      return new RowComparison.Answer(filesOf(theirs), digestExcept(filesOf(own)));
    }
    Set<Long> shared = filesOf(without(own, onlyOwn));
    return new RowComparison.Answer(shared, digestExcept(shared));
  }

  /**
   * Whether one copy has just got further with its merges. Where both have merged the same runs
   * into other bytes, one of them may have gone wrong, so those are read.
   */
  private static boolean areGroupedOtherwise(List<Print> some, List<Print> others) {
    Set<Long> origins = some.stream().map(Print::origin).collect(Collectors.toSet());
    return others.stream().map(Print::origin).noneMatch(origins::contains)
        && some.stream().mapToLong(Print::origin).sum()
            == others.stream().mapToLong(Print::origin).sum();
  }

  private static List<Print> without(List<Print> some, List<Print> others) {
    Set<Long> files = filesOf(others);
    return some.stream().filter(print -> !files.contains(print.files())).toList();
  }

  private static Set<Long> filesOf(List<Print> prints) {
    return prints.stream().map(Print::files).collect(Collectors.toCollection(HashSet::new));
  }

  private List<Print> prints() {
    List<Print> prints = new ArrayList<>();
    for (Part part : parts()) {
      if (printOf(part) instanceof Print print) {
        prints.add(print);
      }
    }
    return prints;
  }

  private @Nullable Print printOf(Part part) {
    return part instanceof Run run && reads.isWhollyAccepted(run, sight) ? run.print() : null;
  }

  private long digestExcept(Set<Long> files) {
    return reads.digest(
        parts().stream()
            .filter(part -> !(printOf(part) instanceof Print own && files.contains(own.files())))
            .toList(),
        sight);
  }

  @Override
  public void close() {
    pinned.close();
  }
}
