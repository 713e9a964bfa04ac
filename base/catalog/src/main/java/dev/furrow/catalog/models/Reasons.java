package dev.furrow.catalog.models;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a model's score is put into reasons.
 *
 * @param baseline by a feature's name, the number that the model gets in its place
 * @param codes the names of each code's features, in the manifest's order of codes
 */
public record Reasons(
    Map<String, @Nullable Double> baseline, Map<String, List<String>> codes, Adverse adverse) {

  /** Which way a score moves against its subject. */
  public enum Adverse {
    HIGHER,
    LOWER
  }

  public Reasons {
    baseline = Collections.unmodifiableMap(new TreeMap<>(baseline));
    codes = Collections.unmodifiableMap(new LinkedHashMap<>(codes));
  }
}
