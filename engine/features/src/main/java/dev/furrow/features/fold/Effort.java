package dev.furrow.features.fold;

import dev.furrow.store.pacing.Background;

/** Tells when one read has folded so much that it should leave a thread that others need. */
public final class Effort {
  /** A few milliseconds. It is counted, not timed, so that a cold or paused node moves nothing. */
  private static final long LONG = 12_000_000;

  private static final int PER_ROW = 20;
  private static final int PER_SET = 200;
  private static final int PER_PARTIAL = 40;

  private final Runnable onLong;
  private final Runnable onHeavy;
  private long spent;

  /**
   * @param onLong runs, and may throw to end the read, before each batch from then on
   * @param onHeavy likewise, before one that will count very many values
   */
  public Effort(Runnable onLong, Runnable onHeavy) {
    this.onHeavy = onHeavy;
    this.onLong = onLong;
  }

  static Effort unwatched() {
    return new Effort(() -> {}, () -> {});
  }

  public void beginRead() {
    spent = 0;
  }

  /** Says that the read is about to take long, however little it has folded. */
  public void expectLong() {
    onLong.run();
  }

  void expectHeavy() {
    onHeavy.run();
  }

  void add(int rows, FoldPlan plan) {
    spend(
        (long) rows
            * (PER_ROW
                + plan.cellCount()
                + PER_SET * plan.setCount()
                + PER_PARTIAL * plan.partials().size()));
  }

  /** For values that are put into a hash table. */
  void addValues(int values) {
    spend((long) PER_SET * values);
  }

  private void spend(long more) {
    spent += more;
    if (spent > LONG) {
      onLong.run();
      Background.pace();
    }
  }
}
