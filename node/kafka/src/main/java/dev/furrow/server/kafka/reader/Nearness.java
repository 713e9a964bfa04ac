package dev.furrow.server.kafka.reader;

import java.time.Duration;

/**
 * How far a cursor steps back for a shard, rather than leave it to a second cursor. Two cursors
 * parse every record twice, so on a busy topic the one behind may never catch up. A failover puts
 * shards a second or two apart, which is many records there. See journal/stream-readers.md.
 */
final class Nearness {
  /** Any node reads so many in a fraction of a second. */
  static final long LEAST_RECORDS = 50_000;

  /** The shards that are ahead wait this long, which leaves them well within a score's limit. */
  private static final long REREADING_NANOS = Duration.ofMillis(1_500).toNanos();

  private long records = LEAST_RECORDS;
  private long takenInSpan;
  private long cpuNanosBeforeSpan;

  Nearness(long cpuNanos) {
    cpuNanosBeforeSpan = cpuNanos;
  }

  /** Call it after each round, with the reading thread's CPU time so far. */
  void note(long taken, long cpuNanos) {
    takenInSpan += taken;
    long spent = cpuNanos - cpuNanosBeforeSpan;
    if (spent >= REREADING_NANOS) {
      records = Math.max(LEAST_RECORDS, takenInSpan * REREADING_NANOS / spent);
      takenInSpan = 0;
      cpuNanosBeforeSpan = cpuNanos;
    }
  }

  long records() {
    return records;
  }
}
