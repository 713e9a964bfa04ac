package dev.furrow.catalog.models;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/** A model's weights without their boxes, which would take more than the numbers do. */
final class Weights extends AbstractList<Double> implements RandomAccess {
  private final double[] values;

  private Weights(double[] values) {
    this.values = values;
  }

  static List<Double> packed(List<Double> weights) {
    return new Weights(weights.stream().mapToDouble(Double::doubleValue).toArray());
  }

  @Override
  public Double get(int index) {
    return values[index];
  }

  @Override
  public int size() {
    return values.length;
  }
}
