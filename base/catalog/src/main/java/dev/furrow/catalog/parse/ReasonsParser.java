package dev.furrow.catalog.parse;

import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.Predictor;
import dev.furrow.catalog.models.Reasons;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the {@code reasons} of a model file. */
final class ReasonsParser {
  private static final int MAX_CODE_LENGTH = 128;

  private final Map<String, ModelSpec.Input> features = new HashMap<>();
  private final Map<String, @Nullable Double> baseline = new HashMap<>();

  private ReasonsParser(List<ModelSpec.Input> manifest) {
    manifest.forEach(input -> features.put(input.label(), input));
  }

  static Reasons parse(Element reasons, List<ModelSpec.Input> manifest, Predictor model) {
    if (model instanceof Predictor.External) {
      throw reasons.error("an external model has no score to give reasons for");
    }
    return new ReasonsParser(manifest).read(reasons.allowing("baseline", "codes", "adverse"));
  }

  private Reasons read(Element reasons) {
    reasons
        .required("baseline")
        .entries()
        .forEach((name, value) -> baseline.put(name, number(value, feature(name, value))));
    Element listed = reasons.required("codes");
    if (listed.entries().isEmpty() || listed.entries().size() > ReasonCode.MOST) {
      throw listed.error("a manifest has 1 to " + ReasonCode.MOST + " codes");
    }
    Map<String, List<String>> codes = new LinkedHashMap<>();
    listed.entries().forEach((code, members) -> codes.put(code, members(code, members)));
    // No default: the wrong one would give a borrower's strengths as the reasons for a refusal.
    return new Reasons(baseline, codes, reasons.required("adverse").oneOf(Reasons.Adverse.class));
  }

  private List<String> members(String code, Element members) {
    if (code.isBlank() || code.length() > MAX_CODE_LENGTH) {
      throw members.error("a code takes 1 to " + MAX_CODE_LENGTH + " characters");
    }
    if (members.items().isEmpty()) {
      throw members.error("name at least one feature");
    }
    Set<String> names = new LinkedHashSet<>();
    for (Element member : members.items()) {
      String name = feature(member.text(), member).label();
      if (!baseline.containsKey(name)) {
        throw member.error("add `\"%s\": VALUE` to `baseline`".formatted(name));
      }
      if (!names.add(name)) {
        throw member.error(name + " appears twice");
      }
    }
    return List.copyOf(names);
  }

  private ModelSpec.Input feature(String name, Element place) {
    ModelSpec.Input feature = features.get(name);
    if (feature == null) {
      throw place.error(
          "the manifest has no feature '%.140s'; use its `name`, or its reference if it has none"
              .formatted(name));
    }
    return feature;
  }

  /** What the model gets for a value that is written as the feature's own are. */
  private static @Nullable Double number(Element value, ModelSpec.Input feature) {
    if (value.isNull()) {
      return null;
    }
    String text = value.text();
    if (feature.categories() instanceof List<String> categories) {
      if (!categories.contains(text)) {
        throw value.error("expected one of the feature's categories, or null");
      }
      return (double) categories.indexOf(text);
    }
    if (text.equals("true") || text.equals("false")) {
      return value.flag() ? 1.0 : 0.0;
    }
    return text.contains(":") ? (double) value.time() / Times.SECOND : value.number();
  }
}
