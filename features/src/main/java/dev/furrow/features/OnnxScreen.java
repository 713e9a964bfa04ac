package dev.furrow.features;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Refuses graphs that ONNX Runtime would run, but a node must not. The numbers are the fields of
 * {@code onnx.proto}.
 */
final class OnnxScreen {
  private static final int MAX_DEPTH = 32;
  private static final int NODE_OPERATOR = 4;
  private static final int TENSOR_EXTERNAL_DATA = 13;

  private static final Pattern RANDOM =
      Pattern.compile("Random(Normal|Uniform)(Like)?|Bernoulli|Multinomial");

  /** Marks the runtime's own format, which it would detect and load unchecked. */
  private static final ByteString RUNTIME_FORMAT = ByteString.copyFromUtf8("ORTM");

  private enum Message {
    MODEL,
    FUNCTION,
    GRAPH,
    NODE,
    ATTRIBUTE,
    SPARSE_TENSOR,
    TENSOR;

    /** The fields that lead to operators and tensors. */
    Map<Integer, Message> parts() {
      return switch (this) {
        case MODEL -> Map.of(7, GRAPH, 25, FUNCTION);
        case FUNCTION -> Map.of(7, NODE, 11, ATTRIBUTE);
        case GRAPH -> Map.of(1, NODE, 5, TENSOR, 15, SPARSE_TENSOR);
        case NODE -> Map.of(5, ATTRIBUTE);
        case ATTRIBUTE ->
            Map.of(
                5, TENSOR, 6, GRAPH, 10, TENSOR, 11, GRAPH, 22, SPARSE_TENSOR, 23, SPARSE_TENSOR);
        case SPARSE_TENSOR -> Map.of(1, TENSOR, 2, TENSOR);
        case TENSOR -> Map.of();
      };
    }
  }

  private OnnxScreen() {}

  static void check(byte[] file) {
    ByteString model = UnsafeByteOperations.unsafeWrap(file);
    if (file.length > 8 && model.substring(4).startsWith(RUNTIME_FORMAT)) {
      throw refusal("it is an .ort file; register the .onnx file that it was made from");
    }
    try {
      check(Message.MODEL, model, 0);
    } catch (IOException e) {
      throw refusal("it is not an ONNX file");
    }
  }

  private static void check(Message kind, ByteString message, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw refusal("its graphs nest too deeply");
    }
    Map<Integer, Message> parts = kind.parts();
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        in.skipField(tag);
        continue;
      }
      int field = WireFormat.getTagFieldNumber(tag);
      ByteString value = in.readBytes();
      if (kind == Message.TENSOR && field == TENSOR_EXTERNAL_DATA) {
        // They would be files on the node, which the version's digest does not cover.
        throw refusal("it keeps weights in other files; export it as one file");
      }
      if (kind == Message.NODE && field == NODE_OPERATOR) {
        checkOperator(value.toStringUtf8());
      }
      if (parts.get(field) instanceof Message part) {
        check(part, value, depth + 1);
      }
    }
  }

  private static void checkOperator(String name) {
    if (name.equals("Loop")) {
      throw refusal("it has a Loop, which could hold a scoring thread forever");
    }
    if (RANDOM.matcher(name).matches()) {
      throw refusal("it has a " + name + ", whose random numbers no replay could repeat");
    }
  }

  private static FurrowException refusal(String why) {
    return FurrowException.badInput("Furrow can't run the model: " + why);
  }
}
