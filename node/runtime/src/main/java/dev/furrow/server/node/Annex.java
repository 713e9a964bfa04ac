package dev.furrow.server.node;

import dev.furrow.catalog.AnnexPage;
import dev.furrow.catalog.AuditLog;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.Shards;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives back the records that have moved from the catalog to the shards. Its methods wait for a
 * shard, so no score and no alias move may call them.
 */
public final class Annex {
  private final Timeline timeline;
  private final Blobs pages;

  public Annex(Timeline timeline, Shards shards, ShardCalls calls, Workers workers) {
    this.timeline = timeline;
    pages =
        new Blobs(
            TableSchema.ANNEX_ID,
            "annex page",
            timeline,
            shards,
            calls,
            ShardCalls.Pace.INTERACTIVE,
            workers.interactive());
  }

  public int shardOf(AnnexPage.Move page) {
    return pages.shardOf(Sha256.hex(page.bytes()));
  }

  public Blobs.Stored store(AnnexPage.Move page) {
    return pages.store(page.bytes());
  }

  /** For its files, options and report. The rest of it is as it was when it moved. */
  public Load detailsOf(Load load) {
    return load.annex() instanceof String page
        ? read(page).loads().stream().filter(old -> old.id() == load.id()).findAny().orElseThrow()
        : load;
  }

  /** The same for many, in no order. It reads each page once. */
  public Stream<Load> detailsOf(List<Load> loads) {
    Set<Long> ids = loads.stream().map(Load::id).collect(Collectors.toSet());
    return Stream.concat(
        loads.stream().filter(load -> load.annex() == null),
        loads.stream()
            .flatMap(load -> Stream.ofNullable(load.annex()))
            .distinct()
            .flatMap(page -> read(page).loads().stream())
            .filter(load -> ids.contains(load.id())));
  }

  /** Makes gate results whole for one answer, and reads each page once. */
  public UnaryOperator<List<GateResult>> wholeResults() {
    return new Results()::whole;
  }

  /**
   * The same, for answers from which a rollback is chosen. While a page is out of reach, results
   * stay as the catalog has them, which names the page.
   */
  public UnaryOperator<List<GateResult>> resultsAtHand() {
    return new Results()::atHand;
  }

  /** Newest first. */
  public List<AuditEntry> audit(AuditLog log, @Nullable String subject, int skip, int limit) {
    List<AuditEntry> found = new ArrayList<>();
    int toSkip = skip;
    for (int next = log.pages().size(); next >= 0 && found.size() < limit; next--) {
      AuditLog.Page page = next == log.pages().size() ? null : log.pages().get(next);
      if (page != null && subject == null && page.size() <= toSkip) {
        toSkip -= page.size();
      } else if (page == null || subject == null || page.mayHave(subject)) {
        List<AuditEntry> entries = page == null ? log.recent() : read(page.digest()).audit();
        List<AuditEntry> matching =
            entries.reversed().stream()
                .filter(entry -> subject == null || entry.subject().equals(subject))
                .toList();
        matching.stream().skip(toSkip).limit(limit - found.size()).forEachOrdered(found::add);
        toSkip = Math.max(0, toSkip - matching.size());
      }
    }
    return found;
  }

  /** Whether the audit log has such an entry. It reads no page that is older than the newest. */
  public boolean hasAudited(String subject, Predicate<AuditEntry> wanted) {
    AuditLog log = timeline.catalog().auditLog();
    Predicate<AuditEntry> matches = wanted.and(entry -> entry.subject().equals(subject));
    return log.recent().stream().anyMatch(matches)
        || log.pages().reversed().stream()
            .anyMatch(
                page ->
                    page.mayHave(subject)
                        && read(page.digest()).audit().stream().anyMatch(matches));
  }

  private AnnexPage read(String page) {
    return AnnexPage.decode(pages.read(page, timeline.time()));
  }

  private record Key(String check, @Nullable String policy, long recordedAt) {
    static Key of(GateResult result) {
      return new Key(result.check(), result.policy(), result.recordedAt());
    }
  }

  private final class Results {
    private final Set<String> readPages = new HashSet<>();
    private final Map<Key, GateResult> found = new HashMap<>();
    private boolean outOfReach;

    List<GateResult> whole(List<GateResult> results) {
      return results.stream().map(this::restore).toList();
    }

    List<GateResult> atHand(List<GateResult> results) {
      try {
        return outOfReach ? results : whole(results);
      } catch (FurrowException e) {
        if (!e.code().retryable()) {
          throw e;
        }
        outOfReach = true;
        return results;
      }
    }

    private GateResult restore(GateResult result) {
      if (!(result.annex() instanceof String page)) {
        return result;
      }
      if (readPages.add(page)) {
        read(page).results().forEach(whole -> found.put(Key.of(whole), whole));
      }
      return Objects.requireNonNull(found.get(Key.of(result)));
    }
  }
}
