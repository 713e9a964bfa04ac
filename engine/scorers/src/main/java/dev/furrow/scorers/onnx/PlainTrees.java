package dev.furrow.scorers.onnx;

import java.util.Iterator;
import java.util.PrimitiveIterator;

/**
 * Checks of a tree ensemble what ONNX Runtime does not. It accepts a branch that leads back up its
 * tree, on which some rows would circle forever, and reads past its arrays for a classifier of one
 * class, or for a last leaf without a weight.
 */
final class PlainTrees {
  private PlainTrees() {}

  static boolean isEnsemble(Graph.Node node) {
    return isClassifier(node) || node.operator().equals("TreeEnsembleRegressor");
  }

  static boolean isPlain(Graph.Node node) {
    return isEnsemble(node) && (!isClassifier(node) || classes(node) >= 2) && leadsToLeaves(node);
  }

  /** Whether any branch says where a null goes. Otherwise each compares it, and finds it false. */
  static boolean routesNulls(Graph.Node node) {
    return node.attribute("nodes_missing_value_tracks_true")
        .integers()
        .anyMatch(tracks -> tracks != 0);
  }

  static String prefixOfWeights(Graph.Node node) {
    return isClassifier(node) ? "class_" : "target_";
  }

  static boolean isClassifier(Graph.Node node) {
    return node.operator().equals("TreeEnsembleClassifier");
  }

  private static long classes(Graph.Node node) {
    long texts = node.attribute("classlabels_strings").texts().count();
    long numbers = node.attribute("classlabels_int64s").integers().count();
    return texts > 0 && numbers > 0 ? 0 : texts + numbers;
  }

  /** Trees come in order, each from its node 0, and no branch leads back to itself. */
  private static boolean leadsToLeaves(Graph.Node node) {
    Iterator<String> modes = node.attribute("nodes_modes").texts().iterator();
    PrimitiveIterator.OfLong trees = integers(node, "nodes_treeids");
    PrimitiveIterator.OfLong ids = integers(node, "nodes_nodeids");
    PrimitiveIterator.OfLong ifTrue = integers(node, "nodes_truenodeids");
    PrimitiveIterator.OfLong ifFalse = integers(node, "nodes_falsenodeids");
    long lastTree = -1;
    long lastLeaf = -1;
    Branches branches = new Branches();
    while (modes.hasNext()) {
      long tree = next(trees);
      long id = next(ids);
      Branches.Branch branch = new Branches.Branch(next(ifTrue), next(ifFalse));
      boolean isLeaf = modes.next().equals("LEAF");
      boolean isInOrder = tree == lastTree ? id > 0 : tree > lastTree && id == 0;
      if (tree < 0 || !isInOrder || (!isLeaf && branch.nearestChild() < 0)) {
        return false;
      }
      if (tree != lastTree) {
        if (branches.mayCircle()) {
          return false;
        }
        branches = new Branches();
      }
      if (!isLeaf) {
        branches.add(id, branch);
      }
      lastTree = tree;
      lastLeaf = isLeaf ? Math.max(lastLeaf, tree << 32 | id) : lastLeaf;
    }
    return !branches.mayCircle() && hasWeight(node, lastLeaf);
  }

  private static boolean hasWeight(Graph.Node node, long leaf) {
    String prefix = prefixOfWeights(node);
    PrimitiveIterator.OfLong trees = integers(node, prefix + "treeids");
    PrimitiveIterator.OfLong ids = integers(node, prefix + "nodeids");
    while (trees.hasNext()) {
      if ((next(trees) << 32 | next(ids)) == leaf) {
        return true;
      }
    }
    return false;
  }

  private static PrimitiveIterator.OfLong integers(Graph.Node node, String attribute) {
    return node.attribute(attribute).integers().iterator();
  }

  /** -1 if there is none, or the runtime would cut it down to an int. */
  private static long next(PrimitiveIterator.OfLong values) {
    long value = values.hasNext() ? values.nextLong() : -1;
    return value < 0 || value > Integer.MAX_VALUE ? -1 : value;
  }
}
