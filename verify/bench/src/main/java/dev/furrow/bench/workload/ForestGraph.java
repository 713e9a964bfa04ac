package dev.furrow.bench.workload;

import static dev.furrow.bench.workload.Forest.NODES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a forest as an ONNX model. The numbers are those of the fields in onnx.proto. */
final class ForestGraph {
  private static final String DOMAIN = "ai.onnx.ml";
  private static final int IR_VERSION = 8;
  private static final int FLOAT = 1;

  private ForestGraph() {}

  static byte[] of(Forest forest) {
    Message graph =
        new Message()
            .add(1, ensemble(forest))
            .add(2, "forest")
            .add(11, tensor("row", forest.width))
            .add(12, tensor("score", 1));
    return new Message()
        .add(1, IR_VERSION)
        .add(7, graph)
        .add(8, new Message().add(1, "").add(2, 17))
        .add(8, new Message().add(1, DOMAIN).add(2, 1))
        .bytes()
        .toByteArray();
  }

  private static Message ensemble(Forest forest) {
    Message node =
        new Message().add(1, "row").add(2, "score").add(4, "TreeEnsembleRegressor").add(7, DOMAIN);
    Message modes = attribute("nodes_modes", 8);
    nodes(forest).forEach(at -> modes.add(9, Forest.isLeaf(at) ? "LEAF" : "BRANCH_LEQ"));
    Stream.of(
            modes,
            attribute("n_targets", 2).add(3, 1),
            integers("nodes_treeids", nodes(forest).map(at -> at / NODES)),
            integers("nodes_nodeids", nodes(forest).map(at -> at % NODES)),
            integers("nodes_featureids", nodes(forest).map(at -> forest.features[at])),
            integers("nodes_truenodeids", nodes(forest).map(at -> child(at, 1))),
            integers("nodes_falsenodeids", nodes(forest).map(at -> child(at, 2))),
            integers(
                "nodes_missing_value_tracks_true",
                nodes(forest).map(at -> Forest.takesNullFirst(at) ? 1 : 0)),
            floats("nodes_values", nodes(forest), forest),
            integers("target_treeids", leaves(forest).map(at -> at / NODES)),
            integers("target_nodeids", leaves(forest).map(at -> at % NODES)),
            integers("target_ids", leaves(forest).map(_ -> 0)),
            floats("target_weights", leaves(forest), forest))
        .forEach(attribute -> node.add(5, attribute));
    return node;
  }

  private static IntStream nodes(Forest forest) {
    return IntStream.range(0, forest.values.length);
  }

  private static IntStream leaves(Forest forest) {
    return nodes(forest).filter(Forest::isLeaf);
  }

  private static int child(int node, int which) {
    return Forest.isLeaf(node) ? 0 : 2 * (node % NODES) + which;
  }

  private static Message attribute(String name, int type) {
    return new Message().add(1, name).add(20, type);
  }

  private static Message integers(String name, IntStream values) {
    Field.Builder field = Field.newBuilder();
    values.forEach(field::addVarint);
    return attribute(name, 7).add(8, field);
  }

  private static Message floats(String name, IntStream nodes, Forest forest) {
    Field.Builder field = Field.newBuilder();
    nodes.forEach(at -> field.addFixed32(Float.floatToIntBits(forest.values[at])));
    return attribute(name, 6).add(7, field);
  }

  private static Message tensor(String name, int width) {
    Message shape =
        new Message().add(1, new Message().add(1, 1)).add(1, new Message().add(1, width));
    Message type = new Message().add(1, new Message().add(1, FLOAT).add(2, shape));
    return new Message().add(1, name).add(2, type);
  }

  private static final class Message {
    private final UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();

    Message add(int number, Field.Builder values) {
      fields.mergeField(number, values.build());
      return this;
    }

    Message add(int number, int value) {
      return add(number, Field.newBuilder().addVarint(value));
    }

    Message add(int number, String text) {
      return add(number, Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8(text)));
    }

    Message add(int number, Message inner) {
      return add(number, Field.newBuilder().addLengthDelimited(inner.bytes()));
    }

    ByteString bytes() {
      return fields.build().toByteString();
    }
  }
}
