package dev.furrow.catalog.views;

import dev.furrow.catalog.definitions.Aggregate;
import dev.furrow.catalog.definitions.AggregatedView;
import dev.furrow.catalog.definitions.StoredView;
import dev.furrow.catalog.tables.Extent;
import dev.furrow.catalog.tables.Needed;
import dev.furrow.core.Ago;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.LocalDays;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One feature version.
 *
 * @param index its place among the view's features, which for a stored view is its field
 * @param ago how long before a request's event time it is read, by what pins it
 * @param counting that of its catalog's newest instant, unless another was asked for
 */
public record Feature(FeatureRef ref, View view, int index, Ago ago, Counting counting)
    implements Needed.Reach {
  public Feature(FeatureRef ref, View view, int index) {
    this(ref, view, index, Ago.NONE, Counting.PLAIN);
  }

  /** The event time at which it is read for a request at {@code time}. */
  public long readAt(long time) {
    return ago.before(time, Objects.requireNonNullElse(zoneOf(ago), LocalDays.UTC));
  }

  /** The zone in which it counts an {@code ago}, or null if it has none for that. */
  public @Nullable LocalDays zoneOf(Ago span) {
    return goesByZone(span) ? counting.days() : null;
  }

  /**
   * Whether an {@code ago} counts in its zone. A stored view's days are UTC's, but not its months.
   */
  public boolean goesByZone(Ago span) {
    return aggregate() != null ? span.goesByCalendar() : span.hasMonths();
  }

  public FeatureDays days() {
    return new FeatureDays(view.tableId(), state().definedAt(), state().days());
  }

  public Feature withCounting(Counting other) {
    return other.equals(counting) ? this : new Feature(ref, view, index, ago, other);
  }

  public Feature withAgo(Ago span) {
    return new Feature(ref, view, index, span, counting);
  }

  /** What a request at {@code time} needs of its table, which holds that much at {@code asOf}. */
  public Needed needs(Extent extent, long time, long asOf) {
    return extent.needs(this, readAt(time), asOf);
  }

  /** The same, with all that its later requests will need of the times up to {@code now}. */
  public Needed needsFrom(Extent extent, long now) {
    return extent.needsInTime(this, readAt(now), now);
  }

  /** Its name, with its {@code ago}. */
  public FeatureRef asPinned() {
    return ref.earlier(ago);
  }

  public FeatureState state() {
    return view.states().get(index);
  }

  /** Its definition, if its view is aggregated. */
  public @Nullable Aggregate aggregate() {
    return view.definition() instanceof AggregatedView aggregated
        ? aggregated.features().get(index)
        : null;
  }

  @Override
  public long ttl() {
    return view.definition() instanceof StoredView stored && stored.ttl() != null
        ? Times.of(stored.ttl())
        : Times.NEVER;
  }

  @Override
  public @Nullable Window window() {
    return aggregate() instanceof Aggregate own ? Window.of(own, counting, Times.BEGINNING) : null;
  }

  /** Whether it reads a field of its table. */
  public boolean reads(String field, TableSchema schema) {
    return aggregate() instanceof Aggregate aggregate
        ? aggregate.names(schema).anyMatch(field::equals)
        : ref().feature().equals(field);
  }
}
