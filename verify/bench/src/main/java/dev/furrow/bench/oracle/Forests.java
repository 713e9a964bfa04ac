package dev.furrow.bench.oracle;

import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Dice;
import dev.furrow.bench.workload.Forest;
import dev.furrow.bench.workload.Model;
import dev.furrow.bench.workload.Run.Reload;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Grows each tree model's forest on a few borrowers' true features at the history's end. */
public final class Forests {
  private static final int SAMPLES = 7;

  private final Dataset data;
  private final Map<String, Forest> grown = new ConcurrentHashMap<>();

  public Forests(Dataset data) {
    this.data = data;
  }

  public Forest of(Model model) {
    return grown.computeIfAbsent(
        model.name(),
        name ->
            new Forest(
                Forest.TREES,
                samples().mapToObj(borrower -> row(model, borrower)).toArray(float[][]::new),
                Dice.TREES.roll(data.seed(), name.hashCode(), 0)));
  }

  IntStream samples() {
    return IntStream.rangeClosed(1, SAMPLES)
        .map(sample -> data.borrowers() / (SAMPLES + 1) * sample);
  }

  float[] row(Model model, int borrower) {
    Expectation truth =
        new Expectation(
            model,
            this,
            data.historyEnd(),
            column ->
                column.view().values(data.seed(), borrower, Reload.IMPORTED)[column.column()]);
    data.history(borrower).forEach(truth::add);
    return truth.row();
  }
}
