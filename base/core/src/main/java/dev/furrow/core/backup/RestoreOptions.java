package dev.furrow.core.backup;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options that start a cluster from a backup's folder or an archive's URL.
 *
 * @param nothingLost the operator's reason, if the restore is confirmed in advance
 * @param drills other clusters in the archive, of which nothing counts
 * @param served those whose erasures and withdrawn rights hold
 */
public record RestoreOptions(
    String source,
    @Nullable Long at,
    @Nullable String cluster,
    @Nullable String nothingLost,
    List<String> drills,
    List<String> served) {
  /** The audit log's limit. A registry that refused the reason would never be founded. */
  private static final int MAX_REASON = 2_000;

  /** Null if none is given. It throws unless they go together. */
  public static @Nullable RestoreOptions parse(
      @Nullable String source,
      @Nullable String at,
      @Nullable String cluster,
      @Nullable String nothingLost,
      List<String> drills,
      List<String> served) {
    if (source == null && !(drills.isEmpty() && served.isEmpty())) {
      throw FurrowException.badInput("--drill and --served go with --restore");
    }
    if ((at != null || cluster != null) && (source == null || !isUrl(source))) {
      throw FurrowException.badInput(
          "--at and --from-cluster go with --restore and an archive's URL; a backup in a folder has one instant");
    }
    if (source == null && nothingLost != null) {
      throw FurrowException.badInput(
          "--nothing-lost goes with --restore; for a cluster that has been restored, run `furrow confirm-restore --reason TEXT`");
    }
    return source == null
        ? null
        : new RestoreOptions(
            source, at == null ? null : Times.parse(at), cluster, nothingLost, drills, served);
  }

  public RestoreOptions(
      String source, @Nullable Long at, @Nullable String cluster, @Nullable String nothingLost) {
    this(source, at, cluster, nothingLost, List.of(), List.of());
  }

  public RestoreOptions {
    drills = List.copyOf(drills);
    served = List.copyOf(served);
    if (!Collections.disjoint(drills, served)) {
      throw FurrowException.badInput("a cluster goes under --drill or --served, and not both");
    }
    source =
        isUrl(source) ? new ArchiveUrl(source).text() : Path.of(source).toAbsolutePath().toString();
    if (nothingLost != null && (nothingLost.isBlank() || nothingLost.length() > MAX_REASON)) {
      throw FurrowException.badInput(
          "--nothing-lost takes a reason of 1 to " + MAX_REASON + " characters, for the audit log");
    }
  }

  private static boolean isUrl(String source) {
    return source.contains("://");
  }

  /** Null for a backup in a folder. */
  public @Nullable ArchiveUrl archive() {
    return isUrl(source) ? new ArchiveUrl(source) : null;
  }

  /** Why the restore needs no confirming, or null if it does. */
  public @Nullable String confirmation() {
    return nothingLost == null && at != null ? "the instant was named" : nothingLost;
  }

  public List<String> asArguments() {
    List<String> arguments = new ArrayList<>(List.of("--restore=" + source));
    if (at != null) {
      arguments.add("--at=" + Times.format(at));
    }
    if (cluster != null) {
      arguments.add("--from-cluster=" + cluster);
    }
    if (nothingLost != null) {
      arguments.add("--nothing-lost=" + nothingLost);
    }
    drills.forEach(id -> arguments.add("--drill=" + id));
    served.forEach(id -> arguments.add("--served=" + id));
    return arguments;
  }
}
