package dev.furrow.client;

import dev.furrow.core.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Moves an alias to a version that passed its gate.
 *
 * @param alias by default {@code champion}
 * @param expect refuse unless this version holds the alias
 * @param share of the keys, for a canary
 */
public record Promotion(
    int version,
    @Nullable String alias,
    @Nullable Integer expect,
    @Nullable String reason,
    boolean acceptRefusals,
    boolean dryRun,
    @Nullable Double share,
    @Micros @Nullable Long unmovedSince) {
  public static Promotion of(int version) {
    return new Promotion(version, null, null, null, false, false, null, null);
  }

  public Promotion withAlias(String name) {
    return new Promotion(
        version, name, expect, reason, acceptRefusals, dryRun, share, unmovedSince);
  }

  public Promotion expecting(int holder) {
    return new Promotion(
        version, alias, holder, reason, acceptRefusals, dryRun, share, unmovedSince);
  }

  /** Refused if the alias has moved after this time, such as that of the last move that you saw. */
  public Promotion ifUnmovedSince(long time) {
    return new Promotion(version, alias, expect, reason, acceptRefusals, dryRun, share, time);
  }

  public Promotion because(String text) {
    return new Promotion(version, alias, expect, text, acceptRefusals, dryRun, share, unmovedSince);
  }

  /** Even if the version would refuse requests that the holder answers. The gate still applies. */
  public Promotion acceptingRefusals(String why) {
    return new Promotion(version, alias, expect, why, true, dryRun, share, unmovedSince);
  }

  /** Only for this share of the keys, from 0 to 1. */
  public Promotion withShare(double ofKeys) {
    return new Promotion(
        version, alias, expect, reason, acceptRefusals, dryRun, ofKeys, unmovedSince);
  }

  public Promotion asDryRun() {
    return new Promotion(version, alias, expect, reason, acceptRefusals, true, share, unmovedSince);
  }
}
