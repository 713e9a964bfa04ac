package dev.furrow.server.ingest;

import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.core.Times;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a stream's usual fields: those that all of its first rows have, or all of an hour's. Not
 * thread-safe.
 */
public final class FieldCensus {
  private static final int LEAST_ROWS = 20;

  /** Each restart begins a census, and a sparse field would sooner or later be in its 20 rows. */
  private static final int LEAST_ROWS_ONCE_LACKED = 1_000;

  private final List<String> fields;

  /** By field, how many rows in a row have had it. */
  private final long[] runs;

  /** By field, if this census made it usual. */
  private final @Nullable Probation[] probations;

  private long rows;
  private long periodEnd = Times.BEGINNING;

  public FieldCensus(List<String> fields) {
    this.fields = fields;
    runs = new long[fields.size()];
    probations = new Probation[fields.size()];
  }

  public List<String> fields() {
    return fields;
  }

  /** Counts one field of the next row. True at most once, when it has turned out sparse. */
  public boolean endsSparse(int field, boolean has, boolean isLeftOut) {
    runs[field] = has ? runs[field] + 1 : 0;
    return probations[field] instanceof Probation probation && probation.endsSparse(isLeftOut);
  }

  /** Call this after all fields of some rows were counted. Gives {@code known} with any news. */
  public UsualFields after(int count, long time, UsualFields known, Set<String> strangers) {
    rows += count;
    if (rows < LEAST_ROWS || time < periodEnd) {
      return known;
    }
    boolean wasHour = periodEnd != Times.BEGINNING;
    Set<String> usual = new HashSet<>();
    Set<String> lacked = new HashSet<>();
    for (int field = 0; field < runs.length; field++) {
      String name = fields.get(field);
      if (known.fields().contains(name)) {
        continue;
      }
      if (runs[field] < rows) {
        lacked.add(name);
      } else if (!known.lacked().contains(name)
          || (wasHour && runs[field] >= LEAST_ROWS_ONCE_LACKED)) {
        usual.add(name);
        probations[field] = new Probation();
      }
    }
    rows = 0;
    periodEnd = time + Times.HOUR;
    return known.plus(new UsualFields(usual, strangers, lacked, false));
  }
}
