package dev.furrow.catalog.legacy;

import org.jspecify.annotations.Nullable;

/**
 * Releases up to 0.6.0 ended a model's refusal with the runtime's own words, which may quote a
 * feature's value. Every stored text that can hold such a refusal loses them as it is read.
 */
public final class QuotedValues {
  private static final String FAILED = "the model failed on these values";
  private static final String BEFORE_WORDS = FAILED + ": ";

  private QuotedValues() {}

  /** Nothing marks where those words end, so the rest of the text goes with them. */
  public static String cutFrom(String text) {
    int start = text.indexOf(BEFORE_WORDS);
    return start < 0 ? text : text.substring(0, start + FAILED.length());
  }

  public static @Nullable String cutFromAny(@Nullable String text) {
    return text == null ? null : cutFrom(text);
  }
}
