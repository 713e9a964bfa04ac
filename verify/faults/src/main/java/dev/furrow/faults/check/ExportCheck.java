package dev.furrow.faults.check;

import static dev.furrow.faults.check.Promise.EXPORTS;

import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Fact.ExportedRow;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Row;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks each export what stood at an instant, as SQL would, and the {@link Oracle} too. */
final class ExportCheck {
  private ExportCheck() {}

  static void run(History history, Findings findings, Oracle oracle) {
    for (Op<Fact.Export> op : history.succeeded(Fact.Export.class)) {
      Fact.Export export = op.fact();
      Map<Row.Identity, List<ExportedRow>> given =
          export.rows().stream().collect(Collectors.groupingBy(one -> one.row().identity()));
      var courses = oracle.courses(export.table(), export.from(), export.to());
      given.keySet().forEach(key -> courses.putIfAbsent(key, Collections.emptyNavigableMap()));
      courses.forEach(
          (identity, course) -> {
            if (fault(export, given.getOrDefault(identity, List.of()), course)
                instanceof String fault) {
              findings.add(EXPORTS, op, "%s %s: %s".formatted(export.table(), identity, fault));
            }
          });
    }
  }

  private static @Nullable String fault(
      Fact.Export export, List<ExportedRow> given, NavigableMap<Long, @Nullable Long> course) {
    TreeSet<Long> instants = new TreeSet<>(List.of(export.instant()));
    if (export.versions()) {
      instants.addAll(course.headMap(export.instant()).keySet());
    }
    for (ExportedRow one : given) {
      boolean replaced = one.until() != Long.MAX_VALUE;
      if (one.since() > export.instant() || (replaced && one.until() > export.instant())) {
        return one + " knows of what followed " + export.instant();
      }
      if (export.versions()) {
        instants.add(one.since());
        instants.add(Math.min(one.until(), export.instant()));
      }
    }
    for (long instant : instants) {
      List<Long> standing =
          given.stream()
              .filter(one -> one.since() <= instant && instant < one.until())
              .map(one -> one.row().amount())
              .toList();
      List<Long> right = Stream.ofNullable(Oracle.at(course, instant)).toList();
      if (!standing.equals(right)) {
        return "at %d it has %s, not %s".formatted(instant, standing, right);
      }
    }
    return null;
  }
}
