package dev.furrow.registry;

import dev.furrow.catalog.definitions.DerivedView;
import dev.furrow.catalog.definitions.ViewDefinition;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.ViewId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes each view after those that it uses, which also rules out cycles. The order is that of going
 * through the list again and again, but a view is looked at again only once it may be ready.
 */
final class ViewOrder {
  private record Turn(int round, int index, Deque<FeatureRef> unmet) {}

  private ViewOrder() {}

  /** Returns the views whose uses never came to exist. */
  static List<ViewDefinition> define(
      List<ViewDefinition> views, Predicate<FeatureRef> exists, Consumer<ViewDefinition> define) {
    PriorityQueue<Turn> turns =
        new PriorityQueue<>(Comparator.comparingInt(Turn::round).thenComparingInt(Turn::index));
    for (int index = 0; index < views.size(); index++) {
      turns.add(new Turn(0, index, new ArrayDeque<>(uses(views.get(index)))));
    }
    Map<ViewId, List<Turn>> waiting = new HashMap<>();
    while (turns.poll() instanceof Turn turn) {
      while (!turn.unmet().isEmpty() && exists.test(turn.unmet().getFirst())) {
        turn.unmet().removeFirst();
      }
      if (!turn.unmet().isEmpty()) {
        waiting.computeIfAbsent(turn.unmet().getFirst().view(), _ -> new ArrayList<>()).add(turn);
        continue;
      }
      ViewDefinition view = views.get(turn.index());
      define.accept(view);
      for (Turn next : waiting.getOrDefault(view.id(), List.of())) {
        int round = turn.round() + (next.index() > turn.index() ? 0 : 1);
        turns.add(new Turn(round, next.index(), next.unmet()));
      }
      waiting.remove(view.id());
    }
    return waiting.values().stream()
        .flatMap(List::stream)
        .map(Turn::index)
        .sorted()
        .map(views::get)
        .toList();
  }

  static List<FeatureRef> uses(ViewDefinition view) {
    return view instanceof DerivedView derived
        ? derived.uses().values().stream().flatMap(FeatureRef::named).toList()
        : List.of();
  }
}
