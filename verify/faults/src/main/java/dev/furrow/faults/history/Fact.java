package dev.furrow.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What was sent and what came back. Times are the cluster's, in microseconds, unless noted. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Fact {
  /** A committed instant that the answer proves, or 0. */
  default long instant() {
    return 0;
  }

  /**
   * Opens a history.
   *
   * @param wallClock the recorder's wall clock when its monotonic clock read 0
   * @param wide whether the run has the wide workload too
   */
  record Began(int format, String run, long seed, long wallClock, boolean kafka, boolean wide)
      implements Fact {}

  /** An event of an entity that gets erased. Its amount is its id, and it may be sent again. */
  record LeaverEvent(int entity, long time, long amount, long instant) implements Fact {}

  record Erasure(int entity, long instant) implements Fact {}

  /** The sum of those events. */
  record LeaverRead(int entity, long asOf, @Nullable Long value, boolean degraded)
      implements Fact {}

  /** A planted text that is never erased, so a search that works finds it. */
  record KeptText(String text) implements Fact {}

  record PurgedText(String text, long erasedAt) {}

  /**
   * A search of the nodes' folders and the archive.
   *
   * @param purged what was called purged before it began
   * @param found the files that have each planted text
   */
  record FileSearch(List<PurgedText> purged, Map<String, List<String>> found) implements Fact {}

  /** A table's {@code readers} were set, with the outsiders' team or without. */
  record Readers(boolean open) implements Fact {}

  /** An outsider asked for a feature of that table. */
  record Peek(String path) implements Fact {}

  /** An event of the source that has a retention. */
  record FleetingEvent(long time, long amount, long instant) implements Fact {}

  /** The sum of those events. */
  record FleetingRead(long time, long asOf, @Nullable Long value) implements Fact {
    public static final long WINDOW = 5 * Times.SECOND;
  }

  /** That source's {@code retained_from}. */
  record Horizon(long time) implements Fact {
    public static final long PERIOD = 30 * Times.SECOND;
  }

  /**
   * A record of a stored view's topic, which the broker acknowledged.
   *
   * @param amount one that no other record has, or null for a deletion
   */
  record AccountChange(int entity, @Nullable Long amount) implements Fact {}

  record AccountRead(
      int entity, boolean fresh, long instant, @Nullable Long amount, boolean degraded)
      implements Fact {}

  /**
   * A change in the database that a mirror follows, whether or not its connector saw it.
   *
   * @param amount one that no other change has, or null if the row has left this entity
   */
  record MirrorChange(int entity, int id, @Nullable Long amount) implements Fact {}

  /**
   * A read of that database's mirrors.
   *
   * @param amounts the source's sum over each id, from 1 on
   * @param newest the view's amount
   */
  record MirrorRead(
      int entity,
      boolean fresh,
      long instant,
      List<Long> amounts,
      @Nullable Long newest,
      boolean degraded)
      implements Fact {}

  /** For as long as this operation lasts, hundreds of callers asked without a pause. */
  record Flood() implements Fact {}

  /**
   * A model that only its monitor rolls back, in the end.
   *
   * @param failing the versions that were promoted after {@link #SOUND}, and refuse every request
   * @param holders the version after each move of its history
   */
  record MonitoredMoves(String model, List<Integer> failing, List<Integer> holders)
      implements Fact {
    /** The second version, so that a rollback too many has somewhere to go. */
    public static final int SOUND = 2;

    public static List<String> modelsIn(String run) {
      return List.of(run + "_sound", run + "_sick");
    }
  }

  /** The set-up is over, and the workload runs from here on. */
  record Ready(long instant) implements Fact {}

  /** The workload has stopped and everything is read back. Only then is the witness whole. */
  record Audited() implements Fact {}

  /**
   * Rows streamed over HTTP.
   *
   * @param probe whether this is one of the writes to every entity that time write pauses
   */
  record Write(Table table, List<Row> rows, boolean probe, long instant) implements Fact {}

  /**
   * Versions of one row of {@link Table#EVENTS}, sent in this order without waiting for an answer.
   * Each is also a {@link Write}.
   *
   * @param pipelined whether they went down one connection, or else through the Java client
   */
  record Burst(List<Row> versions, boolean pipelined) implements Fact {}

  /** A record sent to Kafka. Without an error, the broker acknowledged it. */
  record Produce(Row row) implements Fact {}

  /**
   * Records sent to a partition of {@link Feed#LEDGER}, whose event times never fall. With an
   * error, one that was not to be aborted may have been committed or not.
   *
   * @param bad the values of records that are not rows
   */
  record Transaction(int partition, List<Row> rows, List<String> bad, boolean aborted)
      implements Fact {}

  /**
   * The transaction of these rows ended the other way than its producer was told, as a plain
   * consumer of the topic found. A broker that wakes from a pause can lose a transaction's marker.
   */
  record Overturned(List<Row> rows) implements Fact {}

  /**
   * A record sent to the topic of {@link Table#LOSSY}. An entity's records are in one partition, in
   * the order of their ids.
   *
   * @param garbled whether its time is spelt in a way that the table can't read yet
   */
  record Emit(Row row, boolean garbled) implements Fact {}

  /** A loss of such records. Its operation lasts until a load or a replay has made up for it. */
  record Loss(Cause cause) implements Fact {
    public enum Cause {
      /** Records are deleted that no reader can have read. */
      RETENTION,
      /** Records are deleted as soon as they are written, so some shards may have them. */
      RACING_RETENTION,
      REJECTS
    }
  }

  record GapAccepted() implements Fact {}

  /**
   * The word that no lost row was dated past a gap.
   *
   * @param to where the load that filled it ended
   * @param loadedBy that load was published by then
   */
  record GapClosed(long id, long to, long loadedBy, long instant) implements Fact {}

  /**
   * A fresh read or score of one feature of {@link Table#LOSSY}.
   *
   * @param instant 0 for a score that was refused
   * @param value null if it was not available
   */
  record Tally(
      Feature feature,
      boolean scored,
      int entity,
      long instant,
      @Nullable Long value,
      boolean degraded)
      implements Fact {
    public boolean claimsToBeWhole() {
      return value != null && !degraded;
    }
  }

  /**
   * The training row at the instant of a tally.
   *
   * @param value null if it was refused
   */
  record TallyRow(Tally served, @Nullable Long value, boolean degraded) implements Fact {}

  /** The row of a score set for the key, version and instant of a score. */
  record SetRow(Score served, double score, List<ReasonCode> reasons) implements Fact {}

  /**
   * A promotion or rollback onto {@link Feature#LOSSY_TOTAL}, from a version that has no gaps.
   *
   * @param available whether a read as of its instant had a value of that feature
   */
  record GapMove(boolean rollback, boolean forced, long instant, boolean available)
      implements Fact {
    public static String modelIn(String run) {
      return run + "_gapped";
    }
  }

  /** The tables of this run that have ever had a gap. */
  record StoredGaps(List<String> targets) implements Fact {}

  record Heartbeat(int producer, long time) implements Fact {}

  /** An override of a feed's strict model. */
  record Tolerance(Feed feed, long instant, long until) implements Fact {}

  /** A fresh score of a model whose one feature is the count of a feed's events. */
  record FeedScore(
      Feed feed,
      boolean tolerant,
      int entity,
      long instant,
      long count,
      boolean degraded,
      long lagMs)
      implements Fact {}

  /** The features of {@link Model#STREAMED} through Feast's protocol, which names no instant. */
  record FeastFeatures(int entity, long count, long total) implements Fact {}

  /** A load's comparison with what it replaced. */
  record Counts(long added, long changed, long removed, long unchanged) {}

  /**
   * A load of {@code [from, to)}, or a patch, from its beginning to its end.
   *
   * @param instant when it was published; 0 if it was given up
   */
  record Batch(
      long id,
      Table table,
      boolean patch,
      long from,
      long to,
      List<Row> rows,
      long begunAt,
      long instant,
      @Nullable Counts counts)
      implements Fact {}

  record Revert(long id, long instant) implements Fact {}

  /**
   * One feature of an answer. Only a read gives the last three.
   *
   * @param feature null if the answer named one that was not expected
   */
  record Value(
      @Nullable Feature feature,
      @Nullable Long value,
      @Nullable String status,
      long eventTime,
      long acceptedAt) {
    public boolean awaitsBackfill() {
      return feature == Feature.BACKFILLED && "not_available".equals(status);
    }
  }

  /**
   * A read. What was not asked for is 0.
   *
   * @param backfill the version of {@link Feature#BACKFILLED} among the values
   */
  record Read(
      int entity,
      long askedTime,
      long askedInstant,
      int backfill,
      long time,
      long instant,
      List<Value> values)
      implements Fact {
    public boolean hasBackfill() {
      return backfill != 0 && values.stream().noneMatch(Value::awaitsBackfill);
    }
  }

  /**
   * A score.
   *
   * @param inferred whether it came by the Open Inference Protocol, so without values and lag
   */
  record Score(
      Model model,
      int entity,
      long askedInstant,
      boolean durable,
      int version,
      long instant,
      double score,
      List<Value> values,
      boolean degraded,
      double lagMs,
      String decision,
      boolean inferred)
      implements Fact {}

  /** A fresh score of the model that pins the newest added aggregate of {@link Table#DEEP}. */
  record AddedScore(int entity, long instant, List<Value> values) implements Fact {}

  /**
   * What one node's metrics had counted since it started.
   *
   * @param diskRestarts those of the scores that waited for the disk which direct reads did not
   *     serve
   */
  record Counters(
      long summaryScans, long diskWaits, long diskRestarts, long settledRows, long liveFoldScans)
      implements Fact {}

  /** The nodes' files were kept out of the page cache for as long as this operation lasts. */
  record Evicted() implements Fact {}

  record TrainingRow(int entity, long time, List<Value> values, boolean stale, boolean degraded) {}

  record Training(List<TrainingRow> rows) implements Fact {}

  /** Training rows of {@link Feature#ARCHIVE}, at times from before it was imported. */
  record Simulation(long snapshot, List<TrainingRow> rows) implements Fact {}

  /** A row of an export, which stood from {@code since} until just before {@code until}. */
  record ExportedRow(Row row, long since, long until) {}

  /** All pages of an export of the event times in {@code [from, to)}. */
  record Export(
      Table table, long from, long to, boolean versions, long instant, List<ExportedRow> rows)
      implements Fact {}

  record GateResult(int version, boolean passed, long instant) implements Fact {}

  /** A promotion or rollback. What was not asked for or not answered is 0. */
  record Move(
      Model model,
      boolean rollback,
      boolean forced,
      int asked,
      int expect,
      int version,
      int previous,
      long instant)
      implements Fact {
    public Move {
      model = orMoving(model);
    }
  }

  /**
   * A change to the alias that has canaries. What was not asked for or not answered is 0.
   *
   * @param action promote, rollback or withdraw
   */
  record CanaryMove(String action, int asked, double share, int version, int previous, long instant)
      implements Fact {
    public static String modelIn(String run) {
      return run + "_canaried";
    }
  }

  /** One call to that alias. A version's score is its number. */
  record CanaryCall(boolean replay, List<Pick> rows) implements Fact {}

  /** The version that a key got, or 0 if the call failed. */
  record Pick(int entity, long instant, int version, double score) {}

  record AliasRead(Model model, int version) implements Fact {
    public AliasRead {
      model = orMoving(model);
    }
  }

  /** Histories of 0.1.0 have only one alias, and do not name it. */
  private static Model orMoving(@Nullable Model model) {
    return model == null ? Model.MOVING : model;
  }

  record AuditEntry(long time, String action, String subject, String detail) {}

  /** The audit log's newest entries, or in the end all of them. */
  record AuditLog(List<AuditEntry> entries, boolean whole) implements Fact {}

  /** A call whose answer is not judged, or a look-up that failed. */
  record Call(String what) implements Fact {}

  record StreamedVersion(Row row, long acceptedAt) {}

  /** An entity's streamed rows as {@code history} shows them in the end, in its order. */
  record StoredRows(Table table, int entity, List<StreamedVersion> versions) implements Fact {}

  /** Rows that no node gave back in the end, though it was asked for minutes. */
  record Unreadable(Table table, int entity) implements Fact {}

  record StoredRejects(List<String> values) implements Fact {}

  record StoredBatch(long id, long publishedAt, long revertedAt) implements Fact {}

  record StoredMoves(List<Move> moves) implements Fact {}

  /**
   * A cluster was restored from the backup of {@code backedUpAt}.
   *
   * @param written the events that it then acknowledged
   * @param answersLostTime whether it answered for an instant between the backup and the restore
   */
  record Restore(long backedUpAt, List<Row> written, boolean answersLostTime) implements Fact {}

  /** What was read back from that cluster. */
  record Restored(Fact held) implements Fact {}

  record StoredDecision(String decision, int version, long instant, double score) implements Fact {}

  /**
   * A fault, whose operation lasts from the strike until the cluster was whole again.
   *
   * @param oneNode whether one node died or froze, and all else was sound
   */
  record Fault(String kind, String detail, boolean oneNode) implements Fact {}

  /**
   * Two nodes are gone. Its operation lasts from their death until an operator first acts.
   *
   * @param unwritable the shards that took no writes by then
   * @param stranded the shards that the cluster then said no copy within reach had whole
   */
  record LostNodes(List<Integer> unwritable, List<Integer> stranded) implements Fact {}

  /** A crashed node, a cluster that did not recover, or an answer that could not be read. */
  record Incident(String what) implements Fact {}
}
