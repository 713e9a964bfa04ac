package dev.furrow.faults.workload;

import static dev.furrow.core.Times.SECOND;

import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Gives one borrower after another many flushed events that nothing hides, and every other one
 * enough new events for a live fold. Then changes those events in every way that must outdate their
 * partial aggregates.
 */
final class BusyBorrowers {
  private static final int BACKLOG = 1500;
  private static final int BURST = 4200;
  private static final int STEPS_PER_BORROWER = 30;

  private final Session session;
  private final Streams streams;
  private final Batches batches;
  private int steps;
  private boolean hasBurst;
  private volatile int entity;

  BusyBorrowers(Session session, Streams streams, Batches batches) {
    this.session = session;
    this.streams = streams;
    this.batches = batches;
  }

  int entity() {
    return entity;
  }

  /** For one thread only. */
  void next(RandomGenerator random) {
    if (steps++ % STEPS_PER_BORROWER == 0) {
      int next = random.nextInt(Session.ENTITIES);
      streams.send(Table.BUSY, Stream.generate(() -> late(next, random)).limit(BACKLOG).toList());
      session.insist("nightly", Session.post("/v1/nightly", Map.of()), random);
      hasBurst = !hasBurst;
      if (hasBurst) {
        streams.send(Table.BUSY, Stream.generate(() -> recent(next, random)).limit(BURST).toList());
      }
      entity = next;
    } else if (random.nextInt(20) == 0) {
      batches.disturbBusyBorrower(random);
    } else {
      streams.send(Table.BUSY, List.of(nextRow(random)));
    }
  }

  private Row nextRow(RandomGenerator random) {
    Row earlier =
        Session.pick(streams.sent(Table.BUSY, hasBurst ? BACKLOG + BURST : BACKLOG), random);
    return switch (random.nextInt(40)) {
      case 0 -> late(entity, random);
      case 1 -> earlier.withAmount(null);
      case 2 -> earlier.withAmount(Session.amount(random));
      default -> new Row(entity, session.newest(), streams.nextId(), Session.amount(random));
    };
  }

  private Row recent(int borrower, RandomGenerator random) {
    long time = session.newest() - random.nextLong(10 * SECOND);
    return new Row(borrower, time, streams.nextId(), Session.amount(random));
  }

  /** In a round second, so that a window starts between the same two events for a while. */
  private Row late(int borrower, RandomGenerator random) {
    long time = session.newest() - random.nextLong(45 * SECOND);
    return new Row(borrower, time - time % SECOND, streams.nextId(), Session.amount(random));
  }
}
