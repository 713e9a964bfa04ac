package dev.furrow.server.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import dev.furrow.registry.Command;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A node's view of a real registry, whose ticks the test decides. */
final class PaperTimeline {
  private final Registry registry = new Registry();
  private final List<Consumer<TimelineUpdate>> listeners = new ArrayList<>();
  private final Level level;
  private final Set<String> nodes;
  private Catalog catalog = Catalog.EMPTY;
  private long time = Times.parse("2027-03-01T00:00:00Z");

  /** Earlier instants have no proof of being current. */
  long provedFrom;

  @SuppressWarnings("unchecked")
  final Timeline view =
      (Timeline)
          Proxy.newProxyInstance(
              Timeline.class.getClassLoader(),
              new Class<?>[] {Timeline.class},
              (_, method, arguments) ->
                  switch (method.getName()) {
                    case "subscribe" -> listeners.add((Consumer<TimelineUpdate>) arguments[0]);
                    case "catalog" -> catalog;
                    case "shardMap" -> catalog.shardMap();
                    case "time" -> time;
                    case "proofAgeNanos" -> (long) arguments[0] < provedFrom ? Long.MAX_VALUE : 0L;
                    case "liveNodes" -> nodes();
                    case "isAskedLast" -> false;
                    case "watch" -> null;
                    default -> throw new UnsupportedOperationException(method.getName());
                  });

  PaperTimeline(Level level, String... names) {
    this.level = level;
    nodes = Set.of(names);
    List<NodeRecord> founders = new ArrayList<>();
    for (String name : names) {
      founders.add(new NodeRecord(name, "localhost", 10 * founders.size() + 10, name, false));
    }
    submit(new Command.CreateCluster("test", 4, 1, founders, "0".repeat(64)));
  }

  private Set<String> nodes() {
    return nodes;
  }

  /** Forgets any earlier {@link #change}. */
  void submit(Command command) {
    var _ =
        registry
            .apply(new Proposal(++time, Actor.CLUSTER, null, command, level))
            .result(Result.class);
    catalog = registry.catalog();
  }

  /** The node has the change, and has yet to tell its listeners. */
  long change(Change... changes) {
    catalog = catalog.with(List.of(changes));
    return ++time;
  }

  long tick(long micros) {
    time += micros;
    listeners.forEach(one -> one.accept(new TimelineUpdate(time, catalog, List.of(), Map.of())));
    return time;
  }
}
