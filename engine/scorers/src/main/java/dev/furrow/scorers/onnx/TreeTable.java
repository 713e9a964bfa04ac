package dev.furrow.scorers.onnx;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a {@linkplain PlainTrees plain} ensemble, as the columns that ONNX keeps them in.
 */
final class TreeTable {
  /** The runtime merges chains of BRANCH_EQ by rules of its own, so those are left to it. */
  private static final List<String> MODES =
      List.of("LEAF", "BRANCH_LEQ", "BRANCH_LT", "BRANCH_GT", "BRANCH_GTE");

  private static final String EXACT_VALUES = "nodes_values_as_tensor";
  private static final int LEAF = 0;
  private static final int BELOW = 2;
  private static final int ABOVE = 3;
  private static final int AT_LEAST = 4;

  /** The number of trees times the greatest depth. So many steps take well under a millisecond. */
  private static final int MOST_STEPS = 50_000;

  private final int[] modes;
  private final int[] trees;
  private final int[] ids;
  private final int[] features;
  private final int[] ifTrue;
  private final int[] ifFalse;
  private final int[] nullIsTrue;
  private final double[] values;
  private final int[] roots;

  /** The row of each tree's nodes, from its root's on, in the order of their ids. */
  private final int[] rows;

  private TreeTable(Graph.Node ensemble) {
    modes = ensemble.attribute("nodes_modes").texts().mapToInt(MODES::indexOf).toArray();
    trees = column(ensemble, "nodes_treeids");
    ids = column(ensemble, "nodes_nodeids");
    features = column(ensemble, "nodes_featureids");
    ifTrue = column(ensemble, "nodes_truenodeids");
    ifFalse = column(ensemble, "nodes_falsenodeids");
    nullIsTrue = Arrays.copyOf(column(ensemble, "nodes_missing_value_tracks_true"), modes.length);
    float[] rounded = ensemble.attribute("nodes_values").floats();
    values =
        rounded.length == 0
            ? ensemble.attribute(EXACT_VALUES).doubles()
            : IntStream.range(0, rounded.length).mapToDouble(row -> rounded[row]).toArray();
    roots = IntStream.range(0, ids.length).filter(row -> ids[row] == 0).toArray();
    rows = new int[modes.length];
  }

  /** Null unless they are true trees, numbered without gaps, with one weight in each leaf. */
  static @Nullable FlatTrees flatten(Graph.Node ensemble, int width, boolean inFloats) {
    if (ensemble
        .attributes()
        .map(Graph.Attribute::name)
        .anyMatch(
            name -> name.endsWith("_as_tensor") && (inFloats || !name.equals(EXACT_VALUES)))) {
      return null;
    }
    TreeTable table = new TreeTable(ensemble);
    return table.fits(width) && table.findRows() && table.takeWeights(ensemble)
        ? table.layOut(new FlatTrees(table.rows.length, table.roots.length, width, inFloats))
        : null;
  }

  private boolean fits(int width) {
    return FlatTrees.canHold(rows.length, width)
        && values.length == rows.length
        && Stream.of(trees, ids, features, ifTrue, ifFalse).allMatch(c -> c.length == rows.length)
        && IntStream.range(0, rows.length)
            .allMatch(
                row ->
                    modes[row] >= 0
                        && features[row] >= 0
                        && features[row] < width
                        && values[row] > Double.NEGATIVE_INFINITY);
  }

  private boolean findRows() {
    Arrays.fill(rows, -1);
    for (int row = 0; row < rows.length; row++) {
      if (!exists(trees[row], ids[row]) || rowOf(trees[row], ids[row]) >= 0) {
        return false;
      }
      rows[roots[trees[row]] + ids[row]] = row;
    }
    return true;
  }

  private boolean exists(int tree, int id) {
    return tree >= 0
        && tree < roots.length
        && id >= 0
        && id < rows.length - roots[tree]
        && trees[roots[tree] + id] == tree;
  }

  private int rowOf(int tree, int id) {
    return exists(tree, id) ? rows[roots[tree] + id] : -1;
  }

  /** Makes each leaf's weight its value. */
  private boolean takeWeights(Graph.Node ensemble) {
    String prefix = PlainTrees.prefixOfWeights(ensemble);
    int[] ofTree = column(ensemble, prefix + "treeids");
    int[] ofNode = column(ensemble, prefix + "nodeids");
    int[] ofOutput = column(ensemble, prefix + "ids");
    float[] weights = ensemble.attribute(prefix + "weights").floats();
    if (Stream.of(ofTree, ofNode, ofOutput).anyMatch(column -> column.length != weights.length)) {
      return false;
    }
    BitSet weighed = new BitSet();
    for (int weight = 0; weight < weights.length; weight++) {
      int row = rowOf(ofTree[weight], ofNode[weight]);
      if (row < 0 || modes[row] != LEAF || weighed.get(row) || ofOutput[weight] != 0) {
        return false;
      }
      weighed.set(row);
      values[row] = weights[weight];
    }
    return weights.length == IntStream.of(modes).filter(mode -> mode == LEAF).count();
  }

  private @Nullable FlatTrees layOut(FlatTrees flat) {
    Placing placing = new Placing(flat);
    for (int top = 0; top < placing.end; top++) {
      if (FlatTrees.hasDistantChildren(placing.depths[top]) && !placing.placeBelow(top)) {
        return null;
      }
    }
    long levels = 1L + IntStream.of(placing.depths).max().orElse(0);
    return levels * roots.length <= MOST_STEPS ? flat : null;
  }

  /** The rows that have a place among the flat trees so far. */
  private final class Placing {
    private final FlatTrees flat;
    private final int[] rowAt = Arrays.copyOf(roots, rows.length);
    private final int[] depths = new int[rows.length];
    private final BitSet reached = new BitSet();
    private int end = roots.length;

    Placing(FlatTrees flat) {
      this.flat = flat;
      IntStream.of(roots).forEach(reached::set);
    }

    /** Places the next levels under a node together. Returns false if they are no tree. */
    boolean placeBelow(int top) {
      int place = end;
      boolean isTree = placeChildren(top);
      for (; isTree && place < end; place++) {
        isTree = FlatTrees.hasDistantChildren(depths[place]) || placeChildren(place);
      }
      return isTree;
    }

    private boolean placeChildren(int place) {
      int row = rowAt[place];
      put(row, flat, place, end);
      for (int id : childrenOf(row)) {
        int child = rowOf(trees[row], id);
        if (child < 0 || reached.get(child)) {
          return false;
        }
        reached.set(child);
        depths[end] = depths[place] + 1;
        rowAt[end++] = child;
      }
      return true;
    }
  }

  private void put(int row, FlatTrees flat, int place, int firstChild) {
    if (modes[row] == LEAF) {
      flat.setLeaf(place, (float) values[row]);
      return;
    }
    boolean tieIsAbove = modes[row] == BELOW || modes[row] == AT_LEAST;
    boolean nullIsAbove = (nullIsTrue[row] == 1) == isTrueAbove(row);
    flat.setBranch(place, features[row], values[row], tieIsAbove, nullIsAbove, firstChild);
  }

  /** That for the lower values comes first. */
  private int[] childrenOf(int row) {
    if (modes[row] == LEAF) {
      return new int[0];
    }
    return isTrueAbove(row)
        ? new int[] {ifFalse[row], ifTrue[row]}
        : new int[] {ifTrue[row], ifFalse[row]};
  }

  private boolean isTrueAbove(int row) {
    return modes[row] == ABOVE || modes[row] == AT_LEAST;
  }

  private static int[] column(Graph.Node ensemble, String name) {
    return ensemble
        .attribute(name)
        .integers()
        .mapToInt(value -> Math.clamp(value, -1, Integer.MAX_VALUE))
        .toArray();
  }
}
