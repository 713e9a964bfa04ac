package dev.furrow.files;

import dev.furrow.core.rows.RowBatch;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts stretches of labels into pieces. The cluster reads an entity once for each piece that has
 * it, so where entities repeat, their labels are brought together. One thread cuts, and another
 * follows.
 */
final class LabelOrder {
  private static final int INDEX_BITS = 23;
  static final int MAX_STRETCH = 1 << INDEX_BITS;

  /** A hash's first bits choose its shard, and every piece should keep all the shards busy. */
  private static final int SHARD_BITS = 10;

  /**
   * @param labels their places in their stretch, ascending
   * @param stretch how many labels that has
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Piece(int[] labels, int stretch, boolean isRegrouped) {}

  private final Queue<Piece> pieces = new ConcurrentLinkedQueue<>();

  void cut(RowBatch stretch, int maxRows, Consumer<RowBatch> receiver) {
    long[] byEntity = new long[stretch.size()];
    Arrays.setAll(byEntity, row -> ((stretch.entityHash(row) << SHARD_BITS) & -MAX_STRETCH) | row);
    Arrays.sort(byEntity);
    boolean regroups = halvesReads(byEntity, maxRows);
    for (int from = 0; from < byEntity.length; from += maxRows) {
      int[] labels =
          IntStream.range(from, Math.min(byEntity.length, from + maxRows))
              .map(i -> regroups ? indexOf(byEntity[i]) : i)
              .sorted()
              .toArray();
      for (int first = 0, end = 0; first < labels.length; first = end) {
        RowBatch.Builder piece = new RowBatch.Builder(stretch.types(), labels.length - first);
        while (end < labels.length && piece.bytes() < LabelFile.MAX_BATCH_BYTES) {
          piece.add(stretch, labels[end++]);
        }
        pieces.add(new Piece(Arrays.copyOfRange(labels, first, end), stretch.size(), regroups));
        receiver.accept(piece.build());
      }
    }
  }

  /** The oldest piece that has not been asked for here, if any. */
  @Nullable Piece next() {
    return pieces.poll();
  }

  private static boolean halvesReads(long[] byEntity, int maxRows) {
    long together = 1;
    long asGiven = 1;
    for (int i = 1; i < byEntity.length; i++) {
      boolean isOther = (byEntity[i] ^ byEntity[i - 1]) >>> INDEX_BITS != 0;
      together += isOther ? 1 : 0;
      asGiven +=
          isOther || indexOf(byEntity[i]) / maxRows != indexOf(byEntity[i - 1]) / maxRows ? 1 : 0;
    }
    return 2 * together <= asGiven;
  }

  private static int indexOf(long sorted) {
    return (int) sorted & (MAX_STRETCH - 1);
  }
}
