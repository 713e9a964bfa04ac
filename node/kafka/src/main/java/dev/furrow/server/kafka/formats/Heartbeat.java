package dev.furrow.server.kafka.formats;

import dev.furrow.core.Json;
import dev.furrow.core.rows.ChangeStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One that has passed through its database's log.
 *
 * @param place its times, and its position if that follows the order of commits
 * @param isRow whether it is the change of a table, as in any database but PostgreSQL
 * @param unlogged what it reports of a table; null if it should report on that, and does not
 * @param link null unless the heartbeats name each other
 * @param hasDefault whether it has a default where Debezium gives a null, as any row then would
 */
public record Heartbeat(
    ChangeStamp place,
    boolean isRow,
    @Nullable List<Unlogged> unlogged,
    @Nullable Link link,
    boolean hasDefault) {
  /**
   * A heartbeat's place in its database's chain.
   *
   * @param own the database's time in nanoseconds, or more, so that it rises. A mere count makes
   *     any hole seem older than the last snapshot.
   * @param previous that of the database's heartbeat before
   * @param history the server's identifier, and any timeline
   */
  public record Link(long own, long previous, String history) {
    public long previousAt() {
      return previous / 1_000;
    }
  }

  /**
   * The last thing that may have changed rows without a record.
   *
   * @param column empty for the whole table
   * @param at when it was noticed. A heartbeat gives that by the database's clock.
   */
  public record Unlogged(String column, long at, String what) {
    /** Such a one has a record of its own, and is reported only so that this can be checked. */
    public boolean isTruncation() {
      return column.equals("furrow.truncated");
    }
  }

  /** By the database's clock. All that was committed by then has been sent. */
  public long committedAt() {
    return place.madeAt();
  }

  /** By the connector's clock. */
  public long sentAt() {
    return place.sentAt();
  }

  /** Reads what {@code deploy/postgres-heartbeat.sql} emits. Others may send any text there. */
  static Heartbeat ofMessage(
      ChangeStamp place, boolean hasDefault, Predicate<String> table, String prefix) {
    try {
      JsonNode message = Json.MAPPER.readTree(prefix);
      return new Heartbeat(
          place,
          false,
          reportOn(table, message.path("furrow")),
          linkIn(message.path("furrow_link")),
          hasDefault);
    } catch (RuntimeException notOurs) {
      return new Heartbeat(place, false, null, null, hasDefault);
    }
  }

  private static @Nullable Link linkIn(JsonNode link) {
    return link.isObject()
        ? new Link(
            link.required("own").longValue(),
            link.required("previous").longValue(),
            link.required("history").asString())
        : null;
  }

  private static @Nullable List<Unlogged> reportOn(Predicate<String> table, JsonNode tables) {
    List<Unlogged> found = new ArrayList<>();
    boolean isFollowed = false;
    for (var each : tables.properties()) {
      if (table.test(each.getKey())) {
        isFollowed = true;
        each.getValue().forEachEntry((column, change) -> found.add(unlogged(column, change)));
      }
    }
    return isFollowed ? found : null;
  }

  private static Unlogged unlogged(String column, JsonNode change) {
    return new Unlogged(
        column, Envelope.micros(change.path("at")), change.path("what").asString(""));
  }
}
