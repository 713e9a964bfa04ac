package dev.furrow.catalog;

import dev.furrow.catalog.access.AuditEntry;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Who changed what. Both lists are oldest first.
 *
 * @param pages where the annex has the older entries
 * @param recent the entries after those
 */
public record AuditLog(ChunkedList<Page> pages, ChunkedList<AuditEntry> recent) {
  public static final String CHANGE_MEMBERS = "change_members";
  public static final String BACKUP = "backup";
  public static final String RESTORE = "restore";

  static final AuditLog EMPTY = new AuditLog(ChunkedList.empty(), ChunkedList.empty());

  /**
   * What the catalog keeps of a run of entries.
   *
   * @param subjects their hashes, in ascending order, so that a search can pass over the page
   * @param landmarks the entries that the registry's leader must find without any shard
   */
  public record Page(String digest, int size, List<Integer> subjects, List<AuditEntry> landmarks) {
    public static Page of(String digest, List<AuditEntry> entries) {
      return new Page(
          digest,
          entries.size(),
          entries.stream().map(entry -> entry.subject().hashCode()).distinct().sorted().toList(),
          entries.stream().filter(AuditLog::isLandmark).toList());
    }

    public boolean mayHave(String subject) {
      return Collections.binarySearch(subjects, subject.hashCode()) >= 0;
    }
  }

  /** Every restore and change of the registry's members, newest first. */
  public Stream<AuditEntry> landmarks() {
    return Stream.concat(
        recent.reversed().stream().filter(AuditLog::isLandmark),
        pages.reversed().stream().flatMap(page -> page.landmarks().reversed().stream()));
  }

  /**
   * The cluster's ancestry, newest first. Each restore's subject is the cluster that it made, and
   * its detail names the parent and the instant of the fork.
   */
  public Stream<AuditEntry> restores() {
    return landmarks().filter(entry -> entry.action().equals(RESTORE));
  }

  AuditLog plus(AuditEntry entry) {
    return new AuditLog(pages, recent.plus(entry));
  }

  /** It stands for the oldest recent entries. In an image, the pages come before there are any. */
  AuditLog plus(Page page) {
    int moved = Math.min(page.size(), recent.size());
    return new AuditLog(pages.plus(page), ChunkedList.from(recent.subList(moved, recent.size())));
  }

  private static boolean isLandmark(AuditEntry entry) {
    return Set.of(CHANGE_MEMBERS, RESTORE).contains(entry.action());
  }
}
