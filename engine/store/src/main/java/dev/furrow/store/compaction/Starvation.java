package dev.furrow.store.compaction;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells from Linux's accounts whether some threads get less than a tenth of the CPU time that they
 * ask for. A wait for a disk or a lock does not count. Any thread may be added, and one may ask.
 */
final class Starvation {
  private static final int FLOOR_ONE_IN = 10;
  private static final long LEAST_SAMPLE_NANOS = 250_000_000;

  private record Account(long ranNanos, long queuedNanos) {}

  private final Path ownAccount;
  private final Map<Path, Account> accounts = new ConcurrentHashMap<>();
  private long ranNanos;
  private long queuedNanos;
  private boolean isStarved;

  /**
   * @param ownAccount leads each thread to its own {@code schedstat}
   */
  Starvation(Path ownAccount) {
    this.ownAccount = ownAccount;
  }

  void addThisThread() {
    try {
      Path file = ownAccount.toRealPath();
      accounts.put(file, read(file));
    } catch (IOException _) {
      // Only Linux keeps accounts, and only there do threads yield.
    }
  }

  /** The verdict stands until the threads have asked for enough time to give another. */
  boolean isStarved() {
    accounts.keySet().forEach(this::addUp);
    long wantedNanos = ranNanos + queuedNanos;
    if (wantedNanos >= LEAST_SAMPLE_NANOS) {
      isStarved = ranNanos < wantedNanos / FLOOR_ONE_IN;
      ranNanos = 0;
      queuedNanos = 0;
    }
    return isStarved;
  }

  /** A busy hour says nothing of the next. */
  void forget() {
    isStarved = false;
  }

  private void addUp(Path file) {
    try {
      Account now = read(file);
      if (accounts.put(file, now) instanceof Account before) {
        ranNanos += now.ranNanos - before.ranNanos;
        queuedNanos += now.queuedNanos - before.queuedNanos;
      }
    } catch (IOException _) {
      if (Files.notExists(file)) {
        accounts.remove(file);
      }
    }
  }

  private static Account read(Path file) throws IOException {
    String[] numbers = Files.readString(file).split(" ", 3);
    return new Account(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]));
  }
}
