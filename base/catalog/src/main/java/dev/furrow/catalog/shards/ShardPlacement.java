package dev.furrow.catalog.shards;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes keep a shard.
 *
 * @param members the copies that count toward a majority; they change only with a new epoch
 * @param learners copies that are catching up in order to become members
 * @param retiring former members, which keep everything until the members can do without them
 * @param epochs every epoch there has been, oldest first; empty until the shard is first placed
 */
public record ShardPlacement(
    int shard,
    List<String> members,
    List<String> learners,
    List<String> retiring,
    List<Epoch> epochs) {
  public ShardPlacement {
    members = List.copyOf(members);
    learners = List.copyOf(learners);
    retiring = List.copyOf(retiring);
    epochs = List.copyOf(epochs);
  }

  public static ShardPlacement unplaced(int shard) {
    return new ShardPlacement(shard, List.of(), List.of(), List.of(), List.of());
  }

  public @Nullable Epoch currentEpoch() {
    return epochs.isEmpty() ? null : epochs.getLast();
  }

  /** The number of the current epoch, or 0 before the first. */
  public int epochNumber() {
    return epochs.isEmpty() ? 0 : epochs.getLast().epoch();
  }

  /** The last position of a shard that has split. A restored cluster has none, and says 0. */
  public long closingPosition() {
    return currentEpoch() instanceof Epoch last ? last.start() : 0;
  }

  public ShardPlacement with(Epoch next) {
    List<Epoch> all = Stream.concat(epochs.stream(), Stream.of(next)).toList();
    return new ShardPlacement(shard, members, learners, retiring, all);
  }

  /** A child starts on its parent's nodes, with its parent's log. */
  public ShardPlacement inheritedBy(int child) {
    return new ShardPlacement(child, members, learners, retiring, epochs);
  }

  public @Nullable String primary() {
    return epochs.isEmpty() ? null : epochs.getLast().primary();
  }

  public int majority() {
    return members.size() / 2 + 1;
  }

  /** The nodes that keep a copy in any role, members first. */
  public List<String> hosts() {
    return Stream.of(members, learners, retiring).flatMap(List::stream).toList();
  }

  /** Whether the node keeps a copy in any role, and so follows the shard's cuts. */
  public boolean hosts(String node) {
    return members.contains(node) || learners.contains(node) || retiring.contains(node);
  }
}
