package dev.furrow.server.gates;

import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.HoldoutRule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Whether a holdout is large enough for a check to tell anything.
 *
 * @param unknown rows whose keys no table knows; they all look alike to a model, so they don't
 *     count
 */
record HoldoutSize(Holdout holdout, BitSet unknown, BitSet gone, BitSet refused) {
  void require(HoldoutRule rule, Check check) {
    atLeast(rule.minEntities(), "min_entities", entities(_ -> true), "");
    if (check instanceof Check.Quality quality && quality.metric() != Check.Metric.RMSE) {
      double[] labels = holdout.labels();
      atLeast(rule.minEach(), "min_each", entities(row -> labels[row] == 0), " with the label 0");
      atLeast(rule.minEach(), "min_each", entities(row -> labels[row] == 1), " with the label 1");
    } else if (check instanceof Check.AdverseImpact impact) {
      String[] groups =
          IntStream.range(0, holdout.size())
              .mapToObj(row -> unknown.get(row) ? null : holdout.text(impact.column(), row))
              .toArray(String[]::new);
      atLeast(
          rule.minEntities(),
          "min_entities",
          entities(row -> groups[row] != null),
          " with a " + impact.column());
      int[] sizes =
          Arrays.stream(groups)
              .filter(Objects::nonNull)
              .distinct()
              .limit(ImpactCheck.MAX_GROUPS + 1L)
              .mapToInt(group -> entities(row -> group.equals(groups[row])))
              .sorted()
              .toArray();
      if ((sizes.length > 1 || !unknown.isEmpty()) && sizes.length <= ImpactCheck.MAX_GROUPS) {
        int second = sizes.length > 1 ? sizes[sizes.length - 2] : 0;
        atLeast(rule.minEach(), "min_each", second, " in its second largest group");
        requireNoGroupLost(rule, groups);
      }
    }
  }

  /** Leaving rows out must not hide the group that a version treats worst. */
  private void requireNoGroupLost(HoldoutRule rule, String[] groups) {
    for (String group : Arrays.stream(groups).filter(Objects::nonNull).distinct().toList()) {
      IntPredicate isIn = row -> group.equals(groups[row]);
      int left = entities(isIn);
      int given = holdout.entities(isIn);
      if (given >= rule.minEach()) {
        atLeast(rule.minEach(), "min_each", left, " left in one of its groups");
      }
    }
  }

  private int entities(IntPredicate among) {
    return holdout.entities(
        row -> !unknown.get(row) && !gone.get(row) && !refused.get(row) && among.test(row));
  }

  private void atLeast(int least, String setting, int entities, String which) {
    if (entities < least) {
      throw new Unmeasurable(
          "the holdout is too small to tell: it has %d entities%s, under the gate's %s of %d%s%s%s"
              .formatted(
                  entities,
                  which,
                  setting,
                  least,
                  gone.isEmpty() ? "" : "; %d of its rows are gone".formatted(gone.cardinality()),
                  refused.isEmpty()
                      ? ""
                      : "; serving would have refused %d of its rows, so take labels from times at which its feeds were current, or import their history"
                          .formatted(refused.cardinality()),
                  unknown.isEmpty()
                      ? ""
                      : "; no table knows %d others, so check the keys"
                          .formatted(holdout.entities(unknown::get))));
    }
  }
}
