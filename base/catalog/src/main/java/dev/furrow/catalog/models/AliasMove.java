package dev.furrow.catalog.models;

import dev.furrow.catalog.Shared;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.legacy.QuotedValues;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Micros;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to an alias, with all of its state afterwards.
 *
 * @param version the holder; {@link Alias#NONE} once it is withdrawn
 * @param previous the version that held the alias before, or {@link Alias#NONE}; the candidate, for
 *     the end of a canary
 * @param forced whether its author accepted that the version would refuse requests
 * @param approvals the gate results that a promotion relied on
 */
public record AliasMove(
    String model,
    String alias,
    Kind kind,
    int version,
    int previous,
    @Micros long acceptedAt,
    String author,
    @Nullable String reason,
    boolean forced,
    List<Approval> approvals,
    @Nullable Canary canary) {

  /** Which way the alias moved. */
  public enum Kind {
    PROMOTE,
    ROLLBACK,
    /** Starts a canary, or changes its share. */
    CANARY,
    END_CANARY,
    WITHDRAW
  }

  /** Who vouched for a check, and when. */
  public record Approval(
      String check, @Nullable String policy, String author, @Micros long recordedAt) {
    public Approval {
      check = Shared.of(check);
      author = Shared.of(author);
    }

    public static Approval of(GateResult result) {
      return new Approval(result.check(), result.policy(), result.author(), result.recordedAt());
    }
  }

  public AliasMove {
    reason = QuotedValues.cutFromAny(reason);
    approvals = List.copyOf(approvals);
  }

  public int versionFor(EntityKey subject) {
    return canary != null && canary.takes(subject) ? canary.version() : version;
  }

  /** The version that went through the gate in this move, or {@link Alias#NONE}. */
  public int promoted() {
    if (kind == Kind.PROMOTE) {
      return version;
    }
    return canary == null || approvals.isEmpty() ? Alias.NONE : canary.version();
  }

  public boolean changesHolder() {
    return kind != Kind.CANARY && kind != Kind.END_CANARY;
  }
}
