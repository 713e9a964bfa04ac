package dev.furrow.catalog.shards;

import java.util.List;

/**
 * What tells a mirror's rows apart besides their entity, time and id.
 *
 * @param columns the others in its records' keys, often none
 * @param since when the connector sent the first record that was seen with them
 * @param cameWithSnapshot whether that was a snapshot's row, so that all earlier rows are replaced
 */
public record FeedKey(List<String> columns, long since, boolean cameWithSnapshot) {
  public FeedKey {
    columns = List.copyOf(columns);
  }
}
