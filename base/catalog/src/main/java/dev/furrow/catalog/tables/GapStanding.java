package dev.furrow.catalog.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.definitions.Connector;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A gap at one acceptance time, as users are shown it.
 *
 * @param missing the parts of its range that no load owns
 * @param missingAhead the same of the times {@link Gap.Version#ahead} of it
 * @param wayOn what its table's team can do about it, unless nothing is missing
 */
public record GapStanding(
    long id,
    String target,
    Status status,
    Gap.Cause cause,
    String detail,
    @Micros long from,
    @Micros long to,
    List<TimeRange> missing,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TimeRange> missingAhead,
    @Micros long openedAt,
    Gap.@Nullable Acceptance acceptance,
    @Nullable String wayOn) {

  /** What an answer that depends on the gap's event times is. */
  public enum Status {
    /** Not available. */
    OPEN,
    /** Degraded. */
    ACCEPTED,
    /** Whole, for as long as the loads that own its range are published, or none is around it. */
    FILLED,
    /** Whole, since its rows were streamed after all. */
    CLOSED
  }

  static GapStanding of(Table table, Gap gap, Losses losses, long asOf) {
    Gap.Version version = Objects.requireNonNull(gap.at(asOf));
    Status status;
    if (losses.isEmpty()) {
      status = gap.closedAt() <= asOf ? Status.CLOSED : Status.FILLED;
    } else {
      status = losses.refused().isEmpty() ? Status.ACCEPTED : Status.OPEN;
    }
    return new GapStanding(
        gap.id(),
        table.name(),
        status,
        gap.cause(),
        version.detail(),
        version.range().from(),
        version.range().to(),
        losses.all().minus(new TimeRange(version.range().to(), Times.NEVER)).ranges(),
        losses.all().minus(version.range()).ranges(),
        gap.openedAt(),
        version.acceptance(),
        losses.isEmpty() ? null : wayOn(table, gap, version, status, losses.all()));
  }

  private static String wayOn(
      Table table, Gap gap, Gap.Version version, Status status, Coverage missing) {
    if (missing.start() >= version.range().to()) {
      return "its range is loaded, but lost rows may be dated ahead, up to %s: load that far once it has passed, or send any such rows again and run `furrow gaps close %d`"
          .formatted(Times.format(missing.end()), gap.id());
    }
    if (gap.cause() == Gap.Cause.UPGRADE) {
      return "it closes by itself, which takes every shard and, if there are rejects, the topic's secrets and schema registry; or give them up with `furrow rejects discard %s`"
          .formatted(table.name());
    }
    if (gap.cause() == Gap.Cause.UNTRIED) {
      return "check that dropping or switching a partition makes the table stale, and then run `furrow gaps close %d`"
          .formatted(gap.id());
    }
    if (table.connector() instanceof Connector connector && gap.cause() != Gap.Cause.RETIRED) {
      return gap.openedAt() <= connector.since()
          ? "it closes by itself, once the new topic's snapshot is read"
          : "%shave the connector take a new snapshot, which closes it; or run `furrow gaps close %d` if no change is missing"
              .formatted(
                  gap.cause().isOfRejects()
                      ? "mend what `furrow rejects %s` shows, and replay them or "
                          .formatted(table.name())
                      : "",
                  gap.id());
    }
    if (gap.cause() == Gap.Cause.FLATTENED) {
      return "start a connector that does not flatten, and apply the table with its new topic and `format: debezium`; or, if no row is ever updated or deleted, run `furrow gaps close %d`"
          .formatted(gap.id());
    }
    String fill =
        switch (gap.cause()) {
          case REJECTS, RENAMED ->
              "run `furrow rejects replay %1$s` and `furrow gaps close %2$d`, or load that range, or give the records up with `furrow rejects discard %1$s`"
                  .formatted(table.name(), gap.id());
          case RESTORE ->
              "load that range, or send its rows again and run `furrow gaps close %d`"
                  .formatted(gap.id());
          case RECOVERY ->
              "repeat any writes, loads, patches and reverts from that time, and run `furrow gaps close %d`"
                  .formatted(gap.id());
          case MOVED ->
              "load that range again, or run `furrow gaps close %d` if no update ever changed a row's entity"
                  .formatted(gap.id());
          case UNCHECKED ->
              "run `furrow gaps close %d` if the brokers were not put back from a snapshot, or else load that range"
                  .formatted(gap.id());
          case MISREAD ->
              "mend the definition and load that range again, or run `furrow gaps close %d` if its rows were read as they were meant"
                  .formatted(gap.id());
          case SNAPSHOT ->
              "load that range again, or run `furrow gaps close %d` if no row was deleted meanwhile"
                  .formatted(gap.id());
          case UNLOADED -> "load that range, with --allow-empty if it has no rows";
          case DROPPED ->
              "list the field as `optional` if null is right; or else send those rows again and run `furrow gaps close %d`"
                  .formatted(gap.id());
          case DELETION ->
              "find them with `furrow rejects %s`, retract their rows with `furrow patch` (or load up to now, if rows have come back), and run `furrow gaps close %d`"
                  .formatted(table.name(), gap.id());
          default -> "load that range";
        };
    return (version.range().to() == Times.NEVER ? "end its cause, then " : "")
        + fill
        + (status == Status.OPEN
            ? "; or team %s can do without the rows: `furrow gaps accept %d`"
                .formatted(table.team(), gap.id())
            : "");
  }

  /** An open gap only marks a value that needs nothing of it but times past its range. */
  public GapStanding asMetBy(Needed value) {
    return status != Status.OPEN || anyTouches(missing, value.first(), value.last())
        ? this
        : new GapStanding(
            id,
            target,
            Status.ACCEPTED,
            cause,
            detail,
            from,
            to,
            missing,
            missingAhead,
            openedAt,
            acceptance,
            wayOn);
  }

  /** Whether something is missing from {@code first} through {@code last}. */
  public boolean touches(long first, long last) {
    return anyTouches(missing, first, last) || anyTouches(missingAhead, first, last);
  }

  private static boolean anyTouches(List<TimeRange> ranges, long first, long last) {
    return ranges.stream().anyMatch(range -> range.from() <= last && first < range.to());
  }

  /**
   * One sentence with the cause and the way on. The detail may quote a record, so it is left out.
   */
  public String describe() {
    return "%s has %s gap (%d) from %s, because %s (%s)"
        .formatted(
            target,
            status == Status.ACCEPTED ? "an accepted" : "a",
            id,
            new TimeRange(from, to),
            cause.words(),
            wayOn);
  }
}
