package dev.furrow.core;

import dev.furrow.core.rows.Provenance;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.RowBatch;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What erasures take from a table whose key has these parts. A composite key goes with any part.
 *
 * <p>For an erasure at the instant E:
 *
 * <ul>
 *   <li>A read of the key at an acceptance time before E is {@link #requireKept gone}.
 *   <li>No later read sees a row that E {@link #covers}, whether or not a file still has it.
 * </ul>
 *
 * So a store that is readable at E may drop those rows at any time, and no answer changes.
 */
public record ErasedRows(ErasedKeys keys, List<String> keyTypes) {
  public static final ErasedRows NONE = new ErasedRows(ErasedKeys.NONE, List.of());

  /**
   * Whether an entity's erasure takes one version of its row.
   *
   * @param acceptedAt for a load's row, when the load was published; see also {@link
   *     #stagedErasedAt}
   */
  public static boolean covers(long erasedAt, long eventTime, long acceptedAt) {
    return erasedAt != Times.BEGINNING && Math.min(eventTime, acceptedAt) <= erasedAt;
  }

  public boolean isEmpty() {
    return keys.isEmpty();
  }

  /** The entity's last erasure by an acceptance time, or {@link Times#BEGINNING}. */
  public long erasedAt(EntityKey entity, long asOf) {
    return isEmpty() ? Times.BEGINNING : greatest(Erasure::at, entity, asOf);
  }

  /**
   * The same, of the erasures that also take what was staged by then, or on its way from a topic.
   */
  public long stagedErasedAt(EntityKey entity, long asOf) {
    return greatest(one -> one.takesStaged() ? one.at() : Times.BEGINNING, entity, asOf);
  }

  /** The {@link Erasure#since} of that last erasure. What was read before may hold its rows. */
  public long erasedSince(EntityKey entity, long asOf) {
    return isEmpty() ? Times.BEGINNING : greatest(Erasure::since, entity, asOf);
  }

  /** False for nearly every hash of a simple key that was never erased. */
  public boolean mayHave(long hash) {
    return keyTypes.size() > 1 || keys.hasPlaceOf(hash);
  }

  public @Nullable Erasure findLast(EntityKey entity) {
    long at = erasedAt(entity, Times.NEVER);
    if (at == Times.BEGINNING) {
      return null;
    }
    List<EntityKey> parts =
        keyTypes.size() == 1 ? List.of(entity) : CompositeKey.partsOf(entity, keyTypes.size());
    return IntStream.range(0, parts.size())
        .boxed()
        .flatMap(
            i ->
                keys.ofHash(parts.get(i).hash())
                    .filter(one -> one.entityType().equals(keyTypes.get(i))))
        .filter(one -> one.at() == at)
        .findFirst()
        .orElseThrow();
  }

  /** The last event time that one of the entity's erased rows may have had, as known then. */
  public long erasedThrough(EntityKey entity, long asOf) {
    return greatest(one -> one.through(asOf), entity, Times.NEVER);
  }

  private long greatest(ToLongFunction<Erasure> time, EntityKey entity, long asOf) {
    if (keyTypes.size() == 1) {
      return keys.greatest(time, keyTypes.get(0), entity, asOf);
    }
    List<EntityKey> parts = CompositeKey.partsOf(entity, keyTypes.size());
    long last = Times.BEGINNING;
    for (int i = 0; parts.size() == keyTypes.size() && i < parts.size(); i++) {
      last = Math.max(last, keys.greatest(time, keyTypes.get(i), parts.get(i), asOf));
    }
    return last;
  }

  /** Of rows that arrive at an acceptance time, those that count. */
  public RowBatch without(RowBatch rows, long asOf) {
    return replace(rows, asOf, (kept, row) -> {});
  }

  /** The same, with whatever is added in place of each other one. */
  public RowBatch replace(RowBatch rows, long asOf, ObjIntConsumer<RowBatch.Builder> instead) {
    return replace(rows, row -> takes(rows, row, asOf), instead);
  }

  /** Of arriving {@link RejectMark}s, all but those whose row {@link #wasUnderWay}. */
  public RowBatch withoutMarksUnderWay(RowBatch marks, long asOf) {
    return replace(marks, row -> wasMarkUnderWay(marks, row, asOf), (kept, row) -> {});
  }

  /** Whether a reader sent one of these rows or marks before it had heard of its erasure. */
  public boolean wasAnyUnderWay(RowBatch rows, RowBatch marks, long asOf) {
    return (rows.hasProvenances()
            && IntStream.range(0, rows.size()).anyMatch(row -> wasUnderWay(rows, row, asOf)))
        || IntStream.range(0, marks.size()).anyMatch(row -> wasMarkUnderWay(marks, row, asOf));
  }

  private boolean wasMarkUnderWay(RowBatch marks, int row, long asOf) {
    return marks.fieldCount() > RejectMark.RECORD
        && !marks.isRetraction(row)
        && !marks.isNull(RejectMark.RECORD, row)
        && stagedErasedAt(marks.entity(row), asOf)
            >= Math.max(Times.BEGINNING + 1, marks.value(RejectMark.WRITTEN_AT, row));
  }

  private static RowBatch replace(
      RowBatch rows, IntPredicate goes, ObjIntConsumer<RowBatch.Builder> instead) {
    int first = 0;
    while (first < rows.size() && !goes.test(first)) {
      first++;
    }
    if (first == rows.size()) {
      return rows;
    }
    RowBatch.Builder kept = new RowBatch.Builder(rows.types());
    for (int row = 0; row < rows.size(); row++) {
      if (goes.test(row)) {
        instead.accept(kept, row);
      } else {
        kept.add(rows, row);
      }
    }
    return kept.size() == 0 ? RowBatch.EMPTY : kept.build();
  }

  private boolean takes(RowBatch rows, int row, long asOf) {
    long time = rows.eventTime(row);
    return time <= keys.newestAt() && covers(erasedAt(rows.entity(row), asOf), time, Times.NEVER);
  }

  /** A reader that knew of the erasure would have dropped the record, or said that it is later. */
  private boolean wasUnderWay(RowBatch rows, int row, long asOf) {
    Provenance record = rows.provenance(row);
    return record != null
        && record.isInTurn()
        && record.writtenAt() <= keys.newestAt()
        && record.kind() != Provenance.Kind.UNLINKING
        && record.writtenAt() <= stagedErasedAt(rows.entity(row), asOf)
        && !takes(rows, row, asOf);
  }

  /** Whether the entity was erased after an acceptance time. */
  public boolean isGone(EntityKey entity, long asOf) {
    return asOf < keys.newestAt() && erasedSince(entity, Times.NEVER) > asOf;
  }

  /** Throws GONE if it was. The message leaves out the key, which may have come from a link. */
  public void requireKept(EntityKey entity, long asOf) {
    if (isGone(entity, asOf)) {
      throw FurrowException.gone(
          "this %s was erased at %s, and all that was known of it before is gone"
              .formatted(
                  String.join(" or ", keyTypes), Times.format(erasedAt(entity, Times.NEVER))));
    }
  }
}
