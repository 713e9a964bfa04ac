package dev.furrow.registry;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import org.jspecify.annotations.Nullable;

/**
 * A command for the leader to decide.
 *
 * @param deadline the last time at which it may change anything
 * @param level the newest that its decider knows; lower only in {@link ReleasedEntries}
 */
public record Proposal(
    long proposedTime,
    Actor actor,
    @Nullable String idempotencyKey,
    Command command,
    Level level,
    long deadline) {

  private record Sent(
      long proposedTime,
      Actor actor,
      @Nullable String idempotencyKey,
      Command command,
      @Micros long deadline) {}

  public Proposal(
      long proposedTime,
      Actor actor,
      @Nullable String idempotencyKey,
      Command command,
      Level level) {
    this(proposedTime, actor, idempotencyKey, command, level, Times.NEVER);
  }

  public Proposal(
      long proposedTime, Actor actor, @Nullable String idempotencyKey, Command command) {
    this(proposedTime, actor, idempotencyKey, command, Level.NEWEST);
  }

  /** For the way to the leader, which may run another release and has the say on the level. */
  public byte[] encode() {
    return Json.bytes(new Sent(proposedTime, actor, idempotencyKey, command, deadline));
  }

  public static Proposal decode(byte[] bytes) {
    Sent sent = Json.read(bytes, Sent.class);
    return new Proposal(
        sent.proposedTime(),
        sent.actor(),
        sent.idempotencyKey(),
        sent.command(),
        Level.NEWEST,
        sent.deadline());
  }
}
