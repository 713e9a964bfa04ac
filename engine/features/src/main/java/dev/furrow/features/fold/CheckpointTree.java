package dev.furrow.features.fold;

import dev.furrow.store.Block;
import dev.furrow.store.bytes.Buffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which blocks of a run share a checkpoint. It belongs to one thread.
 *
 * <p>They form a Fenwick tree, counted from the newest block: the checkpoint that starts with the
 * n-th newest spans as many blocks as the lowest set bit of n is worth. So there is at most one for
 * each block, and the newest n blocks take one for each set bit of n. The oldest block's spans them
 * all, since a long window has most of its runs whole.
 *
 * <pre>
 * oldest  8  7  6  5  4  3  2  1  newest
 *            -     -     -     -
 *               ----        ----
 *                     ----------
 *         ----------------------
 * </pre>
 */
public final class CheckpointTree {
  private static final int MAX_SPAN = 1024;

  /**
   * Only sets of many values make a page this large. They grow with the span, so it stops there.
   */
  private static final int LARGE_PAGE_BYTES = 64 * 1024;

  /** A checkpoint as it was just computed. A page that it lacks is empty. */
  public record Node(CheckpointLayout layout, int span, byte[][] pages) implements Checkpoint {
    @Override
    public boolean copyPage(int page, Buffer target) {
      target.append(pages[page], 0, pages[page].length);
      return pages[page].length > 0;
    }
  }

  private final CheckpointPlan plan;
  private final CheckpointWriter writer = new CheckpointWriter();
  private @Nullable CheckpointWriter comparing;

  public CheckpointTree(CheckpointPlan plan) {
    this.plan = plan;
  }

  /**
   * Computes a run's checkpoints, each from the smaller ones inside it.
   *
   * @param givenSpans for a block, the span of its checkpoint in files that are read with these, or
   *     0
   */
  public void build(List<Block> run, ToIntFunction<Block> givenSpans, BiConsumer<Block, Node> out) {
    if (run.isEmpty() || CheckpointPlan.isFleeting(Span.of(run, 0, run.size()))) {
      return;
    }
    NavigableMap<Integer, Checkpoint> outermost = new TreeMap<>();
    int longest = MAX_SPAN;
    for (int first = run.size() - 1; first >= 0; first--) {
      int given = givenSpans.applyAsInt(run.get(first));
      int most = given > 0 ? given : longest;
      int rest = run.size() - first;
      boolean spansAll =
          first == 0 && rest <= most && (given > 0 || plan.pays(Span.of(run, 0, rest)));
      int length = spansAll ? rest : Math.min(most, Integer.lowestOneBit(rest));
      Span span = Span.of(run, first, length);
      if (plan.pays(span)) {
        byte[][] pages = writer.write(plan, span, block -> outermost.get(block.ordinal()));
        if (pages == null) {
          longest = Math.max(1, length / 2);
          continue;
        }
        if (Arrays.stream(pages).anyMatch(page -> page.length > LARGE_PAGE_BYTES)) {
          longest = length;
        }
        Node node = new Node(plan.layout(), length, pages);
        outermost.headMap(run.get(first).ordinal() + length).clear();
        outermost.put(run.get(first).ordinal(), node);
        out.accept(run.get(first), node);
      }
    }
  }

  /** Whether the checkpoint of a run's block merges to the same measures as its rows fold to. */
  public boolean agrees(List<Block> run, int first, Checkpoint checkpoint) {
    if (first + checkpoint.span() > run.size()) {
      return false;
    }
    Span span = Span.of(run, first, checkpoint.span());
    if (comparing == null) {
      comparing = CheckpointWriter.forComparing();
    }
    byte[][] merged =
        comparing.write(plan, span, block -> block.equals(run.get(first)) ? checkpoint : null);
    byte[][] folded = comparing.write(plan, span, Checkpoint.Source.NONE);
    // One that was built with more memory than there is now can't be checked.
    return merged == null || folded == null || Arrays.deepEquals(merged, folded);
  }
}
