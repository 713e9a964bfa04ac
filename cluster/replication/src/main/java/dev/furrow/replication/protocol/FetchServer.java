package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.replication.protocol.ShardLog.Logged;
import dev.furrow.store.pacing.Background;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Answers the fetches of peers that are behind. Any copy can, whatever its role. */
final class FetchServer {
  private static final long MAX_BYTES = 1 << 20;
  private static final long MOST_REPLAYED_BYTES = 4 << 20;
  private static final int MAX_CUTS = 16_384;
  private static final long STALLED_AFTER_MILLIS = 500;

  private final int shard;
  private final ShardLog log;
  private final Environment environment;
  private final Set<String> beingServed = new HashSet<>();
  private long timed = -1;
  private long timedMovedAt;

  FetchServer(int shard, ShardLog log, Environment environment) {
    this.shard = shard;
    this.log = log;
    this.environment = environment;
  }

  void serve(String peer, Message.Fetch fetch, long flushed) {
    List<Logged> entries =
        fetch.after() == 0 && isStoreCheaper(flushed)
            ? List.of()
            : log.entriesIn(fetch.after(), fetch.through(), MAX_BYTES);
    List<Cut> cuts = log.cutsIn(fetch.timedThrough(), Long.MAX_VALUE, MAX_CUTS);
    if (entries.isEmpty() && fetch.after() < flushed) {
      environment.send(peer, new Message.Offer(shard, fetch.after() + 1));
    } else if (cuts.isEmpty() && fetch.timedThrough() < flushed) {
      environment.send(peer, new Message.Offer(shard, fetch.timedThrough() + 1));
    }
    if ((!entries.isEmpty() || !cuts.isEmpty()) && beingServed.add(peer)) {
      boolean isUpkeep = !isStalled() && isFarBehind(fetch, entries);
      environment.background(
          Environment.LENGTHY,
          () -> isUpkeep ? readAsUpkeep(entries) : read(entries),
          read -> {
            beingServed.remove(peer);
            environment.send(peer, new Message.Supply(shard, read, cuts));
          },
          failure -> {
            beingServed.remove(peer);
            UnreadableEntryException.forgetCause(failure, log);
          });
    }
  }

  private boolean isFarBehind(Message.Fetch fetch, List<Logged> entries) {
    return !entries.isEmpty()
        && entries.getLast().position() < Math.min(fetch.through(), log.timed());
  }

  /** Whether the shard has stopped accepting its writes, as when it needs the peer that asks. */
  private boolean isStalled() {
    long now = environment.nowMillis();
    if (log.timed() != timed || log.logged() <= timed) {
      timed = log.timed();
      timedMovedAt = now;
    }
    return now - timedMovedAt > STALLED_AFTER_MILLIS;
  }

  /**
   * A young shard's log still has all its history. An empty copy that replayed it would flush,
   * merge and summarise every round again, at many times the cost of copying the result.
   */
  private boolean isStoreCheaper(long flushed) {
    List<Logged> start = log.entriesIn(0, flushed, MOST_REPLAYED_BYTES);
    return !start.isEmpty() && start.getLast().position() < flushed;
  }

  private static List<Entry> readAsUpkeep(List<Logged> entries) throws IOException {
    List<Entry> read = new ArrayList<>();
    Background.UPKEEP.runIo(
        () -> {
          for (Logged entry : entries) {
            read.add(read(entry));
            Background.paceDisk(read.getLast().payload().length);
          }
        });
    return read;
  }

  private static Entry read(Logged entry) throws UnreadableEntryException {
    return new Entry(entry.epoch(), entry.position(), entry.payload());
  }

  private static List<Entry> read(List<Logged> entries) throws UnreadableEntryException {
    List<Entry> read = new ArrayList<>();
    for (Logged entry : entries) {
      read.add(read(entry));
    }
    return read;
  }
}
