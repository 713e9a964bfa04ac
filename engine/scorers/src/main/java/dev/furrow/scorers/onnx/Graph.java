package dev.furrow.scorers.onnx;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The parts of an ONNX graph that Furrow looks at. The numbers are fields of onnx.proto. */
record Graph(Proto message) {
  static final long FLOATS = 1;
  static final long DOUBLES = 11;

  /** One use of an operator. */
  static final class Node {
    private static final int MAX_ARGUMENTS = 10_000;
    private static final int MAX_REMEMBERED = 64;

    private final Proto message;

    /** Those of its first attributes. Finding one means reading the whole attribute. */
    private final List<String> names = new ArrayList<>();

    Node(Proto message) {
      this.message = message;
    }

    Proto message() {
      return message;
    }

    String operator() {
      return message.text(4);
    }

    String domain() {
      return message.text(7);
    }

    List<String> inputs() {
      return message.texts(1).limit(MAX_ARGUMENTS).toList();
    }

    List<String> outputs() {
      return message.texts(2).limit(MAX_ARGUMENTS).toList();
    }

    Stream<Attribute> attributes() {
      return message.all(5).map(Attribute::new);
    }

    /** An attribute that is absent holds nothing. */
    Attribute attribute(String name) {
      Attribute last = new Attribute(new Proto(ByteString.EMPTY));
      Iterator<Attribute> all = attributes().iterator();
      for (int i = 0; all.hasNext(); i++) {
        Attribute next = all.next();
        if (i == names.size() && i < MAX_REMEMBERED) {
          names.add(next.name());
        }
        last = (i < names.size() ? names.get(i) : next.name()).equals(name) ? next : last;
      }
      return last;
    }
  }

  record Attribute(Proto message) {

    String name() {
      return message.text(1);
    }

    String text(String absent) {
      return message.texts(4).reduce(absent, (_, last) -> last);
    }

    LongStream integers() {
      return message.numbers(8);
    }

    float[] floats() {
      return message.floats(7);
    }

    /** Those of a tensor that is kept as raw bytes. */
    double[] doubles() {
      Proto tensor = message.all(5).findFirst().orElse(new Proto(ByteString.EMPTY));
      DoubleBuffer raw = new Tensor(tensor).raw().asDoubleBuffer();
      double[] doubles = new double[new Tensor(tensor).type() == DOUBLES ? raw.remaining() : 0];
      raw.get(doubles);
      return doubles;
    }

    long integer() {
      return message.number(3);
    }

    Stream<String> texts() {
      return message.texts(9);
    }
  }

  record Tensor(Proto message) {
    long type() {
      return message.number(2);
    }

    ByteBuffer raw() {
      ByteString bytes = message.all(9).map(Proto::bytes).findFirst().orElse(ByteString.EMPTY);
      return bytes.asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Of a tensor of booleans. */
    boolean isAllFalse() {
      return message.numbers(5).allMatch(value -> value == 0)
          && message.texts(9).flatMapToInt(String::chars).allMatch(value -> value == 0);
    }
  }

  Stream<Node> nodes() {
    return message.all(1).map(Node::new);
  }

  Stream<String> inputs() {
    return message.all(11).map(input -> input.text(1));
  }

  Stream<String> outputs() {
    return message.all(12).map(output -> output.text(1));
  }

  /** Of its only input, if that is a matrix which may have one row; else 0. */
  long typeOfRow() {
    List<Proto> tensors =
        message
            .all(11)
            .flatMap(input -> input.all(2))
            .flatMap(type -> type.all(1))
            .limit(2)
            .toList();
    if (tensors.size() != 1 || !tensors.getFirst().hasSingleNumbers(1)) {
      return 0;
    }
    List<Proto> sizes = tensors.getFirst().all(2).flatMap(shape -> shape.all(1)).limit(3).toList();
    return sizes.size() == 2 && sizes.getFirst().number(1) <= 1 ? tensors.getFirst().number(1) : 0;
  }

  /** Whether the value is a constant that lists the one float 1. */
  boolean isOne(String name) {
    return constants()
        .filter(constant -> constant.getKey().equals(name))
        .map(Map.Entry::getValue)
        .anyMatch(
            tensor ->
                !tensor.raw().hasRemaining()
                    && Arrays.equals(tensor.message().floats(4), new float[] {1}));
  }

  Stream<String> weights() {
    return message.all(5).map(tensor -> tensor.text(8));
  }

  /** The weights and the values of Constant nodes, by name. */
  Stream<Map.Entry<String, Tensor>> constants() {
    return Stream.concat(
        message.all(5).map(tensor -> Map.entry(tensor.text(8), new Tensor(tensor))),
        nodes()
            .filter(node -> node.operator().equals("Constant"))
            .flatMap(
                node ->
                    node.attribute("value")
                        .message()
                        .all(5)
                        .map(tensor -> Map.entry(node.message().text(2), new Tensor(tensor)))));
  }

  boolean hasSparseWeights() {
    return message.all(15).findAny().isPresent();
  }
}
