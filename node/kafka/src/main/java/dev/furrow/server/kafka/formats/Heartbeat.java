package dev.furrow.server.kafka.formats;

import dev.furrow.core.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One that has passed through its database's log.
 *
 * @param committedAt by the database's clock. All that was committed by then has been sent.
 * @param sentAt by the connector's clock
 * @param isRow whether it is the change of a table, as in any database but PostgreSQL
 * @param unlogged what it reports of a table; null if it should report on that, and does not
 */
public record Heartbeat(
    long committedAt, long sentAt, boolean isRow, @Nullable List<Unlogged> unlogged) {
  /**
   * The last thing that may have changed rows without a record.
   *
   * @param column empty for the whole table
   * @param at when it was noticed. A heartbeat gives that by the database's clock.
   */
  public record Unlogged(String column, long at, String what) {}

  /** Reads what {@code deploy/postgres-heartbeat.sql} emits. Others may send any text there. */
  static @Nullable List<Unlogged> reportOn(Predicate<String> table, String prefix) {
    List<Unlogged> found = new ArrayList<>();
    boolean isFollowed = false;
    try {
      for (var each : Json.MAPPER.readTree(prefix).path("furrow").properties()) {
        if (table.test(each.getKey())) {
          isFollowed = true;
          each.getValue().forEachEntry((column, change) -> found.add(unlogged(column, change)));
        }
      }
    } catch (RuntimeException notOurs) {
      return null;
    }
    return isFollowed ? found : null;
  }

  private static Unlogged unlogged(String column, JsonNode change) {
    return new Unlogged(
        column, Envelope.micros(change.path("at")), change.path("what").asString(""));
  }
}
