package dev.furrow.server.training;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.ShardMap;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.features.Plan;
import dev.furrow.server.node.Rerouting;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.serving.EntityTypes;
import dev.furrow.server.serving.Gatherer;
import dev.furrow.timeline.Timeline;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the labels with a key, besides their own, that no table of its type has. */
final class UnknownKeys {
  private record Question(String type, List<EntityKey> keys, long asOf) {}

  private final Timeline timeline;
  private final ShardCall<Question, EntityKey[]> inShard;

  UnknownKeys(Timeline timeline, ShardCalls calls) {
    this.timeline = timeline;
    inShard =
        calls.json(
            "unknown-keys",
            ShardCalls.Pace.BACKGROUND,
            Question.class,
            EntityKey[].class,
            (_, store, asked) ->
                EntityTypes.unknown(store, timeline.catalog(), asked.type, asked.keys, asked.asOf)
                    .toArray(EntityKey[]::new));
  }

  BitSet among(Plan plan, RowBatch labels, long snapshot) {
    BitSet rows = new BitSet();
    List<Gatherer.Ask> asks = plan.otherTypes().isEmpty() ? List.of() : Labels.asks(plan, labels);
    for (String type : plan.otherTypes()) {
      var keys =
          asks.stream()
              .map(ask -> Objects.requireNonNull(ask.entities()).keys().get(type))
              .toList();
      Set<EntityKey> distinct =
          keys.stream().flatMap(Stream::ofNullable).collect(Collectors.toSet());
      Set<EntityKey> unknown = Rerouting.call(timeline, map -> ask(map, type, distinct, snapshot));
      for (int row = 0; row < keys.size(); row++) {
        if (keys.get(row) instanceof EntityKey key && unknown.contains(key)) {
          rows.set(row);
        }
      }
    }
    return rows;
  }

  private Set<EntityKey> ask(ShardMap map, String type, Set<EntityKey> keys, long snapshot) {
    var calls =
        keys.stream().collect(Collectors.groupingBy(map::shardOf)).entrySet().stream()
            .map(
                share ->
                    inShard.on(
                        share.getKey(), snapshot, new Question(type, share.getValue(), snapshot)))
            .toList();
    return Futures.awaitAll(calls).stream().flatMap(Stream::of).collect(Collectors.toSet());
  }
}
