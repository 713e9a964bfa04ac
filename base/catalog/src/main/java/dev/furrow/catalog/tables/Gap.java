package dev.furrow.catalog.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Event times for which a table is known to lack rows. A load that owns them hides the stream
 * there, and so the gap, for as long as it is published. Any load from before a recovery may since
 * have been patched or replaced, so only later ones hide its gap, or one for moved rows or a
 * snapshot. None hides an upgrade's, which may stand for a rejected deletion.
 *
 * @param id rises over all tables
 * @param key what its finder calls it, so that finding it again records nothing new
 * @param versions what has been known of it, oldest first
 * @param closedAt when the missing rows had been streamed after all
 * @param sentAt that of its last {@link FeedBreak}, or 0
 */
public record Gap(
    long id,
    int tableId,
    String key,
    Cause cause,
    List<Version> versions,
    @Micros long closedAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long sentAt) {

  /** How the key starts of a gap that marks every entity because of a few that are unknown. */
  public static final String UNTRACED = "untraced ";

  /** Begins the key of a restore's gap in a table that was known to take posts only later. */
  public static final String POSTED_SINCE = "posted since restore ";

  /** The same where a view has each row's last version, and lacks only those before it. */
  public static final String THINNED = UNTRACED + "thinned ";

  /** The key of a table's one gap of cause {@link Cause#UPGRADE}. */
  public static final String UPGRADE_KEY = "upgrade";

  /** The same for {@link Cause#FLATTENED}, in a table from before release 0.6.0. */
  public static final String FLATTENED_KEY = UNTRACED + "flattened";

  /** Why the rows are missing. */
  public enum Cause {
    RETENTION("the broker's retention removed records before they were read"),
    COMPACTION("the broker's compaction removed records before they were read"),
    TRUNCATION("the broker's log was truncated"),
    UNCHECKED(
        "the last record that was read left the topic while no node was reading, so nothing shows that its log is still the same"),
    RECREATED("the topic was deleted and made again"),
    SKIPPED("start_from skipped records"),
    REJECTS("records were rejected"),
    RESTORE("the cluster was restored from a backup that lacks what was written after it"),
    UNLOADED("its loads leave that range out"),
    DROPPED("rows lack a field that the earlier ones had"),
    RENAMED("rows that lack a usual field and have a new name were rejected"),
    DELETION("deletions in the topic were not applied, or not undone"),
    RECOVERY(
        "the registry carried on from one disk, which may lack the last rows, loads and patches"),
    FLATTENED("its feed has flattened changes, which do not say what they replace"),
    RETIRED("it was retired"),
    UPGRADE("the records that an earlier release may have rejected are not marked yet"),
    MOVED("an earlier release took updates that may have left rows with their former entities"),
    MISREAD("an earlier release guessed at what some rows meant"),
    SNAPSHOT(
        "the connector took another snapshot, which has no record of the rows deleted before it"),
    BROKEN("nothing proves that its rows are still the database's"),
    UNTRIED("nobody has said that its heartbeat's query reports unlogged changes");

    private final String words;

    Cause(String words) {
      this.words = words;
    }

    public String words() {
      return words;
    }

    /** Whether the values may well be right or nearly so, so that no score stops for the gap. */
    boolean isDoubt() {
      return this == DROPPED
          || this == RENAMED
          || this == DELETION
          || this == UPGRADE
          || this == MOVED
          || this == MISREAD
          || this == UNCHECKED
          || this == SNAPSHOT;
    }

    /** Whether the rows that it lacks are in the quarantine. */
    public boolean isOfRejects() {
      return this == REJECTS || this == RENAMED || this == DELETION;
    }

    public String code() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * The gap from one acceptance time on.
   *
   * @param range has no end while the cause lasts
   * @param lostAfter none of the rows would have been accepted by then, so no answer lacked them
   * @param ahead how far past the range they may be dated. No load can fill those times yet, so
   *     they mark an answer, and never refuse one.
   */
  public record Version(
      @Micros long since,
      TimeRange range,
      @Micros long lostAfter,
      String detail,
      @Nullable Acceptance acceptance,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long ahead) {
    /** With no row past its range. */
    public Version(
        long since,
        TimeRange range,
        long lostAfter,
        String detail,
        @Nullable Acceptance acceptance) {
      this(since, range, lostAfter, detail, acceptance, 0);
    }

    /** The event times that the table's team has agreed to do without, perhaps none. */
    public TimeRange accepted() {
      return acceptance == null ? new TimeRange(range.from(), range.from()) : acceptance.range();
    }
  }

  /**
   * A team's word that answers may be given without the missing rows.
   *
   * @param range the gap as it was then; what it grows by later is not accepted
   */
  public record Acceptance(@Micros long at, TimeRange range, String author, String reason) {}

  public Gap {
    versions = List.copyOf(versions);
  }

  public Gap(long id, int tableId, String key, Cause cause, List<Version> versions, long closedAt) {
    this(id, tableId, key, cause, versions, closedAt, 0);
  }

  /** How the key of a gap for a {@link Cause#DROPPED dropped} field starts. A number follows. */
  public static String droppedKey(String field) {
    return "dropped " + field.length() + " " + field + " ";
  }

  /** The same for a sparse field, which only most rows' lacking it puts in doubt. */
  public static String vanishedKey(String field) {
    return "sparse " + droppedKey(field);
  }

  /** Whether a gap starts accepted, and stays so as it grows. */
  public static boolean isDoubt(Cause cause, String key) {
    return cause.isDoubt() || key.startsWith(UNTRACED) || key.startsWith(POSTED_SINCE);
  }

  public long openedAt() {
    return versions.getFirst().since();
  }

  /** When it got the range that it has. */
  private long lastGrewAt() {
    return versions.stream()
        .filter(version -> version.range().equals(latest().range()))
        .mapToLong(Version::since)
        .min()
        .orElseThrow();
  }

  public Version latest() {
    return versions.getLast();
  }

  /** Absent before the gap was recorded. */
  public @Nullable Version at(long asOf) {
    for (Version version : versions.reversed()) {
      if (version.since() <= asOf) {
        return version;
      }
    }
    return null;
  }

  /**
   * The event times that answers at {@code asOf} may lack, by what was known at a time when it had
   * been recorded. The word that no row is missing past the range counts only from when it is
   * given.
   */
  TimeRange mayLack(long asOf, long knownAt) {
    Version known = Objects.requireNonNull(at(knownAt));
    long ahead = at(asOf) instanceof Version then ? then.ahead() : 0;
    for (Version later : versions) {
      if (later.since() > asOf && later.since() <= knownAt) {
        ahead = Math.max(ahead, later.ahead());
      }
    }
    return new TimeRange(known.range().from(), known.range().to() + ahead);
  }

  public boolean closed() {
    return closedAt != Times.NEVER;
  }

  public Gap with(Version next) {
    List<Version> all = new ArrayList<>(versions);
    all.add(next);
    return new Gap(id, tableId, key, cause, all, closedAt, sentAt);
  }

  public Gap closed(long time) {
    return new Gap(id, tableId, key, cause, versions, time, sentAt);
  }

  public Gap sentAt(long time) {
    return new Gap(id, tableId, key, cause, versions, closedAt, time);
  }

  /** Whether a snapshot or truncation that was sent at that time came after its cause. */
  boolean precedes(long resetAt) {
    return (cause == Cause.BROKEN ? sentAt : lastGrewAt()) < resetAt;
  }
}
