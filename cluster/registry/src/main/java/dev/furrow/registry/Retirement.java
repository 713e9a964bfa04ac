package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.catalog.views.View;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What it means for a source or view to be retired. No version that serves, or that a rollback
 * could bring back, pins one, and nothing new does. Its stream has a gap for as long as it is
 * retired, so that the silence never reads as a value.
 */
final class Retirement {
  private Retirement() {}

  /** For the sources and views that have just been retired, or brought back. */
  static void carryOut(Deliberation deliberation, List<Annotation> turned) {
    long gapId = GapRules.nextId(deliberation);
    for (Annotation target : turned) {
      if (target.subject().contains("@")) {
        View view = deliberation.catalog.view(ViewId.parse(target.subject()));
        if (view.computing() == target.retired()) {
          deliberation.change(
              new Change.PutView(
                  target.retired()
                      ? view.stopped(deliberation.time)
                      : view.resumed(deliberation.time)));
        }
      }
      if (!(deliberation.catalog.findTable(target.subject()) instanceof Table table)
          || table.stream() == null) {
        continue;
      }
      if (target.retired()) {
        TimeRange silence = new TimeRange(deliberation.time, Times.NEVER);
        GapRules.add(
            deliberation,
            gapId++,
            table,
            "retired " + deliberation.time,
            Gap.Cause.RETIRED,
            silence,
            deliberation.time - 1,
            "`retired: true` was applied");
      } else {
        endSilence(deliberation, table);
      }
    }
  }

  private static void endSilence(Deliberation deliberation, Table table) {
    for (Gap gap : deliberation.catalog.history(table.id()).gaps()) {
      if (gap.cause() == Gap.Cause.RETIRED && gap.latest().range().to() == Times.NEVER) {
        GapRules.end(
            deliberation,
            new Command.EndGap(table.id(), gap.key(), deliberation.time, "it is fed again"));
      }
    }
  }

  /** Why nothing new may pin these features. */
  static List<String> objections(Catalog catalog, List<FeatureRef> refs) {
    return retiredBehind(catalog, refs).map(target -> target + " is retired").toList();
  }

  private static Stream<String> retiredBehind(Catalog catalog, List<FeatureRef> refs) {
    return Stream.concat(
            catalog.pinned(refs).stream().map(feature -> feature.view().id().toString()),
            catalog.tablesBehind(refs).stream().map(Table::name))
        .distinct()
        .filter(catalog::isRetired);
  }

  /** Throws if an apply retires what is in use, or builds on what was retired before it. */
  static void check(Deliberation deliberation, Catalog after) {
    if (after.annotations().stream().noneMatch(Annotation::retired)) {
      return;
    }
    List<String> problems = new ArrayList<>();
    boolean retiresAny = false;
    for (Change change : deliberation.changes()) {
      retiresAny |= change instanceof Change.PutAnnotation(var said) && said.retired();
      if (change instanceof Change.PutView(var view)) {
        retiredBehind(after, ViewRules.newFeatures(deliberation, view))
            .filter(deliberation.catalog::isRetired)
            .forEach(
                target ->
                    problems.add(
                        "%s can't gain features, since %s is retired"
                            .formatted(view.id(), target)));
      }
    }
    if (retiresAny) {
      PinsInUse.of(after, after.models()).stream()
          .flatMap(pin -> pins(after, pin))
          .distinct()
          .forEach(problems::add);
    }
    Deliberation.failFor(ErrorCode.REFUSED, "nothing was applied", problems);
  }

  private static Stream<String> pins(Catalog catalog, PinsInUse.Pin pin) {
    View view = pin.feature().view();
    return Stream.concat(
            Stream.of(view.id().toString()),
            Stream.ofNullable(catalog.findTable(view.tableId())).map(Table::name))
        .filter(catalog::isRetired)
        .map(
            target ->
                "%s can't be retired, since %s pins it and is serving or a rollback target"
                    .formatted(target, pin.version()));
  }
}
