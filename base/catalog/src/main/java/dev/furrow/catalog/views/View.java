package dev.furrow.catalog.views;

import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One version of a view, and what has happened to it.
 *
 * @param tableId the source's table, or a stored view's own; {@link #NO_TABLE} if derived
 * @param entity the entity type; for a derived view that of its first use, or empty if it reads
 *     only inputs
 * @param states one for each feature, in the definition's order
 * @param pauses the times it was stopped, oldest first
 */
public record View(
    ViewDefinition definition,
    int tableId,
    String entity,
    List<FeatureState> states,
    List<Pause> pauses) {
  public static final int NO_TABLE = 0;

  /** A stretch in which the view was stopped. */
  public record Pause(@Micros long stoppedAt, @Micros long resumedAt) {}

  public View {
    states = List.copyOf(states);
    pauses = List.copyOf(pauses);
  }

  public static boolean areOfSeveralTypes(Stream<View> views) {
    return views.map(View::entity).filter(type -> !type.isEmpty()).distinct().count() > 1;
  }

  public ViewId id() {
    return definition.id();
  }

  /** Whether it is not stopped now. */
  public boolean computing() {
    return pauses.isEmpty() || pauses.getLast().resumedAt() != Times.NEVER;
  }

  /** For how long it had been stopped at {@code asOf}; 0 if it was computing. */
  public long stoppedFor(long asOf) {
    for (Pause pause : pauses) {
      if (pause.stoppedAt() <= asOf && asOf < pause.resumedAt()) {
        return asOf - pause.stoppedAt();
      }
    }
    return 0;
  }

  /** Whether some feature still waits for its backfill to be published. */
  public boolean backfilling() {
    return states.stream().anyMatch(state -> state.publishedAt() == Times.NEVER);
  }

  public View withStates(List<FeatureState> states) {
    return new View(definition, tableId, entity, states, pauses);
  }

  public View stopped(long time) {
    List<Pause> next = new ArrayList<>(pauses);
    next.add(new Pause(time, Times.NEVER));
    return new View(definition, tableId, entity, states, next);
  }

  public View resumed(long time) {
    List<Pause> next = new ArrayList<>(pauses);
    next.add(new Pause(next.removeLast().stoppedAt(), time));
    return new View(definition, tableId, entity, states, next);
  }
}
