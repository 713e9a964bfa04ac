package dev.furrow.timeline.leader;

import dev.furrow.timeline.raft.RaftGroup;
import dev.furrow.timeline.threads.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member from leading while its thread hangs. Raft's heartbeats and elections go on without
 * that thread, and {@link Fitness} runs on it.
 */
final class HangWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HangWatch.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Looks are counted instead of time, so that a pause of the whole process is no hang. */
  private static final int HUNG_AFTER = 6;

  private final Loop watcher = new Loop("registry-watch");
  private final AtomicInteger looksInVain = new AtomicInteger();

  HangWatch(RaftGroup group) {
    watcher.repeat(
        () -> {
          look(group);
          return LOOK_EVERY;
        });
  }

  /** The member's thread calls it several times a second. */
  void noteStep() {
    looksInVain.set(0);
  }

  private void look(RaftGroup group) {
    int looks = looksInVain.incrementAndGet();
    if (looks == HUNG_AFTER) {
      LOG.warn("The thread `registry` hangs, so this node won't lead. Restart it if that lasts");
    }
    if (looks >= HUNG_AFTER && group.voters().size() > 1) {
      var _ = group.giveWay();
    }
  }

  @Override
  public void close() {
    watcher.abandon();
  }
}
