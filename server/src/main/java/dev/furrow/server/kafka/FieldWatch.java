package dev.furrow.server.kafka;

import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.ingest.Probation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Learns what a topic's records look like, and notices when one lacks a usual field. Its null would
 * otherwise pass for data. What it learns is in the catalog, and so outlives a reader.
 */
final class FieldWatch {
  /** This many records make a field usual, and this many in a row without it are a problem. */
  private static final int RUN = 20;

  private static final int MOST_STRANGERS = 256;

  private final RecordNames names;
  private final Destination destination;
  private final ReaderStatus status;
  private UsualFields usual;
  private final long[] namedIn;

  /** By field, how many records in a row have lacked it. */
  private final long[] lackedBy;

  /** By usual field, the event times of the rows that have lacked it since {@link #settle}. */
  private final Map<String, LongSummaryStatistics> dropped = new HashMap<>();

  /** By field, if this reader made it usual. */
  private final @Nullable Probation[] probations;

  private final Set<String> strangers = new HashSet<>();
  private long records;
  private long periodEnd = Times.BEGINNING;

  FieldWatch(RecordNames names, Destination destination, ReaderStatus status) {
    this.names = names;
    this.destination = destination;
    this.status = status;
    usual = destination.usualFields();
    namedIn = new long[names.fields().size()];
    probations = new Probation[namedIn.length];
    lackedBy = new long[namedIn.length];
    names.fields().forEach(field -> status.solved(subject(field)));
  }

  /** Takes in what other readers have learnt. */
  void refresh() {
    UsualFields known = destination.usualFields();
    if (!known.equals(usual)) {
      usual = known.plus(usual);
    }
  }

  /** Judges the row that was decoded last, and throws BAD_INPUT unless it may be stored. */
  void judge(long eventTime, long writtenAt) {
    String suspicion = names.suspicion(usual);
    if (suspicion != null) {
      throw FurrowException.badInput(suspicion);
    }
    for (int field = 0; field < namedIn.length; field++) {
      count(field, eventTime);
    }
    if (usual.fields().isEmpty() && strangers.size() + names.strangers().size() <= MOST_STRANGERS) {
      strangers.addAll(names.strangers());
    }
    if (++records >= RUN && writtenAt >= periodEnd) {
      review();
      Arrays.fill(namedIn, 0);
      records = 0;
      periodEnd = writtenAt + Times.HOUR;
    }
  }

  /** Call this before the rows that were judged are written. */
  void settle() {
    dropped.forEach(
        (field, times) ->
            destination.doubtField(field, new TimeRange(times.getMin(), times.getMax() + 1)));
    dropped.clear();
  }

  boolean hasOtherKeys() {
    return usual.otherKeys();
  }

  void noteOtherKey() {
    learn(UsualFields.OTHER_KEYS);
  }

  /** A dropped field looks just like another kind of event, so its row is stored. */
  private void count(int field, long eventTime) {
    String name = names.fields().get(field);
    if (probations[field] instanceof Probation probation
        && probation.endsSparse(!names.has(field))) {
      destination.allowLacking(name);
    }
    if (names.has(field)) {
      if (lackedBy[field] >= RUN) {
        status.solved(subject(name));
      }
      namedIn[field]++;
      lackedBy[field] = 0;
    } else if (names.expects(field, usual)) {
      dropped.computeIfAbsent(name, _ -> new LongSummaryStatistics()).accept(eventTime);
      if (++lackedBy[field] == RUN) {
        status.problem(
            subject(name),
            "the records have stopped naming '%s', and it is stored as null. In `kafka`, say `required: [%s]` to reject such records, or `optional: [%s]` if null is right"
                .formatted(name, name, name));
      }
    }
  }

  private static String subject(String field) {
    return "field " + field;
  }

  private void review() {
    Set<String> fields =
        IntStream.range(0, namedIn.length)
            .filter(field -> namedIn[field] == records)
            .mapToObj(names.fields()::get)
            .collect(Collectors.toSet());
    for (int field = 0; field < namedIn.length; field++) {
      if (namedIn[field] == records && !usual.fields().contains(names.fields().get(field))) {
        probations[field] = new Probation();
      }
    }
    if (!fields.isEmpty()) {
      learn(new UsualFields(fields, strangers, false));
    }
  }

  private void learn(UsualFields found) {
    UsualFields next = usual.plus(found);
    if (!next.equals(usual)) {
      destination.learn(next);
      usual = next;
    }
  }
}
