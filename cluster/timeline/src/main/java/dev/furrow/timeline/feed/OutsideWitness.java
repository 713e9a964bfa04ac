package dev.furrow.timeline.feed;

import dev.furrow.core.Json;
import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.Heartbeat;
import dev.furrow.timeline.wire.Testimony;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a place outside every machine remembers of the registry: the archive, whose restore points
 * each name a committed entry. The node holds a registry to that entry as if it had seen it itself.
 */
public final class OutsideWitness {
  /** A cluster must come back from a power cut although the archive is silent. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private final Memory memory;
  private final Feed feed;
  private volatile boolean isOwed;
  private volatile long awaitedUntil = System.nanoTime();
  private volatile boolean hasHistory;
  private volatile Heartbeat.@Nullable Claim claim;

  public OutsideWitness(Memory memory, Feed feed) {
    this.memory = memory;
    this.feed = feed;
  }

  /** The node's newest entry, in the form that {@link #hear} takes. */
  public String toRecord() {
    return Json.MAPPER.writeValueAsString(feed.testimony().brief());
  }

  /** Says that there is such a place, and that it is being asked. */
  public void expect() {
    isOwed = true;
    awaitedUntil = System.nanoTime() + PATIENCE_NANOS;
  }

  /** An attempt has ended, so a gate waits no longer, even if it has failed. */
  public void wasAsked() {
    awaitedUntil = System.nanoTime();
  }

  /**
   * Takes its answer.
   *
   * @param wasFounded whether it has any record of this cluster
   * @param recorded the newest that it has of {@link #toRecord}
   */
  public void hear(boolean wasFounded, @Nullable String recorded) {
    if (recorded != null) {
      Testimony word = Json.MAPPER.readValue(recorded, Testimony.class);
      claim = word.asClaim();
      if (word.entry().history() == memory.testimony(feed).entry().history()
          && feed.entry().equals(Bookmark.NONE)) {
        memory.adopt(word);
      }
    }
    hasHistory = wasFounded;
    isOwed = false;
  }

  /** Whether a member of a registry that is down should stay at its gate. */
  public boolean isAwaited() {
    return isOwed && System.nanoTime() - awaitedUntil < 0;
  }

  /** Whether it has yet to answer. No cluster is founded until then. */
  public boolean isOwed() {
    return isOwed;
  }

  public boolean hasHistory() {
    return hasHistory;
  }

  /** The node's own claims, and this one. */
  public List<Heartbeat.Claim> allClaims() {
    return Stream.concat(memory.claims(feed).stream(), Stream.ofNullable(claim)).toList();
  }
}
