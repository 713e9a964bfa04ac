package dev.furrow.scorers.onnx;

import com.google.protobuf.UnsafeByteOperations;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.core.Numbers;
import dev.furrow.scorers.OwnProcess;
import dev.furrow.scorers.Scorer;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * An ONNX model. Each is first tried in a {@link ModelProcess}. One that is {@linkplain PlainGraphs
 * plain} and proved cheap there then runs in this process, and any other stays in its own. A {@link
 * TreeModel} needs the runtime only to accept its file.
 */
public final class OnnxScorer implements Scorer {

  /** This also bounds the memory of a run, which takes time to fill. */
  private static final Duration CHEAP_RUN = Duration.ofMillis(1);

  /** The native memory, in KiB, for the models that run in this process: as much as its heap. */
  private static final Semaphore ROOM =
      new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() >> 10, 0, Integer.MAX_VALUE));

  /** The heap, in KiB, for trees. Those that find no room are left to the runtime. */
  private static final Semaphore TREE_ROOM = new Semaphore(ROOM.availablePermits() / 16);

  private final int width;
  private final ToDoubleFunction<double[]> run;
  private final Runnable unload;
  private final @Nullable OwnProcess ownProcess;
  private final boolean guessesAtNulls;
  private final String failureOnZeros;
  private final AtomicBoolean closed = new AtomicBoolean();

  private OnnxScorer(int width, Proto model, TreeModel inJava) {
    this.width = width;
    run = inJava::score;
    unload = () -> TREE_ROOM.release(inJava.trees().kib());
    ownProcess = null;
    guessesAtNulls = OnnxScreen.guessesAtNulls(model);
    failureOnZeros = "";
  }

  private OnnxScorer(OnnxSession.Signature signature, Proto model, byte[] file) {
    width = signature.width();
    guessesAtNulls = OnnxScreen.guessesAtNulls(model);
    ModelProcess trial = ModelProcess.start(file.length);
    boolean adopted = false;
    try {
      ModelProcess.Cost cost = trial.load(signature, new ByteArrayInputStream(file), file.length);
      failureOnZeros = cost.failure();
      int kib = (int) (cost.bytes() >> 10);
      boolean isolated =
          cost.nanosPerRow() > CHEAP_RUN.toNanos()
              || !PlainGraphs.isPlain(model)
              || !ROOM.tryAcquire(kib);
      if (isolated) {
        IsolatedModel apart = new IsolatedModel(signature, file, IsolatedModel.SLOW_ROW);
        adopted = apart.adopt(trial);
        ownProcess = apart;
        run = apart::score;
        unload = apart::close;
      } else {
        trial.close();
        OnnxSession session = openHere(signature, file, kib);
        ownProcess = null;
        run = session::score;
        unload =
            () -> {
              session.close();
              ROOM.release(kib);
            };
      }
    } finally {
      if (!adopted) {
        trial.close();
      }
    }
  }

  /** Waits for a process to start. Refuses, as bad input, a graph that fails its trial. */
  public static Scorer load(Predictor.Onnx model, int width, byte[] file, Trials trials) {
    var signature = new OnnxSession.Signature(width, model.output(), model.index());
    return trials.inTurn(
        file.length, () -> load(signature, file, trials.equals(Trials.OF_HOLDERS)));
  }

  private static Scorer load(OnnxSession.Signature signature, byte[] file, boolean wasAccepted) {
    Proto model = new Proto(UnsafeByteOperations.unsafeWrap(file));
    OnnxScreen.check(model);
    if (wasAccepted) {
      Scorer trees = asTrees(signature, model);
      return trees != null ? trees : new OnnxScorer(signature, model, file);
    }
    Scorer tried = new OnnxScorer(signature, model, file);
    if (tried.failureOnZeros().isEmpty() && asTrees(signature, model) instanceof Scorer trees) {
      tried.close();
      return trees;
    }
    return tried;
  }

  private static @Nullable Scorer asTrees(OnnxSession.Signature signature, Proto model) {
    // Reading them takes about as much heap as their file.
    if (model.bytes().size() >> 10 > TREE_ROOM.availablePermits() || !PlainGraphs.isPlain(model)) {
      return null;
    }
    Graph graph = new Graph(model.all(OnnxScreen.GRAPH).findFirst().orElseThrow());
    TreeModel inJava = TreeModel.of(graph, signature);
    return inJava != null && TREE_ROOM.tryAcquire(inJava.trees().kib())
        ? new OnnxScorer(signature.width(), model, inJava)
        : null;
  }

  private static OnnxSession openHere(OnnxSession.Signature signature, byte[] file, int kib) {
    try {
      return OnnxSession.open(signature, file);
    } catch (RuntimeException e) {
      ROOM.release(kib);
      throw e;
    }
  }

  @Override
  public double score(Numbers values) {
    return score(values.numbers());
  }

  @Override
  public double score(double[] numbers) {
    return run.applyAsDouble(numbers.length == width ? numbers : Arrays.copyOf(numbers, width));
  }

  @Override
  public @Nullable OwnProcess ownProcess() {
    return ownProcess;
  }

  @Override
  public boolean guessesAtNulls() {
    return guessesAtNulls;
  }

  @Override
  public String failureOnZeros() {
    return failureOnZeros;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      unload.run();
    }
  }
}
