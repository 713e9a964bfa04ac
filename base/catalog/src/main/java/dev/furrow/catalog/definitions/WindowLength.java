package dev.furrow.catalog.definitions;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.furrow.core.Durations;
import dev.furrow.core.Months;
import dev.furrow.core.Times;
import java.time.Duration;

/**
 * An aggregate's {@code window}, written {@code 30d}, {@code month} or {@code 3mo}.
 *
 * @param micros for months, the most that they can take
 */
public record WindowLength(Kind kind, long micros) {
  public static final WindowLength THIS_MONTH = new WindowLength(Kind.THIS_MONTH, Months.LONGEST);

  private static final String MONTH = "month";

  /** Where a window lies for a read at a time T. */
  public enum Kind {
    /** Up to T. */
    SLIDING,
    /** From the start of T's month up to T. */
    THIS_MONTH,
    /** Up to the start of T's month. */
    WHOLE_MONTHS
  }

  public static WindowLength sliding(Duration length) {
    return new WindowLength(Kind.SLIDING, Times.of(length));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static WindowLength parse(String text) {
    if (text.equals(MONTH)) {
      return THIS_MONTH;
    }
    return Months.areNamedIn(text)
        ? new WindowLength(Kind.WHOLE_MONTHS, Months.parse(text) * Months.LONGEST)
        : sliding(Durations.parse(text));
  }

  String inWords() {
    long months = micros / Months.LONGEST;
    return switch (kind) {
      case SLIDING -> toString();
      case THIS_MONTH -> "this month so far";
      case WHOLE_MONTHS ->
          months == 1 ? "the last whole month" : "the last " + months + " whole months";
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return switch (kind) {
      case SLIDING -> Durations.formatMicros(micros);
      case THIS_MONTH -> MONTH;
      case WHOLE_MONTHS -> Months.format((int) (micros / Months.LONGEST));
    };
  }
}
