package dev.furrow.bench.oracle;

import dev.furrow.bench.workload.Event;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a borrower's deliveries so far add up to. A tally cannot forget, so the events that are ever
 * retracted are kept apart, and added again after each retraction.
 */
final class Prefix {
  private final Supplier<Expectation> blank;
  private final Expectation lasting;
  private final Set<Event> everRetracted;
  private final Set<Event> passing = new HashSet<>();
  private @Nullable Expectation all;

  Prefix(Supplier<Expectation> blank, Expectation lasting, Set<Event> everRetracted) {
    this.blank = blank;
    this.lasting = lasting;
    this.everRetracted = everRetracted;
  }

  void extend(Event event, boolean retracts) {
    if (retracts) {
      passing.remove(event);
      all = null;
    } else if (everRetracted.contains(event)) {
      passing.add(event);
    } else {
      lasting.add(event);
    }
    if (all != null) {
      all.add(event);
    }
  }

  Expectation expectation() {
    if (all == null) {
      all = blank.get();
      all.copy(lasting);
      passing.forEach(all::add);
    }
    return all;
  }
}
