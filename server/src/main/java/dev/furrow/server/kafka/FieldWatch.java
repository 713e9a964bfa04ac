package dev.furrow.server.kafka;

import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Learns which fields a topic's records nearly always have, and notices when one vanishes. Its
 * nulls would otherwise pass for data. What it learns is in the catalog, and so outlives a reader.
 */
final class FieldWatch {
  /** This many records make a field usual, and this many in a row without it show it gone. */
  private static final int RUN = 20;

  private static final int MOST_STRANGERS = 256;

  private final RecordNames names;
  private final Destination destination;
  private final ReaderStatus status;
  private UsualFields usual;

  private final long[] namedIn;

  /** By field, how many records in a row have lacked it. */
  private final long[] lackedBy;

  /** By field, for how many periods in a row it has come and gone. A rollout does that briefly. */
  private final int[] mixedPeriods;

  private final Set<String> strangers = new HashSet<>();
  private long records;
  private long periodEnd = Times.BEGINNING;

  FieldWatch(RecordNames names, Destination destination, ReaderStatus status) {
    this.names = names;
    this.destination = destination;
    this.status = status;
    usual = destination.usualFields();
    namedIn = new long[names.fields().size()];
    mixedPeriods = new int[namedIn.length];
    lackedBy = new long[namedIn.length];
    names.fields().forEach(field -> status.solved(subject(field)));
  }

  /** Takes in what other readers have learnt. */
  void refresh() {
    UsualFields known = destination.usualFields();
    usual = known.fields().isEmpty() ? usual : known;
  }

  /** Judges the record that was decoded last, and throws BAD_INPUT unless it may be stored. */
  void judge(long writtenAt) {
    String suspicion = names.suspicion(usual);
    if (suspicion != null) {
      throw FurrowException.badInput(suspicion);
    }
    learn(writtenAt);
  }

  private void learn(long writtenAt) {
    for (int field = 0; field < namedIn.length; field++) {
      count(field);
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

  /** A dropped field looks just like a batch of another kind of event, so it is only reported. */
  private void count(int field) {
    if (names.has(field)) {
      if (lackedBy[field] >= RUN) {
        status.solved(subject(names.fields().get(field)));
      }
      namedIn[field]++;
      lackedBy[field] = 0;
    } else if (++lackedBy[field] == RUN && names.expects(field, usual)) {
      String name = names.fields().get(field);
      status.problem(
          subject(name),
          "the records have stopped naming '%s', and it is stored as null. In `kafka`, say `required: [%s]` to reject such records, or `optional: [%s]` if null is right"
              .formatted(name, name, name));
    }
  }

  private static String subject(String field) {
    return "field " + field;
  }

  private void review() {
    UsualFields known = destination.usualFields();
    Set<String> fields = new HashSet<>(known.fields());
    for (int field = 0; field < namedIn.length; field++) {
      boolean nearlyAlways = namedIn[field] * 100 >= records * 99;
      mixedPeriods[field] = nearlyAlways || namedIn[field] == 0 ? 0 : mixedPeriods[field] + 1;
      if (nearlyAlways) {
        fields.add(names.fields().get(field));
      } else if (mixedPeriods[field] > 2) {
        fields.remove(names.fields().get(field));
      }
    }
    usual = new UsualFields(fields, known.fields().isEmpty() ? strangers : known.strangers());
    if (!fields.equals(known.fields())) {
      destination.learn(usual);
    }
  }
}
