package dev.furrow.catalog.models;

import dev.furrow.catalog.gates.GateResult;
import dev.furrow.core.Micros;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A promotion or rollback.
 *
 * @param previous the version that held the alias before, or {@link Alias#NONE}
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
    List<Approval> approvals) {

  /** Which way the alias moved. */
  public enum Kind {
    PROMOTE,
    ROLLBACK
  }

  /** Who vouched for a check, and when. */
  public record Approval(
      String check, @Nullable String policy, String author, @Micros long recordedAt) {
    public static Approval of(GateResult result) {
      return new Approval(result.check(), result.policy(), result.author(), result.recordedAt());
    }
  }

  public AliasMove {
    approvals = List.copyOf(approvals);
  }
}
