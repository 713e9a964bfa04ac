package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one node stands with the archive.
 *
 * @param archivedBytes what its copies have only there
 * @param lackingBytes how much of that it has yet to fetch
 * @param problem why its last work there failed
 * @param lost the files that it has found lost or damaged
 */
public record ArchiveReport(
    long archivedBytes, long lackingBytes, @Nullable String problem, List<String> lost) {
  static final int MOST_NAMED = 5;

  public Stream<String> problems(String node) {
    return Stream.concat(
        Stream.ofNullable(problem).map(text -> node + ": " + text),
        lost.stream().map(sha256 -> Archive.lost(sha256).getMessage()));
  }
}
