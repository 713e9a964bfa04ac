package dev.furrow.catalog.definitions;

import dev.furrow.core.Micros;
import org.jspecify.annotations.Nullable;

/**
 * The Debezium connector whose topic a table mirrors. Only the registry sets the last three.
 *
 * @param name its {@code topic.prefix}
 * @param table the database's, as its last one to three names
 * @param heartbeats the topic of the changes that its {@code heartbeat.action.query} makes
 * @param schemaChanges the topic of its DDL, if that is read
 * @param viewId the column that tells a view's rows apart; null for a source
 * @param since when the table became a mirror
 * @param sweptAt when the last snapshot or truncation that every shard has swept began, by the
 *     connector's clock, or else 0
 * @param formerTopicId that of the topic which it read before, if any
 */
public record Connector(
    String name,
    String table,
    String heartbeats,
    String notifications,
    @Nullable String schemaChanges,
    @Nullable String viewId,
    @Micros long since,
    long sweptAt,
    @Nullable String formerTopicId) {
  /** The column of a heartbeat's row with the last time at which rows may have changed unlogged. */
  public static final String UNLOGGED_AT = "unlogged_at";

  /** The column of a heartbeat's row that each heartbeat raises. */
  public static final String BEATS = "beats";

  public Connector with(long mirrorSince, long resetAt, @Nullable String topicIdBefore) {
    return new Connector(
        name,
        table,
        heartbeats,
        notifications,
        schemaChanges,
        viewId,
        mirrorSince,
        resetAt,
        topicIdBefore);
  }

  public boolean hasSwept() {
    return sweptAt != 0;
  }

  /** Whether a full name such as {@code shop.public.payments} is that of its table. */
  public boolean isOfTable(String fullName) {
    return fullName.equals(table) || fullName.endsWith("." + table);
  }
}
