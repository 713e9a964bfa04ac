package dev.furrow.client;

import dev.furrow.core.Micros;
import org.jspecify.annotations.Nullable;

/**
 * Moves an alias back to a version that held it.
 *
 * @param to by default the previous holder
 * @param expect refuse unless this version would go: the canary if there is one, or else the holder
 * @param force go back even if a stopped feed would turn answers into refusals
 */
public record Rollback(
    @Nullable Integer to,
    @Nullable String alias,
    @Nullable Integer expect,
    @Nullable String reason,
    boolean force,
    boolean dryRun,
    @Micros @Nullable Long unmovedSince) {

  public static Rollback toPrevious() {
    return new Rollback(null, null, null, null, false, false, null);
  }

  public static Rollback toVersion(int version) {
    return new Rollback(version, null, null, null, false, false, null);
  }

  public Rollback withAlias(String name) {
    return new Rollback(to, name, expect, reason, force, dryRun, unmovedSince);
  }

  public Rollback expecting(int holder) {
    return new Rollback(to, alias, holder, reason, force, dryRun, unmovedSince);
  }

  /** Refused if the alias has moved after this time, such as that of the last move that you saw. */
  public Rollback ifUnmovedSince(long time) {
    return new Rollback(to, alias, expect, reason, force, dryRun, time);
  }

  public Rollback because(String text) {
    return new Rollback(to, alias, expect, text, force, dryRun, unmovedSince);
  }

  public Rollback forced() {
    return new Rollback(to, alias, expect, reason, true, dryRun, unmovedSince);
  }

  public Rollback asDryRun() {
    return new Rollback(to, alias, expect, reason, force, true, unmovedSince);
  }
}
