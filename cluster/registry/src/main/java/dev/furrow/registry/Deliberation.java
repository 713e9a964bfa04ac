package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One command being decided. Its changes are collected here, and dropped if a rule throws. */
final class Deliberation {
  private static final int MAX_REASON = 2_000;
  private static final int MAX_REASONS_SHOWN = 50;

  final Catalog catalog;
  final long time;
  final Actor actor;
  private final Level level;
  private final List<Change> changes = new ArrayList<>();
  private final List<CutLedger.Step> steps = new ArrayList<>();
  private final List<RememberedResults.Answer> answers = new ArrayList<>();

  Deliberation(Catalog catalog, long time, Actor actor, Level level) {
    this.catalog = catalog;
    this.time = time;
    this.actor = actor;
    this.level = level;
  }

  /** Decides upon another catalog, which takes this one's place. */
  Result upon(byte[] image, Function<Deliberation, Result> rule) {
    Deliberation later = new Deliberation(Catalog.decode(image), time, actor, level);
    Result result = rule.apply(later);
    changes.add(new Change.Replace(image));
    changes.addAll(later.changes);
    steps.addAll(later.steps);
    answers.addAll(later.answers);
    return result;
  }

  Level level() {
    return level;
  }

  /** Whether the rules that came with a level apply to this command. */
  boolean since(Level first) {
    return level.isAtLeast(first);
  }

  /** The catalog with this deliberation's changes. */
  Catalog soFar() {
    return catalog.with(changes);
  }

  void change(Change change) {
    changes.add(change);
  }

  void step(CutLedger.Step step) {
    steps.add(step);
  }

  void remember(RememberedResults.Answer answer) {
    answers.add(answer);
  }

  /** Drops all that has been decided. */
  void withdraw() {
    changes.clear();
    steps.clear();
    answers.clear();
  }

  /**
   * @param opening the changes that made {@link #catalog} out of the predecessor's
   */
  Ruling ruling(long after, List<Change> opening) {
    List<Change> all = Stream.concat(opening.stream(), changes.stream()).toList();
    Level reached = level;
    for (Change change : changes) {
      if (change instanceof Change.PutCluster put && put.cluster().level().isAtLeast(reached)) {
        reached = put.cluster().level();
      }
    }
    return new Ruling(reached, after, time, all, List.copyOf(steps), List.copyOf(answers));
  }

  void audit(String action, Object subject, String detail, @Nullable String reason) {
    if (reason != null) {
      requireAtMost(MAX_REASON, reason, "a reason");
    }
    change(
        new Change.AddAudit(
            new AuditEntry(
                time, actor.name(), actor.team(), action, subject.toString(), detail, reason)));
  }

  List<Change> changes() {
    return List.copyOf(changes);
  }

  Result done() {
    return new Result.Done(time);
  }

  static void requireAtMost(int limit, String text, String what) {
    if (text.length() > limit) {
      throw FurrowException.badInput("%s takes at most %d characters".formatted(what, limit));
    }
  }

  /** Throws if there is any reason to. The message has them all, for clients that show only it. */
  static void failFor(ErrorCode code, String summary, List<String> reasons) {
    if (reasons.isEmpty()) {
      return;
    }
    List<String> shown =
        new ArrayList<>(reasons.subList(0, Math.min(reasons.size(), MAX_REASONS_SHOWN)));
    if (shown.size() < reasons.size()) {
      shown.add("and %d more".formatted(reasons.size() - shown.size()));
    }
    throw new FurrowException(code, summary + ": " + String.join("; ", shown), shown);
  }
}
