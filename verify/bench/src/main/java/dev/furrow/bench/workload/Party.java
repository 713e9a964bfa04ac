package dev.furrow.bench.workload;

import java.util.Locale;

/** An entity of a card payment, under whose key a source keeps it. */
public enum Party {
  CARD(32),
  MERCHANT(32),
  DEVICE(16);

  final int features;

  Party(int features) {
    this.features = features;
  }

  public String column() {
    return name().toLowerCase(Locale.ROOT) + "_id";
  }

  public String source() {
    return "bench_payments_by_" + name().toLowerCase(Locale.ROOT);
  }
}
