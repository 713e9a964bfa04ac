package dev.furrow.catalog.models;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.furrow.catalog.Sha256;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a manifest's values become a score. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
public sealed interface Predictor {

  /** A weighted sum, in which {@code missing} stands in for a null value. */
  sealed interface Weighted extends Predictor {
    double bias();

    List<Double> weights();

    double missing();
  }

  /** The weighted sum itself. */
  @JsonTypeName("linear")
  record Linear(double bias, List<Double> weights, double missing) implements Weighted {
    public Linear {
      weights = Weights.packed(weights);
    }
  }

  /** The logistic function of the weighted sum. */
  @JsonTypeName("logistic")
  record Logistic(double bias, List<Double> weights, double missing) implements Weighted {
    public Logistic {
      weights = Weights.packed(weights);
    }
  }

  /**
   * An ONNX graph, to which a null value is NaN.
   *
   * @param artifact the {@link Sha256} of the graph's file
   * @param output the output that holds the score; absent if the graph has only one
   * @param index the score's place in that output; absent if it holds only one number
   */
  @JsonTypeName("onnx")
  record Onnx(String artifact, @Nullable String output, @Nullable Integer index)
      implements Predictor {}

  /** The caller takes the features away and scores them itself. */
  @JsonTypeName("external")
  record External() implements Predictor {}
}
