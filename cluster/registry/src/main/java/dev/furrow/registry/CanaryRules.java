package dev.furrow.registry;

import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.Canary;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a canary needs beyond a promotion, and the ways back, which need no gate. */
final class CanaryRules {
  private CanaryRules() {}

  /** Null for a promotion to the whole alias. */
  static @Nullable Canary askedBy(Command.Promote command) {
    if (!(command.share() instanceof Double share) || share == 1) {
      return null;
    }
    if (!(share >= 0 && share < 1)) {
      throw FurrowException.badInput("share is a number from 0 to 1, such as 0.05 for 5%");
    }
    return Canary.of(command.model(), command.alias(), command.version(), share);
  }

  static List<String> objections(Alias alias, Canary asked) {
    if (alias.version() == Alias.NONE) {
      return List.of(
          "no version holds the alias to answer for the other keys (promote it without --share)");
    }
    if (alias.version() == asked.version()) {
      return List.of("it holds the alias, so it can't be its canary");
    }
    if (alias.canary() instanceof Canary running && running.version() != asked.version()) {
      return List.of(
          "the alias has a canary already, %s (`furrow rollback` ends it)"
              .formatted(running.describe()));
    }
    return List.of();
  }

  static Result lower(
      Deliberation deliberation, Alias alias, Command.Promote command, Canary asked) {
    String summary =
        "the share of %s version %d was not lowered".formatted(command.model(), asked.version());
    Deliberation.failFor(
        ErrorCode.REFUSED, summary, AliasRules.unexpectedHolder(command.expect(), alias.version()));
    if (!alias.wouldLower(asked.version(), asked.share())) {
      throw FurrowException.refused(summary + ": it is no canary of " + command.alias());
    }
    if (asked.share() == 0) {
      return end(deliberation, alias, command.reason(), List.of());
    }
    AliasRules.move(
        deliberation,
        AliasRules.after(
            deliberation,
            alias,
            AliasMove.Kind.CANARY,
            alias.version(),
            alias.version(),
            command.reason(),
            asked),
        "");
    return new Result.Moved(
        asked.version(), alias.version(), deliberation.time, List.of(), List.of(), asked.share());
  }

  /**
   * A caller who expects a version must name the candidate, so that a second run can't roll the
   * holder back too.
   */
  static Result rollback(
      Deliberation deliberation,
      Alias alias,
      Canary canary,
      Command.Rollback command,
      String summary) {
    if (!Objects.equals(command.expect(), canary.version())) {
      Deliberation.failFor(
          ErrorCode.REFUSED,
          summary,
          command.expect() != null && deliberation.since(Level.V0_5)
              ? List.of(
                  "a rollback would end the canary, %s, and version %d was expected (pass --expect %d to end it)"
                      .formatted(canary.describe(), command.expect(), canary.version()))
              : AliasRules.unexpectedHolder(command.expect(), alias.version()));
    }
    if (command.to() != null && command.to() != alias.version()) {
      Deliberation.failFor(
          ErrorCode.REFUSED,
          summary,
          List.of("it has a canary, which a rollback without --to must end first"));
    }
    return end(
        deliberation,
        alias,
        command.reason(),
        List.of("this only ends the canary, " + canary.describe()));
  }

  private static Result end(
      Deliberation deliberation, Alias alias, @Nullable String reason, List<String> warnings) {
    int candidate = Objects.requireNonNull(alias.canary()).version();
    AliasRules.move(
        deliberation,
        AliasRules.after(
            deliberation,
            alias,
            AliasMove.Kind.END_CANARY,
            alias.version(),
            candidate,
            reason,
            null),
        ", ending the canary");
    return new Result.Moved(
        alias.version(), candidate, deliberation.time, List.of(), warnings, null);
  }
}
