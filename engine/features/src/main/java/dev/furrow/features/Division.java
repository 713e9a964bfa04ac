package dev.furrow.features;

import dev.furrow.catalog.views.Window;
import dev.furrow.features.aggregate.Aggregation;
import dev.furrow.features.fold.SummaryLayout;
import dev.furrow.store.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Divides some aggregates over one source among a summary and its supplements. Each goes to the
 * first that has all its measures and fields. It may be shared between threads.
 *
 * @param <P> what each share is compiled to
 */
final class Division<P> {
  private static final int MAX_KNOWN = 64;

  /**
   * @param index its place among a plan's values
   */
  record Member(int index, Aggregation aggregation, Window window) {}

  /**
   * @param summary its place among the summaries, or their number for what none of them has
   */
  record Share<P>(int summary, P compiled) {}

  private final List<Member> members;
  private final Function<List<Member>, P> compiler;
  private final Map<List<SummaryLayout>, List<Share<P>>> known = new ConcurrentHashMap<>();

  Division(List<Member> members, Function<List<Member>, P> compiler) {
    this.members = List.copyOf(members);
    this.compiler = compiler;
  }

  static List<Summary> withSupplements(Summary base) {
    List<Summary> all = new ArrayList<>(List.of(base));
    all.addAll(base.supplements());
    return all;
  }

  /** The shares that are not empty, in order. */
  List<Share<P>> among(List<Summary> summaries) {
    if (known.size() > MAX_KNOWN) {
      known.clear();
    }
    return known.computeIfAbsent(summaries.stream().map(SummaryLayout::of).toList(), this::divide);
  }

  private List<Share<P>> divide(List<SummaryLayout> layouts) {
    Map<Integer, List<Member>> shares = new TreeMap<>();
    for (Member member : members) {
      int summary = 0;
      while (summary < layouts.size()
          && !layouts
              .get(summary)
              .has(
                  member.window(),
                  member.aggregation().measures(),
                  member.aggregation().fields())) {
        summary++;
      }
      shares.computeIfAbsent(summary, _ -> new ArrayList<>()).add(member);
    }
    return shares.entrySet().stream()
        .map(share -> new Share<>(share.getKey(), compiler.apply(share.getValue())))
        .toList();
  }
}
