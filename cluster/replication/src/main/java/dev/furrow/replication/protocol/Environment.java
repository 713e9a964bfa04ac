package dev.furrow.replication.protocol;

import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Everything outside the protocol. Replicas run one call at a time and touch the world only through
 * this, so a seeded simulation can run the same code.
 */
public interface Environment {
  /** The size of work that may take any time. */
  long LENGTHY = Long.MAX_VALUE;

  /** The size of work that replays a part of a copy's backlog. */
  long BACKLOG = LENGTHY - 1;

  String node();

  /** Random, and different each time the node starts. */
  long processId();

  /** A monotonic clock. It only paces retries and waits, so no promise rests on it. */
  long nowMillis();

  Journal journal();

  CopyStore store(int shard);

  /** The message may be lost, delayed, repeated or overtaken. */
  void send(String node, Message message);

  /**
   * Runs blocking work elsewhere, then calls one of the two callbacks like any other input.
   *
   * @param bytes how much it has to get through, or {@link #LENGTHY}
   */
  <T> void background(long bytes, Callable<T> work, Consumer<T> done, Consumer<Throwable> failed);

  /** Asks for a {@link Replicas#step} at a time on that clock, or sooner. */
  void stepBy(long millis);

  /** Hints that more is durable, so a report to the registry is worth sending. */
  void reportSoon();
}
