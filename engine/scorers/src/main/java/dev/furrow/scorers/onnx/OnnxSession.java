package dev.furrow.scorers.onnx;

import ai.onnxruntime.NodeInfo;
import ai.onnxruntime.OnnxJavaType;
import ai.onnxruntime.OnnxMap;
import ai.onnxruntime.OnnxSequence;
import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OnnxValue;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import ai.onnxruntime.TensorInfo;
import dev.furrow.core.FurrowException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An ONNX graph with one input, a row of floats or doubles, in this process. Each run stays on its
 * caller's thread. The native runtime is loaded with the first such model.
 */
final class OnnxSession implements AutoCloseable {
  /** How many values a model takes, and which of its outputs is the score. */
  record Signature(int width, @Nullable String output, @Nullable Integer index) {
    void write(DataOutput out) throws IOException {
      out.writeInt(width);
      out.writeUTF(output == null ? "" : output);
      out.writeInt(index == null ? -1 : index);
    }

    static Signature read(DataInput in) throws IOException {
      int width = in.readInt();
      String output = in.readUTF();
      int index = in.readInt();
      return new Signature(width, output.isEmpty() ? null : output, index < 0 ? null : index);
    }
  }

  /** A reusable input tensor over its own native buffer. */
  private record Row(ByteBuffer buffer, OnnxTensor tensor) {}

  private final OrtSession session;
  private final int width;
  private final String input;
  private final OnnxJavaType inputType;
  private final long[] shape;
  private final Set<String> output;
  private final int index;
  private final Queue<Row> idleRows = new ConcurrentLinkedQueue<>();

  /** Closing a session during a run would crash the process. */
  private final StampedLock lock = new StampedLock();

  private boolean closed;
  private String failureOnZeros = "";

  private OnnxSession(OrtSession session, Signature signature) throws OrtException {
    this.session = session;
    width = signature.width();
    TensorInfo info = checkInput(session.getInputInfo(), width);
    input = session.getInputNames().iterator().next();
    inputType = info.type;
    shape = info.getShape().length == 1 ? new long[] {width} : new long[] {1, width};
    output = Set.of(chooseOutput(session.getOutputNames(), signature.output()));
    index = signature.index() == null ? 0 : signature.index();
  }

  static OnnxSession open(Signature signature, byte[] graph) {
    OrtEnvironment runtime = OnnxRuntime.start();
    try (OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
      runtime.setTelemetry(false);
      options.setIntraOpNumThreads(1);
      options.setInterOpNumThreads(1);
      OrtSession session = runtime.createSession(graph, options);
      try {
        OnnxSession opened = new OnnxSession(session, signature);
        opened.tryZeros(signature.index());
        return opened;
      } catch (OrtException | FurrowException e) {
        session.close();
        throw e;
      }
    } catch (OrtException e) {
      throw FurrowException.badInput("ONNX Runtime can't run the model: " + e.getMessage());
    }
  }

  /** An encoder may know no 0, and still score every row that it will meet. */
  private void tryZeros(@Nullable Integer chosen) {
    try {
      checkIndex(chosen, run(new double[width]).length);
    } catch (OrtException e) {
      failureOnZeros = String.valueOf(e.getMessage());
    }
  }

  /** Empty if it scores a row of zeros. */
  String failureOnZeros() {
    return failureOnZeros;
  }

  double score(double[] numbers) {
    long stamp = lock.readLock();
    try {
      if (closed) {
        throw FurrowException.unavailable("the model was unloaded; try again");
      }
      double[] scores = run(numbers);
      return index < scores.length ? scores[index] : Double.NaN;
    } catch (OrtException e) {
      throw FurrowException.refused("the model failed on these values; " + causeOf(e));
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** The runtime's own words may quote a value, which neither the caller nor the logs may have. */
  private static String causeOf(OrtException failure) {
    String words = String.valueOf(failure.getMessage());
    if (words.contains("Unknown Category")) {
      return "one is new to its encoder (Unknown Category)";
    }
    return words.contains("alloc")
        ? "it could not allocate the memory for them"
        : "to see why, run it on this entity's training row";
  }

  @Override
  public void close() {
    long stamp = lock.writeLock();
    try {
      if (!closed) {
        closed = true;
        idleRows.forEach(row -> row.tensor().close());
        session.close();
      }
    } catch (OrtException e) {
      throw FurrowException.of(e);
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private double[] run(double[] numbers) throws OrtException {
    Row idle = idleRows.poll();
    Row row = idle != null ? idle : newRow();
    for (int i = 0; i < width; i++) {
      if (inputType == OnnxJavaType.FLOAT) {
        row.buffer().putFloat(i * Float.BYTES, (float) numbers[i]);
      } else {
        row.buffer().putDouble(i * Double.BYTES, numbers[i]);
      }
    }
    try (OrtSession.Result result = session.run(Map.of(input, row.tensor()), output)) {
      return numbersOf(result.get(0));
    } finally {
      idleRows.add(row);
    }
  }

  private Row newRow() throws OrtException {
    ByteBuffer buffer =
        ByteBuffer.allocateDirect(width * inputType.size).order(ByteOrder.nativeOrder());
    return new Row(
        buffer, OnnxTensor.createTensor(OrtEnvironment.getEnvironment(), buffer, shape, inputType));
  }

  private static double[] numbersOf(OnnxValue value) throws OrtException {
    if (value instanceof OnnxSequence sequence) {
      return probabilitiesOf(sequence);
    }
    if (value instanceof OnnxTensor tensor) {
      switch (tensor.getInfo().type) {
        case FLOAT -> {
          float[] floats = tensor.getFloatBuffer().array();
          return IntStream.range(0, floats.length).mapToDouble(i -> floats[i]).toArray();
        }
        case DOUBLE -> {
          return tensor.getDoubleBuffer().array();
        }
        case INT64 -> {
          return Arrays.stream(tensor.getLongBuffer().array()).asDoubleStream().toArray();
        }
        default -> {}
      }
    }
    throw notNumbers();
  }

  /** Classifiers are exported by default with a map from class to probability for each row. */
  private static double[] probabilitiesOf(OnnxSequence sequence) throws OrtException {
    List<? extends OnnxValue> rows = sequence.getValue();
    try {
      if (rows.size() != 1 || !(rows.getFirst() instanceof OnnxMap byClass)) {
        throw notNumbers();
      }
      return new TreeMap<Object, Object>(byClass.getValue())
          .values().stream().mapToDouble(value -> ((Number) value).doubleValue()).toArray();
    } finally {
      OnnxValue.close(rows.stream().map(OnnxValue.class::cast).toList());
    }
  }

  private static FurrowException notNumbers() {
    return FurrowException.badInput("the model's output is not numbers; name another in 'output'");
  }

  private static TensorInfo checkInput(Map<String, NodeInfo> inputs, int width) {
    if (inputs.size() != 1
        || !(inputs.values().iterator().next().getInfo() instanceof TensorInfo info)
        || (info.type != OnnxJavaType.FLOAT && info.type != OnnxJavaType.DOUBLE)) {
      throw FurrowException.badInput(
          "the model must take one tensor of floats or doubles, but takes " + inputs.values());
    }
    long[] shape = info.getShape();
    long columns = shape.length == 0 ? -1 : shape[shape.length - 1];
    if (columns >= 0 && columns != width) {
      throw FurrowException.badInput(
          "the model takes " + columns + " values, but its manifest has " + width + " features");
    }
    return info;
  }

  private static String chooseOutput(Set<String> outputs, @Nullable String named) {
    if (named == null ? outputs.size() != 1 : !outputs.contains(named)) {
      throw FurrowException.badInput("'output' must name one of the model's outputs: " + outputs);
    }
    return named == null ? outputs.iterator().next() : named;
  }

  private static void checkIndex(@Nullable Integer index, int size) {
    if (index == null ? size != 1 : index < 0 || index >= size) {
      throw FurrowException.badInput(
          "the model's output holds " + size + " numbers; 'index' must pick one, counting from 0");
    }
  }
}
