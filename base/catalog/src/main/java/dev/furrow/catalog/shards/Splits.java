package dev.furrow.catalog.shards;

import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far the splitting of shards has got. Shards take each step in the order of their ids, so each
 * count is also an id.
 *
 * @param done the shards below this have split
 * @param begun the others below this are having their children prepared
 * @param wanted the others below this wait for their turn
 * @param closedAt when the last few split, whose copies are not retired yet
 */
public record Splits(int done, int begun, int wanted, List<Long> closedAt) {
  public static final Splits NONE = settled(0);

  public Splits {
    closedAt = List.copyOf(closedAt);
  }

  public static Splits settled(int done) {
    return new Splits(done, done, done, List.of());
  }

  /** The shards below this have no copies any more. */
  public int retired() {
    return done - closedAt.size();
  }

  public boolean underWay() {
    return retired() < wanted;
  }

  /** The last acceptance time that a shard's copies answer for. */
  public long endOf(int shard) {
    return shard >= done ? Times.NEVER : shard < retired() ? 0 : closedAt.get(shard - retired());
  }

  public Splits wanting(int count) {
    return new Splits(done, begun, Math.max(begun, count), closedAt);
  }

  /**
   * The next shard's own parent must be retired, since that takes the word of this one's copies.
   */
  public boolean mayBegin(ShardMap map) {
    return begun < wanted && map.parentOf(begun) < retired();
  }

  public Splits beginOne() {
    return new Splits(done, begun + 1, wanted, closedAt);
  }

  public Splits closeOne(long time) {
    return new Splits(
        done + 1, begun, wanted, Stream.concat(closedAt.stream(), Stream.of(time)).toList());
  }

  public Splits retireOne() {
    return new Splits(done, begun, wanted, closedAt.subList(1, closedAt.size()));
  }
}
