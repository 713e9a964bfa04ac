package dev.furrow.timeline.raft;

import dev.furrow.timeline.recovery.Voter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis lets a failed or closed log end its threads. That ends the member, but not the node. */
final class RatisThreads extends ThreadGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RatisThreads.class);

  private volatile boolean failed;

  RatisThreads(Voter self) {
    super(self.toString());
  }

  boolean failed() {
    return failed;
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    if (failure instanceof Error) {
      super.uncaughtException(thread, failure);
    } else {
      LOG.warn("The registry member's thread {} failed: {}", thread.getName(), failure.toString());
      failed = true;
    }
  }

  /** A log that fails to open leaves this thread behind, and with it 8 MiB of direct memory. */
  void endLeftovers() {
    Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith(getName() + "@"))
        .filter(thread -> thread.getName().contains("-cacheEviction"))
        .forEach(Thread::interrupt);
  }
}
