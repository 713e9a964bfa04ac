package dev.furrow.scorers.onnx;

import static java.lang.foreign.ValueLayout.JAVA_FLOAT;

import dev.furrow.core.FurrowException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A graph that is only a tree ensemble, for one target or two classes, scored in Java. Every score
 * has the bits that ONNX Runtime 1.28 gives it, since decisions made there must replay. Whatever
 * that runtime treats in a way of its own is left to it. See journal/tree-models.md.
 */
record TreeModel(FlatTrees trees, float base, Link link) {
  private static final Set<String> WRAPPERS = Set.of("Identity", "Cast", "ZipMap", "Mul");

  /** The runtime calls the C library's, whose last bit is not always that of Java's. */
  @SuppressWarnings("restricted")
  private static final MethodHandle EXP =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("expf"),
              FunctionDescriptor.of(JAVA_FLOAT, JAVA_FLOAT),
              Linker.Option.critical(false));

  /** What turns the sum into the score. */
  enum Link {
    SAME,
    COMPLEMENT,
    LOGISTIC,
    LOGISTIC_OF_OPPOSITE
  }

  /** Null for any other graph. It must be plain, and the runtime must have accepted it. */
  static @Nullable TreeModel of(Graph graph, OnnxSession.Signature signature) {
    List<Graph.Node> working =
        graph.nodes().filter(node -> !WRAPPERS.contains(node.operator())).toList();
    if (working.size() != 1 || !PlainTrees.isEnsemble(working.getFirst())) {
      return null;
    }
    Graph.Node ensemble = working.getFirst();
    float[] bases = ensemble.attribute("base_values").floats();
    Link link = linkOf(ensemble, Objects.requireNonNullElse(signature.index(), 0));
    long type = graph.typeOfRow();
    if (link == null
        || bases.length > 1
        || (type != Graph.FLOATS && type != Graph.DOUBLES)
        || !graph.inputs().toList().equals(ensemble.inputs())
        || !sourceOf(signature.output(), graph).equals(ensemble.outputs().getLast())) {
      return null;
    }
    FlatTrees trees = TreeTable.flatten(ensemble, signature.width(), type == Graph.FLOATS);
    return trees == null ? null : new TreeModel(trees, bases.length == 0 ? 0 : bases[0], link);
  }

  double score(double[] row) {
    double sum = trees.sum(row, base);
    return switch (link) {
      case SAME -> (float) sum;
      case COMPLEMENT -> (float) (1 - sum);
      case LOGISTIC -> logistic((float) sum);
      case LOGISTIC_OF_OPPOSITE -> logistic((float) -sum);
    };
  }

  private static float logistic(float sum) {
    try {
      float greater = 1 / (1 + (float) EXP.invokeExact(-Math.abs(sum)));
      return sum < 0 ? 1 - greater : greater;
    } catch (Throwable e) {
      throw FurrowException.of(e);
    }
  }

  /** The runtime takes a classifier's weights for log-odds if one is negative, else for shares. */
  private static @Nullable Link linkOf(Graph.Node ensemble, int index) {
    String transform = ensemble.attribute("post_transform").text("NONE");
    if (!PlainTrees.isClassifier(ensemble)) {
      boolean isSum =
          ensemble.attribute("n_targets").integer() == 1
              && ensemble.attribute("aggregate_function").text("SUM").equals("SUM");
      return isSum && transform.equals("NONE") && index == 0 ? Link.SAME : null;
    }
    if (!hasTwoOrderedClasses(ensemble) || index > 1) {
      return null;
    }
    float[] weights = ensemble.attribute("class_weights").floats();
    if (IntStream.range(0, weights.length).anyMatch(weight -> weights[weight] < 0)) {
      Link link = index == 1 ? Link.LOGISTIC : Link.LOGISTIC_OF_OPPOSITE;
      return transform.equals("LOGISTIC") ? link : null;
    }
    Link link = index == 1 ? Link.SAME : Link.COMPLEMENT;
    return transform.equals("NONE") ? link : null;
  }

  private static boolean hasTwoOrderedClasses(Graph.Node node) {
    long[] labels = node.attribute("classlabels_int64s").integers().limit(3).toArray();
    return labels.length == 2 && labels[0] < labels[1];
  }

  /** Follows an output back through the nodes that pass numbers on as they are. */
  private static String sourceOf(@Nullable String output, Graph graph) {
    String name = output != null ? output : graph.outputs().findFirst().orElse("");
    for (Graph.Node node : graph.nodes().toList().reversed()) {
      boolean passes =
          node.operator().equals("Identity")
              || (node.operator().equals("ZipMap") && hasTwoOrderedClasses(node))
              || (node.operator().equals("Mul") && graph.isOne(node.inputs().getLast()));
      if (passes && node.outputs().contains(name)) {
        name = node.inputs().getFirst();
      }
    }
    return name;
  }
}
