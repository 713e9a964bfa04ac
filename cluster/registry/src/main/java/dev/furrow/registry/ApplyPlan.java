package dev.furrow.registry;

import dev.furrow.catalog.definitions.Definitions;
import dev.furrow.core.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one apply changes, in words, and what is wrong with it. */
final class ApplyPlan {
  final Deliberation deliberation;
  final Definitions definitions;
  private final @Nullable String reason;
  private final List<String> changes = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private ErrorCode code = ErrorCode.BAD_INPUT;

  ApplyPlan(Deliberation deliberation, Definitions definitions, @Nullable String reason) {
    this.deliberation = deliberation;
    this.definitions = definitions;
    this.reason = reason;
  }

  void record(Object subject, List<String> edits) {
    if (!edits.isEmpty()) {
      String detail = String.join("; ", edits);
      changes.add(subject + ": " + detail);
      deliberation.audit("apply", subject, detail, reason);
    }
  }

  /** The definition could never be applied. */
  void invalid(Object subject, String problem) {
    problems.add(definitions.locate(subject, problem));
  }

  /** The definition would give an existing name another meaning. */
  void changesMeaning(Object subject, String what) {
    // Only a view's subjects hold an @, and only a view has versions.
    String advice =
        subject.toString().contains("@")
            ? "raise the view's version"
            : "declare it under a new name, and raise the version of the views that are to read it";
    conflicts(subject, "changing %s would change its meaning (%s)".formatted(what, advice));
  }

  void conflicts(Object subject, String problem) {
    code = ErrorCode.REFUSED;
    invalid(subject, problem);
  }

  /** Refuses a value that differs from the one in force, unless the file leaves it out. */
  void requireSame(Object subject, String key, @Nullable Object before, @Nullable Object declared) {
    if (declared != null && !declared.equals(before)) {
      changesMeaning(subject, key);
    }
  }

  void requireValid() {
    Deliberation.failFor(code, "nothing was applied", problems);
  }

  List<String> finish() {
    requireValid();
    return List.copyOf(changes);
  }

  /** For example {@code features a, b and c}, or {@code 200 features}. */
  static String list(String noun, List<String> names) {
    if (names.size() > 5) {
      return names.size() + " " + noun + "s";
    }
    return noun + (names.size() == 1 ? " " : "s ") + String.join(", ", names);
  }
}
