package dev.furrow.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelOrderTest {
  @AutoClose private final RootAllocator memory = new RootAllocator();
  @TempDir private Path folder;

  private final LabelOrder order = new LabelOrder();

  @Test
  void sendsAnEntityInOnePiece() {
    List<Long> entities = new ArrayList<>();

    order.cut(
        labels(1000, row -> row % 100),
        100,
        piece ->
            entities.add(
                IntStream.range(0, piece.size()).mapToObj(piece::entity).distinct().count()));

    assertThat(entities).hasSize(10).containsOnly(10L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void leavesLabelsAloneWhoseEntitiesAreTogether(int each) {
    order.cut(labels(1000, row -> row / each), 100, _ -> {});

    assertThat(order.next()).returns(false, LabelOrder.Piece::isRegrouped);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 64, 131})
  void everyValueComesBackAtItsLabel(int columns) throws IOException {
    SplittableRandom random = new SplittableRandom(columns);
    Queue<byte[]> pieces = new ArrayDeque<>();
    List<String> expected = new ArrayList<>();
    for (int entities : new int[] {40, 1_000_000, 25, 30}) {
      RowBatch stretch = labels(random.nextInt(400, 700), _ -> random.nextInt(entities));
      order.cut(stretch, 37, piece -> pieces.add(stream(answer(piece, columns))));
      try (VectorSchemaRoot whole = answer(stretch, columns)) {
        expected.addAll(lines(whole));
      }
    }

    List<String> found = new ArrayList<>();
    try (ArrowPieces reader = new ArrowPieces(memory, pieces::poll, _ -> {}, order, folder)) {
      while (reader.loadNextBatch()) {
        found.addAll(lines(reader.getVectorSchemaRoot()));
      }
      assertThat(reader.finish()).isEqualTo(expected.size());
    }

    assertThat(found).isEqualTo(expected);
    assertThat(folder).isEmptyDirectory();
  }

  private static RowBatch labels(int count, IntUnaryOperator entityOfRow) {
    RowBatch.Builder labels = new RowBatch.Builder(List.of());
    for (int row = 0; row < count; row++) {
      labels.add(new Row(0).entity(EntityKey.of(entityOfRow.applyAsInt(row))).time(row));
    }
    return labels.build();
  }

  /** Numbers, texts and flags that depend only on each label, with a quarter of them null. */
  private VectorSchemaRoot answer(RowBatch labels, int columns) {
    List<FieldVector> vectors = new ArrayList<>();
    for (int column = 0; column < columns; column++) {
      FieldVector vector =
          switch (column % 3) {
            case 0 -> new BigIntVector("c" + column, memory);
            case 1 -> new VarCharVector("c" + column, memory);
            default -> new BitVector("c" + column, memory);
          };
      for (int row = 0; row < labels.size(); row++) {
        SplittableRandom random =
            new SplittableRandom(labels.entityHash(row) + 1000 * labels.eventTime(row) + column);
        if (random.nextInt(4) > 0) {
          set(vector, row, random);
        }
      }
      vector.setValueCount(labels.size());
      vectors.add(vector);
    }
    return new VectorSchemaRoot(vectors);
  }

  private static void set(FieldVector vector, int row, SplittableRandom random) {
    switch (vector) {
      case BigIntVector numbers -> numbers.setSafe(row, random.nextLong());
      case VarCharVector texts ->
          texts.setSafe(row, ("é" + random.nextInt()).repeat(random.nextInt(3)).getBytes(UTF_8));
      default -> ((BitVector) vector).setSafe(row, random.nextInt(2));
    }
  }

  /** Closes the batch. */
  static byte[] stream(VectorSchemaRoot batch) {
    var bytes = new ByteArrayOutputStream();
    try (batch;
        var writer = new ArrowStreamWriter(batch, null, bytes)) {
      writer.writeBatch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static List<String> lines(VectorSchemaRoot batch) {
    return batch.contentToTSVString().lines().skip(1).toList();
  }
}
