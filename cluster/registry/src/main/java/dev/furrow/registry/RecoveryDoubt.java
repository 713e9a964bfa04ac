package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A last disk can no more show what followed it than a backup can, so it is confirmed likewise. */
final class RecoveryDoubt {
  private static final Pattern NAMED =
      Pattern.compile("\\b(?i:token) *[:=] *[\"'`]?([\\w@.-]*\\w)");

  private RecoveryDoubt() {}

  /** Each counts from now, since the instants after the recovery were answered without it. */
  static void withdrawAgain(Deliberation deliberation, List<Change> withdrawn) {
    String reason = "the archive has it from before the recovery";
    for (Change change : withdrawn) {
      switch (change) {
        case Change.AddErasure(var lost) -> {
          deliberation.change(new Change.AddErasure(lost.repeatedAt(deliberation.time)));
          deliberation.audit(ErasureRules.ACTION, ErasureRules.SUBJECT, lost.entityType(), reason);
        }
        case Change.AddAudit(var entry) when entry.action().equals(ErasureRules.ACTION) -> {}
        case Change.AddAudit(var entry) ->
            deliberation.audit(entry.action(), entry.subject(), "", reason);
        case Change.PutTable(var lost) -> KeyFieldRules.declareAgain(deliberation, lost);
        default -> deliberation.change(change);
      }
    }
    if (deliberation.soFar().tokens().stream()
        .noneMatch(token -> token.active() && !token.expires() && token.actor().administrator())) {
      throw FurrowException.refused(
          "the archive says that the last administrator's token was revoked; create another first, which does not expire");
    }
  }

  static Result withdrawLate(Deliberation deliberation, Command.WithdrawAgain command) {
    Restores restores = deliberation.catalog.restores();
    if (restores.awaitArchive()
        && command.readers().equals(deliberation.catalog.readers())
        && Objects.equals(command.signOn(), deliberation.catalog.signOn())) {
      if (!command.withdrawn().isEmpty()) {
        withdrawAgain(deliberation, command.withdrawn());
      }
      deliberation.change(new Change.PutRestores(restores.withArchiveRead()));
    }
    return deliberation.done();
  }

  static void record(Deliberation deliberation, Command.RecoverRegistry command) {
    if (!deliberation.since(Level.V0_5)) {
      return;
    }
    Restores restores = deliberation.catalog.restores();
    Matcher word = NAMED.matcher(command.reason());
    String named = word.find() ? word.group(1) : "";
    // Somebody must be able to confirm: whoever the operator names, or else `init`'s administrator.
    Comparator<Token> fitness =
        Comparator.comparing((Token token) -> token.name().equals(named))
            .thenComparing(token -> !restores.doubts(token))
            .thenComparing(token -> !token.expires())
            .thenComparingLong(
                token ->
                    token.createdBy().equals(Actor.CLUSTER.name())
                        ? token.createdAt()
                        : -token.createdAt());
    String spared =
        deliberation.catalog.tokens().stream()
            .filter(token -> token.worksAt(deliberation.time) && token.actor().administrator())
            .max(fitness)
            .map(Token::name)
            .orElse(null);
    var doubt = new Restores.Restore(command.after(), deliberation.time, Times.NEVER);
    deliberation.change(new Change.PutRestores(restores.plus(doubt).sparing(spared)));
  }
}
