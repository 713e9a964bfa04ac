package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.definitions.Annotation;
import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.core.ViewId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The descriptions and retirements of one apply. What a file leaves out stays as it is. */
final class AnnotationRules {
  private AnnotationRules() {}

  /** Follows the apply's sources and views, which must be valid. */
  static void define(ApplyPlan plan) {
    Definitions declared = plan.definitions;
    Set<String> subjects = new TreeSet<>(declared.descriptions().keySet());
    subjects.addAll(declared.retired().keySet());
    if (subjects.isEmpty()) {
      return;
    }
    Deliberation deliberation = plan.deliberation;
    Catalog before = deliberation.catalog;
    Catalog defined = deliberation.soFar();
    List<Annotation> turned = new ArrayList<>();
    Map<String, List<String>> described = new TreeMap<>();
    for (String subject : subjects) {
      String text = declared.descriptions().getOrDefault(subject, before.description(subject));
      boolean retired = declared.retired().getOrDefault(subject, before.isRetired(subject));
      boolean isRetold = !text.equals(before.description(subject));
      boolean turns = retired != before.isRetired(subject);
      if (!isRetold && !turns) {
        continue;
      }
      String target = subject.split(":", 2)[0];
      Annotation annotation =
          new Annotation(subject, requireOwner(deliberation, defined, target), text, retired);
      deliberation.change(new Change.PutAnnotation(annotation));
      if (isRetold) {
        described.computeIfAbsent(target, _ -> new ArrayList<>()).add(subject);
      }
      if (turns) {
        turned.add(annotation);
        plan.record(target, List.of(retired ? "retired" : "no longer retired"));
      }
    }
    described.forEach(
        (target, all) ->
            plan.record(
                target,
                List.of(
                    all.size() == 1
                        ? "description of " + all.getFirst() + " changed"
                        : all.size() + " descriptions changed")));
    Deliberation next =
        new Deliberation(defined, deliberation.time, deliberation.actor, deliberation.level());
    Retirement.carryOut(next, turned);
    next.changes().forEach(deliberation::change);
  }

  /** Returns the team that had the source or view before this apply, or that creates it. */
  static String requireOwner(Deliberation deliberation, Catalog defined, String target) {
    if (target.contains("@")) {
      ViewId id = ViewId.parse(target);
      String team =
          Objects.requireNonNullElse(deliberation.catalog.findView(id), defined.view(id))
              .definition()
              .team();
      ViewRules.requireOwner(deliberation.actor, team, id);
      return team;
    }
    String team =
        Objects.requireNonNullElse(deliberation.catalog.findTable(target), defined.table(target))
            .team();
    deliberation.actor.require(Role.WRITER, team, target);
    return team;
  }
}
