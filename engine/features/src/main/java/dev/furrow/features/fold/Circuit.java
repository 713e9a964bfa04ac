package dev.furrow.features.fold;

import dev.furrow.features.expr.Condition;
import java.util.List;
import java.util.Map;

/**
 * All filters of a plan as one circuit, which decides a whole batch at a time.
 *
 * <p>A wire is a bitmap of rows, and wire {@code w ^ 1} is the negation of wire {@code w}. Inputs
 * look at each value of a column once, however many filters test it. Every gate is an AND.
 *
 * @param gates triples of an output wire and two input wires, in order of depth
 */
record Circuit(
    int wireCount,
    Presence[] presences,
    Thresholds[] thresholds,
    Literals[] literals,
    RowTest[] rowTests,
    int[] gates) {

  static final int TRUE = 0;

  /** The rows that are on both of two wires. Whoever reads them does the work of a last gate. */
  record Filter(int wire, int otherWire) {}

  /** Whether a column is not null. */
  record Presence(int column, int wire) {}

  /**
   * Whether a column is at least each of some order keys.
   *
   * @param keys ascending, and padded with the last to one less than a power of two
   * @param wires one for each key that is not padding
   */
  record Thresholds(int column, long orderMask, long[] keys, int[] wires) {}

  /**
   * Whether a string column equals each of some literals.
   *
   * @param classes each literal's index plus one; 0 stands for every other string
   */
  record Literals(int column, String[] texts, Map<String, Integer> classes, int[] wires) {}

  /** Any other condition, which is evaluated row by row. */
  record RowTest(Condition condition, int wire) {}

  /** See {@link Footprint}. */
  void addUsedTo(List<Object> used) {
    used.addAll(List.of(this, presences, thresholds, literals, rowTests, gates));
    used.addAll(List.of(presences));
    for (Thresholds input : thresholds) {
      used.addAll(List.of(input, input.keys, input.wires));
    }
    for (Literals input : literals) {
      used.addAll(List.of(input, input.texts, input.wires));
    }
  }

  /** Sets every wire. Bits past the batch's last row are undefined. */
  void run(Batch batch, Comparer comparer, Wires wires) {
    wires.reset(wireCount);
    int words = batch.words();
    for (int word = 0; word < words; word++) {
      wires.set(TRUE, word, -1);
      for (Presence presence : presences) {
        wires.set(presence.wire(), word, batch.column(presence.column()).present(word));
      }
      for (RowTest test : rowTests) {
        wires.set(test.wire(), word, batch.test(test.condition(), word));
      }
    }
    for (Thresholds input : thresholds) {
      comparer.compare(input, batch.column(input.column()), wires);
    }
    for (Literals input : literals) {
      comparer.match(input, batch.column(input.column()), wires);
    }
    for (int word = 0; word < words; word++) {
      for (int i = 0; i < gates.length; i += 3) {
        wires.set(gates[i], word, wires.both(gates[i + 1], gates[i + 2], word));
      }
    }
  }
}
