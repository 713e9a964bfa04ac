package dev.furrow.catalog.models;

import dev.furrow.core.EntityKey;
import java.math.BigDecimal;

/**
 * A version that answers for a share of an alias's keys. A higher share under the same salt only
 * adds keys.
 *
 * @param share over 0 and under 1
 */
public record Canary(int version, double share, int salt) {
  /** Each has keys of its own, so that the same borrowers don't try every new model first. */
  public static Canary of(String model, String alias, int version, double share) {
    return new Canary(version, share, (model + " " + alias + " " + version).hashCode());
  }

  public boolean takes(EntityKey subject) {
    return subject.draw(salt) < share;
  }

  public String describe() {
    String percent =
        BigDecimal.valueOf(share).movePointRight(2).stripTrailingZeros().toPlainString();
    return "version %d for %s%% of keys".formatted(version, percent);
  }
}
