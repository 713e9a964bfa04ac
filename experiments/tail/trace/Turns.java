package dev.furrow.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Switches changes on and off within one run. Each line of the file that {@code FURROW_TURNS} names
 * lists those that are on for one turn of 5 s, by the wall clock. Without a file, all are on.
 */
public final class Turns {
  private static final String FILE = System.getenv().getOrDefault("FURROW_TURNS", "");
  private static volatile Set<String> on = Set.of();

  static {
    if (!FILE.isEmpty()) {
      Thread follower = new Thread(Turns::follow, "turns");
      follower.setDaemon(true);
      follower.start();
    }
  }

  private Turns() {}

  public static boolean on(String change) {
    return FILE.isEmpty() || on.contains(change);
  }

  private static void follow() {
    while (true) {
      try {
        List<String> turns = Files.readAllLines(Path.of(FILE));
        if (!turns.isEmpty()) {
          int turn = (int) (System.currentTimeMillis() / 5000 % turns.size());
          on = Set.copyOf(List.of(turns.get(turn).split(" ", -1)));
        }
      } catch (IOException e) {
        on = Set.of();
      }
      LockSupport.parkNanos((5001 - System.currentTimeMillis() % 5000) * 1_000_000);
    }
  }
}
