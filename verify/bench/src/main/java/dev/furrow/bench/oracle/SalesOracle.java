package dev.furrow.bench.oracle;

import dev.furrow.bench.workload.Sales;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Judges a merchant's features from the generator alone. Its sales are posted in order, so their
 * count says which of them an answer is about. Ask in the order of those counts.
 */
public final class SalesOracle {
  private final Sales sales;
  private final int[] salesByCard;
  private int count;
  private int cards;
  private int commonest;

  public SalesOracle(Sales sales) {
    this.sales = sales;
    salesByCard = new int[sales.cards()];
  }

  /** Whether a feature has the right value for the first so many sales. */
  public boolean isRight(String feature, JsonNode served, int first) {
    for (; count < first; count++) {
      int card = sales.card(count);
      cards += salesByCard[card]++ == 0 ? 1 : 0;
      int lead = salesByCard[card] - salesByCard[commonest];
      commonest = lead > 0 || (lead == 0 && card < commonest) ? card : commonest;
    }
    return switch (feature) {
      case "approx_distinct" ->
          Math.abs(served.asLong() - cards) <= Tally.MAX_ESTIMATE_ERROR * cards;
      case "count_distinct" -> served.asLong() == cards;
      case "mode" -> served.asString().equals(Sales.nameOf(commonest));
      case "percentile" -> isMedian(served.asLong());
      default -> throw new IllegalArgumentException(feature);
    };
  }

  private boolean isMedian(long amount) {
    int rank = Math.ceilDiv(count, 2);
    return countBelow(amount) < rank && countBelow(amount + 1) >= rank;
  }

  private long countBelow(long amount) {
    return IntStream.range(0, count).parallel().filter(sale -> sales.amount(sale) < amount).count();
  }
}
