package dev.furrow.backup;

import dev.furrow.replication.AcceptedLog;
import dev.furrow.store.Progress;
import org.jspecify.annotations.Nullable;

/**
 * How far one shard is in the archive.
 *
 * @param position its log is there through this, which is all of it at {@code time}
 * @param since the first instant that can be restored, or without a base, that one could be of
 * @param base the newest
 */
record Track(int shard, long position, long time, long since, @Nullable Base base) {
  static Track unstarted(int shard, long now) {
    return new Track(shard, AcceptedLog.NO_POSITION, 0, now, null);
  }

  static Track startingAt(int shard, Progress start) {
    return new Track(shard, start.position(), start.time(), start.time(), null);
  }

  /** A child's log up to the split is its parent's. */
  Track inheritedBy(int child) {
    return new Track(child, position, time, since, base);
  }

  Track reaching(Progress end) {
    return new Track(shard, end.position(), Math.max(time, end.time()), since, base);
  }

  boolean canUse(Base offered) {
    return position != AcceptedLog.NO_POSITION
        && (base == null ? offered.time() >= since : offered.time() > base.time());
  }

  Track with(Base newer) {
    return new Track(shard, position, time, base == null ? newer.takenAt() : since, newer);
  }
}
