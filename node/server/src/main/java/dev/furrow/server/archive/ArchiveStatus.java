package dev.furrow.server.archive;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.features.LocalNeeds;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archive's part of the cluster's status.
 *
 * @param archivedBytes for one copy of each shard
 * @param lackingBytes for all copies
 */
public record ArchiveStatus(
    ArchiveUrl url,
    long archivedBytes,
    long lackingBytes,
    List<KeptWhole> keptWhole,
    List<String> problems) {
  /** A table of which nothing leaves the nodes. */
  public record KeptWhole(String target, String reason) {}

  /** Null if there is no archive. */
  public static @Nullable ArchiveStatus of(
      Catalog catalog, Map<String, ArchiveReport> byNode, long time) {
    if (!(catalog.archive() instanceof ArchiveSettings settings)) {
      return null;
    }
    LocalNeeds needs = new LocalNeeds(catalog, List.of(), time);
    int copies = catalog.cluster().copies();
    return new ArchiveStatus(
        settings.url(),
        byNode.values().stream().mapToLong(ArchiveReport::archivedBytes).sum() / copies,
        byNode.values().stream().mapToLong(ArchiveReport::lackingBytes).sum(),
        catalog.tables().stream()
            .flatMap(
                table ->
                    Stream.ofNullable(needs.whyWhole(table, time))
                        .map(why -> new KeptWhole(table.name(), why)))
            .toList(),
        byNode.entrySet().stream()
            .flatMap(node -> node.getValue().problems(node.getKey()))
            .distinct()
            .sorted()
            .toList());
  }
}
