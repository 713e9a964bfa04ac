package dev.furrow.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How far before an event time a feature is read, as in {@code 90d} or {@code 1mo}. Months differ
 * in length and end on their last day, so what nested features add is kept in order, as in {@code
 * 1mo+7d}.
 */
public record Ago(List<Step> steps) {
  public static final Ago NONE = new Ago(List.of());

  private static final int MOST_STEPS = 64;

  /** Either some months or some microseconds. */
  public record Step(int months, long micros) {
    @Override
    public String toString() {
      return months == 0 ? Durations.formatMicros(micros) : Months.format(months);
    }
  }

  public Ago {
    steps = List.copyOf(steps);
    if (steps.size() > MOST_STEPS) {
      throw FurrowException.badInput("`ago` takes at most " + MOST_STEPS + " steps with months");
    }
  }

  public static Ago of(long micros) {
    return micros == 0 ? NONE : new Ago(List.of(new Step(0, micros)));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Ago parse(String text) {
    if (!Months.areNamedIn(text)) {
      return of(Times.of(Durations.parse(text)));
    }
    Ago ago = NONE;
    for (String step : text.split("\\+", -1)) {
      ago =
          ago.then(
              Months.areNamedIn(step)
                  ? new Ago(List.of(new Step(Months.parse(step), 0)))
                  : parse(step));
    }
    return ago;
  }

  public boolean isNone() {
    return steps.isEmpty();
  }

  public boolean hasMonths() {
    return steps.size() > 1 || (!isNone() && steps.get(0).months() > 0);
  }

  /** Whether a zone changes the time that it leads to. */
  public boolean goesByCalendar() {
    return hasMonths() || LocalDays.areWhole(longest());
  }

  /** This far back, and from there further. */
  public Ago then(Ago further) {
    List<Step> all = new ArrayList<>(steps);
    for (Step step : further.steps) {
      int last = all.size() - 1;
      if (last >= 0 && all.get(last).months() == 0 && step.months() == 0) {
        all.set(last, new Step(0, all.get(last).micros() + step.micros()));
      } else {
        all.add(step);
      }
    }
    return new Ago(all);
  }

  /** The time that lies so far before another. */
  public long before(long time, LocalDays days) {
    long earlier = time;
    for (Step step : steps) {
      earlier =
          step.months() == 0
              ? days.minus(earlier, step.micros())
              : days.minusMonths(earlier, step.months());
    }
    return earlier;
  }

  /** The most time that it spans while no clocks change. */
  public long longest() {
    return length(Months.LONGEST);
  }

  /** The least, likewise. */
  public long shortest() {
    return length(Months.SHORTEST);
  }

  private long length(long month) {
    long length = 0;
    for (Step step : steps) {
      length += step.months() * month + step.micros();
    }
    return length;
  }

  @JsonValue
  @Override
  public String toString() {
    return steps.stream().map(Step::toString).collect(Collectors.joining("+"));
  }
}
