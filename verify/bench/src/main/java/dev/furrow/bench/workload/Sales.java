package dev.furrow.bench.workload;

/**
 * A large merchant's sales, numbered from 0. Each is to a card, of which there is one for every ten
 * sales of the history.
 *
 * @param history how many lie in the 29 days before the first run
 */
public record Sales(long seed, int history) {
  public int card(int sale) {
    return Dice.SALES.roll(seed, sale, 0).nextInt(cards());
  }

  public int cards() {
    return Math.ceilDiv(history, 10);
  }

  /** Nearly all are different. */
  public long amount(int sale) {
    return Dice.SALES.roll(seed, sale, 1).nextLong(1L << 40);
  }

  /** Their names are in the order of their numbers. */
  public static String nameOf(int card) {
    return "card-" + (1_000_000_000 + card);
  }
}
