package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Epoch;
import dev.furrow.catalog.shards.ShardPlacement;
import java.util.List;

/** One epoch as its primary sees it: the positions handed out, and who has synced them. */
final class Leadership {
  private static final long PROBE_MILLIS = 100;
  private static final long CUT_OFF_MILLIS = 1_500;
  private static final long GIVE_UP_MILLIS = 10_000;
  private static final long LATELY_MILLIS = 1_000;

  /** Some seconds of a stream, which the log's usual allowance has. */
  private static final long FEW_ENTRIES = 128;

  private final int shard;
  private final int epoch;
  private final List<String> members;
  private final Environment environment;
  private final Confirmations confirmations;
  private long last;
  private long announced;
  private long waitingSince;
  private long probeAt;

  Leadership(ShardPlacement placement, Epoch led, Environment environment) {
    this.shard = placement.shard();
    this.epoch = led.epoch();
    this.members = placement.members();
    this.environment = environment;
    this.confirmations = new Confirmations(members, led.start());
    last = announced = led.start();
  }

  long last() {
    return last;
  }

  /** The position through which a majority, and whoever else was prompt, has synced this log. */
  long durable() {
    return confirmations.durable();
  }

  Entry next(byte[] payload) {
    if (!lacksMajority()) {
      restartWait();
    }
    return new Entry(epoch, ++last, payload);
  }

  void acknowledge(String node, int ackEpoch, long position) {
    if (ackEpoch == epoch) {
      long before = confirmations.onMajority();
      confirmations.confirm(node, position, environment.nowMillis());
      if (confirmations.onMajority() > before) {
        restartWait();
      }
    }
  }

  void step() {
    long now = environment.nowMillis();
    confirmations.expire(now);
    if (durable() > announced) {
      announced = durable();
      environment.reportSoon();
    }
    if (durable() < confirmations.onMajority()) {
      environment.stepBy(confirmations.waitEndsAt());
    }
    if (lacksMajority() && now >= probeAt) {
      probeAt = now + PROBE_MILLIS;
      probe();
    }
  }

  /** Only entries that lack a majority need a reminder: the cut tells every copy of the rest. */
  private void probe() {
    for (String member : members) {
      if (confirmations.syncedAt(member) < last && !member.equals(environment.node())) {
        environment.send(member, new Message.Probe(shard, epoch, last));
      }
    }
  }

  /** Only the primary can tell that it reaches the registry but not its copies. */
  boolean isCutOff() {
    return hasLackedMajorityFor(CUT_OFF_MILLIS);
  }

  /** Whether a new epoch would have come by now, if one could help. */
  boolean hasGivenUp() {
    return hasLackedMajorityFor(GIVE_UP_MILLIS);
  }

  List<String> lateMembers() {
    return confirmations.lateSince(environment.nowMillis() - LATELY_MILLIS);
  }

  boolean hasMemberFarBehind() {
    return confirmations.isAnyBehindBy(FEW_ENTRIES);
  }

  private boolean hasLackedMajorityFor(long millis) {
    return lacksMajority() && environment.nowMillis() - waitingSince > millis;
  }

  private boolean lacksMajority() {
    return confirmations.onMajority() < last;
  }

  private void restartWait() {
    waitingSince = environment.nowMillis();
    probeAt = waitingSince + PROBE_MILLIS;
  }
}
