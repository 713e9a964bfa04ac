package dev.furrow.store.memory;

import static dev.furrow.store.block.BlockHeader.CONTINUES;
import static dev.furrow.store.block.BlockHeader.CORRECTION;
import static dev.furrow.store.block.BlockHeader.ECHO;
import static dev.furrow.store.block.BlockHeader.SETTLED;

import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.PackedRows;
import dev.furrow.store.block.Part;
import dev.furrow.store.block.Predecessors;
import dev.furrow.store.block.Predecessors.Verdict;
import dev.furrow.store.block.Rows;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a busy entity's rows into the lists of its {@link Chain}, a batch at a time. Otherwise each
 * read would compare its late rows with hundreds of old blocks, until they were flushed.
 *
 * <p>It never waits for the disk. A row whose past is neither in memory nor told by its {@linkplain
 * Tail mark} counts as a correction, which each read of a summary must then look up.
 */
final class ChainSettler {
  private final MemTable owner;
  private final Sealer sealer;
  private final Supplier<List<Part>> streamed;
  private final Predecessors predecessors = new Predecessors(true);
  private final Rows extended = new Rows();
  private final Rows corrections = new Rows();
  private final Rows echoes = new Rows();
  private final Rows late = new Rows();
  private final Rows main = new Rows();
  private final List<Rows> scratches = List.of(extended, corrections, echoes, late, main);

  /** How some of a batch's first versions relate to the rows of earlier parts. */
  private final Int2ObjectMap<Verdict> marked = new Int2ObjectOpenHashMap<>();

  ChainSettler(MemTable owner, Sealer sealer, Supplier<List<Part>> streamed) {
    this.owner = owner;
    this.sealer = sealer;
    this.streamed = streamed;
  }

  /**
   * @param batch sorted; it includes the chain's unsettled rows
   * @param newest its other rows, with their marks
   */
  Chain settle(EntityKey entity, Chain chain, Rows batch, PackedRows newest) {
    for (Rows scratch : scratches) {
      scratch.reset(batch.width(), batch.dictionaries());
    }
    readMarks(batch, newest);
    lookUp(
        entity, new Chain(null, chain.corrections(), null, chain.late(), chain.main(), 0), batch);
    divide(batch);
    return new Chain(
        null,
        extend(chain.corrections(), corrections, CORRECTION | CONTINUES),
        extend(chain.echoes(), echoes, ECHO),
        extend(chain.late(), late, SETTLED),
        main.size() == 0 ? chain.main() : sealer.seal(main, SETTLED, chain.main()),
        chain.length() + 1);
  }

  long heldBytes() {
    long bytes = predecessors.heldBytes();
    for (Rows scratch : scratches) {
      bytes += scratch.heldBytes();
    }
    return bytes;
  }

  private void readMarks(Rows batch, PackedRows newest) {
    marked.clear();
    for (int i = 0; i < newest.size(); i++) {
      Verdict verdict = newest.verdict(i);
      if (verdict != Verdict.DIFFERENT) {
        int first = batch.countBefore(newest, i, /* orSame= */ false);
        if (verdict == Verdict.FIRST
            || batch.hasSameValues(first, newest, i, batch.dictionaries())) {
          marked.put(first, verdict);
        }
      }
    }
  }

  private void lookUp(EntityKey entity, Chain older, Rows rows) {
    predecessors.reset(rows);
    List<Part> earlier = streamed.get().stream().filter(part -> !part.equals(owner)).toList();
    lookUp(entity, older, rows, row -> !marked.containsKey(row), earlier);
    lookUp(entity, older, rows, marked::containsKey, List.of());
  }

  private void lookUp(
      EntityKey entity, Chain older, Rows rows, IntPredicate isAsked, List<Part> earlier) {
    predecessors.askAnew();
    for (int row = 0; row < rows.size(); row++) {
      if (isAsked.test(row) && isFirstVersion(rows, row)) {
        predecessors.ask(row);
      }
    }
    if (predecessors.hasQuestions()) {
      older.addBlocks(owner, predecessors.begin());
      predecessors.lookUp(entity, earlier);
    }
  }

  private void divide(Rows rows) {
    // A few stray times would stretch a block over those of many others.
    long lowerQuartile = rows.cell(Columns.TIME, rows.size() / 4);
    long upperQuartile = rows.cell(Columns.TIME, rows.size() * 3 / 4);
    long reach = 2 * (upperQuartile - lowerQuartile);
    TimeRange usual = new TimeRange(lowerQuartile - reach, upperQuartile + reach + 1);
    Verdict verdict = Verdict.FIRST;
    for (int row = 0; row < rows.size(); row++) {
      if (isFirstVersion(rows, row)) {
        verdict = predecessors.of(row);
        verdict = verdict == Verdict.FIRST ? marked.getOrDefault(row, verdict) : verdict;
      } else if (verdict != Verdict.DIFFERENT) {
        boolean same = rows.hasSameValues(row - 1, rows, row, rows.dictionaries());
        verdict = same ? Verdict.SAME : Verdict.DIFFERENT;
      }
      Rows list =
          switch (verdict) {
            case FIRST -> usual.contains(rows.cell(Columns.TIME, row)) ? main : late;
            case SAME -> echoes;
            case DIFFERENT -> corrections;
          };
      list.append(rows, row);
    }
  }

  private static boolean isFirstVersion(Rows rows, int row) {
    return row == 0 || !rows.sameIdentity(row - 1, row);
  }

  private @Nullable SealedBlock extend(@Nullable SealedBlock list, Rows added, int flags) {
    if (added.size() == 0) {
      return list;
    }
    extended.reset(added.width(), added.dictionaries());
    SealedBlock previous = sealer.reopen(list, extended);
    extended.append(added, 0, added.size());
    extended.sort();
    return sealer.tidy(sealer.seal(extended, flags, previous), flags, added.dictionaries());
  }
}
