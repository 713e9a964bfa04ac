package dev.furrow.server.ingest;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.registry.Command;
import dev.furrow.server.node.NodeContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Learns which fields a table's rows have over HTTP, and opens a gap for rows that lack one. */
final class PostedFields {
  private static final int LEAST_ROWS = 20;

  /** A node's first rows of a table, and after those an hour's. */
  private static final class Period {
    /** A binary batch can't tell a null from a field that is left out. */
    final BitSet hadNulls = new BitSet();

    /** By field, for those that this node has made usual. */
    final Map<Integer, Probation> probations = new HashMap<>();

    int fields = Integer.MAX_VALUE;
    long rows;
    long end = Times.BEGINNING;
  }

  private final NodeContext node;
  private final Doubts doubts;
  private final Map<Integer, Period> periods = new ConcurrentHashMap<>();

  /** By table, what this node has learnt, which the catalog may not have yet. */
  private final Map<Integer, Set<String>> learnt = new ConcurrentHashMap<>();

  PostedFields(NodeContext node) {
    this.node = node;
    doubts = new Doubts(node);
  }

  /** Call this before storing the rows. */
  void judge(Table table, RowBodies.Rows body) {
    StreamSettings stream = table.stream();
    if (stream == null) {
      return;
    }
    RowBatch rows = body.batch();
    Set<String> own = learnt.computeIfAbsent(table.id(), _ -> ConcurrentHashMap.newKeySet());
    for (String name : body.leftOut()) {
      boolean usual =
          own.contains(name)
              || stream.usual().contains(name)
              || node.catalog().usualFields(table.id()).fields().contains(name);
      if (usual && !stream.isOptional(name)) {
        LongSummaryStatistics times =
            nullsOf(rows, table.schema().indexOf(name))
                .mapToLong(rows::eventTime)
                .summaryStatistics();
        if (times.getCount() > 0) {
          doubts.dropped(table.id(), name, new TimeRange(times.getMin(), times.getMax() + 1));
        }
      }
    }
    if (stream.kafka() == null) {
      foundSparse(table, body).forEach(name -> doubts.sparse(table.id(), name));
      Set<String> always = count(table, rows, stream.usual());
      own.addAll(always);
      if (!stream.usual().containsAll(always)) {
        // A report that is lost is made again after the next period.
        Command report =
            new Command.ReportUsualFields(table.id(), new UsualFields(always, Set.of(), false));
        var _ = node.timeline().submit(Actor.CLUSTER, null, report);
      }
    }
  }

  private List<String> foundSparse(Table table, RowBodies.Rows body) {
    Period period = periods.computeIfAbsent(table.id(), _ -> new Period());
    RowBatch rows = body.batch();
    List<String> sparse = new ArrayList<>();
    synchronized (period) {
      for (int field = 0; field < table.schema().fields().size(); field++) {
        if (period.probations.get(field) instanceof Probation probation) {
          String name = table.schema().fields().get(field).name();
          boolean leftOut = body.leftOut().contains(name);
          for (int row = 0; row < rows.size() && !probation.isOver(); row++) {
            if (probation.endsSparse(leftOut && isNull(rows, field, row))) {
              sparse.add(name);
            }
          }
        }
      }
      period.probations.values().removeIf(Probation::isOver);
    }
    return sparse;
  }

  /** If these rows end a period, gives the fields in which all of its rows had a value. */
  private Set<String> count(Table table, RowBatch rows, List<String> usual) {
    Period period = periods.computeIfAbsent(table.id(), _ -> new Period());
    long now = node.timeline().now();
    synchronized (period) {
      period.fields = Math.min(period.fields, rows.size() == 0 ? period.fields : rows.fieldCount());
      period.rows += IntStream.range(0, rows.size()).filter(row -> !rows.isRetraction(row)).count();
      for (int field = 0; field < rows.fieldCount(); field++) {
        if (rows.hasNulls(field)
            && !period.hadNulls.get(field)
            && nullsOf(rows, field).findAny().isPresent()) {
          period.hadNulls.set(field);
        }
      }
      if (period.rows < LEAST_ROWS || now < period.end) {
        return Set.of();
      }
      Set<String> always =
          IntStream.range(0, period.fields)
              .filter(field -> !period.hadNulls.get(field))
              .mapToObj(field -> table.schema().fields().get(field).name())
              .collect(Collectors.toSet());
      always.stream()
          .filter(name -> !usual.contains(name))
          .forEach(name -> period.probations.put(table.schema().indexOf(name), new Probation()));
      period.hadNulls.clear();
      period.fields = Integer.MAX_VALUE;
      period.rows = 0;
      period.end = now + Times.HOUR;
      return always;
    }
  }

  private static IntStream nullsOf(RowBatch rows, int field) {
    return IntStream.range(0, rows.size()).filter(row -> isNull(rows, field, row));
  }

  private static boolean isNull(RowBatch rows, int field, int row) {
    return !rows.isRetraction(row) && (field >= rows.fieldCount() || rows.isNull(field, row));
  }
}
