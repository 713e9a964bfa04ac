package dev.furrow.scorers.onnx;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** An ONNX file of random trees, of the kinds that exporters write and of some that none does. */
final class RandomEnsemble {
  static final int WIDTH = 7;
  private static final List<String> ORDERS =
      List.of("BRANCH_LEQ", "BRANCH_LT", "BRANCH_GT", "BRANCH_GTE");
  private static final List<Float> EDGES =
      List.of(0f, 1f, 2f, 0.1f, Float.MIN_VALUE, Float.MAX_VALUE, Float.POSITIVE_INFINITY);

  private final Random random;
  private final Map<String, List<Object>> lists = new TreeMap<>();
  private final boolean classifies;
  private final boolean hasNegativeWeights;
  private final boolean routesNulls;
  private final boolean isOdd;
  private final boolean inDoubles;
  private final double scale;
  private final List<String> modes;

  RandomEnsemble(Random random) {
    this.random = random;
    classifies = random.nextInt(3) > 0;
    hasNegativeWeights = random.nextInt(3) > 0;
    routesNulls = random.nextInt(4) > 0;
    isOdd = random.nextInt(4) == 0;
    inDoubles = random.nextBoolean();
    scale = pick(List.of(1e-40, 1e-3, 0.1, 0.1, 1.0, 1.0, 30.0, 1e38));
    modes = random.nextBoolean() ? ORDERS : List.of(pick(ORDERS));
    int trees = 1 + random.nextInt(isOdd ? 3 : 120);
    for (int tree = 0; tree < trees; tree++) {
      int size = 1 + 2 * random.nextInt(isOdd ? 4 : 20);
      List<Integer> ids = new ArrayList<>(IntStream.range(0, size).boxed().toList());
      Collections.shuffle(ids.subList(1, size), random);
      grow(tree, ids);
    }
    for (int bases = random.nextInt(classifies && oddly() ? 3 : 2); bases > 0; bases--) {
      add("base_values", (float) random.nextGaussian());
    }
  }

  OnnxSession.Signature signature() {
    return new OnnxSession.Signature(WIDTH, "y", classifies ? random.nextInt(2) : 0);
  }

  double[] row() {
    return IntStream.range(0, WIDTH)
        .mapToDouble(
            _ ->
                switch (random.nextInt(8)) {
                  case 0 -> Double.NaN;
                  case 1 -> Math.nextUp(value());
                  case 2 -> Math.nextDown(value());
                  case 3 -> Math.nextUp((double) value());
                  case 4 -> Math.nextDown((double) value());
                  default -> value();
                })
        .toArray();
  }

  ByteString file() {
    String usual = classifies && hasNegativeWeights ? "LOGISTIC" : "NONE";
    String transform = oddly() ? pick(List.of("NONE", "LOGISTIC", "SOFTMAX", "PROBIT")) : usual;
    ByteString node =
        classifies
            ? message(2, "label", 4, "TreeEnsembleClassifier")
                .concat(attribute("classlabels_int64s", oddly() ? List.of(0, 1, 2) : List.of(0, 1)))
            : message(4, "TreeEnsembleRegressor", 5, message(1, "n_targets", 20, 2, 3, 1))
                .concat(text("aggregate_function", oddly() ? "AVERAGE" : "SUM"));
    node = node.concat(message(1, "x", 2, "sum", 7, "ai.onnx.ml"));
    node = node.concat(text("post_transform", transform));
    for (var list : lists.entrySet()) {
      boolean isExact = inDoubles && list.getKey().equals("nodes_values") && random.nextBoolean();
      node =
          node.concat(
              isExact ? exactValues(list.getValue()) : attribute(list.getKey(), list.getValue()));
    }
    ByteString shape = message(1, message(1, 1), 1, message(1, WIDTH));
    ByteString input = message(1, "x", 2, message(1, message(1, inDoubles ? 11 : 1, 2, shape)));
    ByteString output = message(1, "y", 2, message(1, message(1, 1)));
    ByteString product = message(1, "sum", 1, "factor", 2, "y", 4, "Mul");
    ByteString factor = message(2, 1, 8, "factor", 4, oddly() ? 2f : 1f);
    ByteString graph = message(1, node, 1, product, 2, "trees", 5, factor, 11, input, 12, output);
    return message(1, 8, 7, graph, 8, message(1, "", 2, 13), 8, message(1, "ai.onnx.ml", 2, 3));
  }

  /** Thresholds that no float is equal to. */
  private static ByteString exactValues(List<Object> values) {
    ByteBuffer raw =
        ByteBuffer.allocate(Double.BYTES * values.size()).order(ByteOrder.LITTLE_ENDIAN);
    values.forEach(value -> raw.putDouble(Math.nextUp(((Float) value).doubleValue())));
    ByteString tensor = message(1, values.size(), 2, 11, 9, ByteString.copyFrom(raw.array()));
    return message(5, message(1, "nodes_values_as_tensor", 20, 4, 5, tensor));
  }

  private void grow(int tree, List<Integer> ids) {
    boolean isLeaf = ids.size() == 1;
    int split = isLeaf ? 0 : 2 + 2 * random.nextInt(ids.size() / 2);
    add("nodes_treeids", tree);
    add("nodes_nodeids", ids.getFirst());
    add("nodes_modes", isLeaf ? "LEAF" : oddly() ? "BRANCH_EQ" : pick(modes));
    add("nodes_featureids", random.nextInt(WIDTH));
    add(
        "nodes_values",
        !isLeaf && oddly()
            ? pick(List.of(Float.NaN, Float.NEGATIVE_INFINITY))
            : Math.max(value(), -Float.MAX_VALUE));
    add("nodes_truenodeids", isLeaf ? 0 : ids.get(1));
    add("nodes_falsenodeids", isLeaf ? 0 : ids.get(split));
    if (routesNulls) {
      add("nodes_missing_value_tracks_true", oddly() ? 2 : random.nextInt(2));
    }
    if (isLeaf) {
      do {
        weigh(tree, ids.getFirst());
      } while (oddly());
    } else {
      grow(tree, ids.subList(1, split));
      grow(tree, ids.subList(split, ids.size()));
    }
  }

  private void weigh(int tree, int leaf) {
    String prefix = classifies ? "class_" : "target_";
    float weight = (float) (scale * random.nextGaussian());
    add(prefix + "treeids", tree);
    add(prefix + "nodeids", leaf);
    add(prefix + "ids", classifies && oddly() ? 1 : 0);
    add(prefix + "weights", hasNegativeWeights ? weight : Math.abs(weight));
  }

  private boolean oddly() {
    return isOdd && random.nextInt(12) == 0;
  }

  private float value() {
    float size = random.nextInt(3) == 0 ? random.nextFloat() : pick(EDGES);
    return random.nextBoolean() ? size : -size;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void add(String attribute, Object value) {
    lists.computeIfAbsent(attribute, _ -> new ArrayList<>()).add(value);
  }

  private static ByteString text(String name, String value) {
    return message(5, message(1, name, 20, 3, 4, value));
  }

  private static ByteString attribute(String name, List<?> values) {
    int type = values.getFirst() instanceof Float ? 6 : values.getFirst() instanceof String ? 8 : 7;
    List<Object> fields = new ArrayList<>(List.of(1, name, 20, type));
    values.forEach(value -> fields.addAll(List.of(type + 1, value)));
    return message(5, message(fields.toArray()));
  }

  /** Takes the numbers of onnx.proto's fields, each followed by its value. */
  private static ByteString message(Object... fields) {
    try {
      ByteString.Output bytes = ByteString.newOutput();
      CodedOutputStream out = CodedOutputStream.newInstance(bytes);
      for (int at = 0; at < fields.length; at += 2) {
        int number = (Integer) fields[at];
        switch (fields[at + 1]) {
          case Integer whole -> out.writeInt64(number, whole);
          case Float real -> out.writeFloat(number, real);
          case String text -> out.writeString(number, text);
          case Object inner -> out.writeBytes(number, (ByteString) inner);
        }
      }
      out.flush();
      return bytes.toByteString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
