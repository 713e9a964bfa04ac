package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.FurrowException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds who is behind one connection's requests. Any thread may ask. */
final class Authenticator {
  private static final Actor ANONYMOUS = new Actor("(anonymous)", "(anonymous)", Set.of());

  /**
   * @param passed what the header has passed, if that holds for as long as the catalog's edition
   */
  private record Seen(
      String header, String hash, @Nullable Access passed, Actor actor, long edition) {}

  private final Tokens tokens;
  private final Consumer<String> onFirstTeam;
  private volatile @Nullable Seen last;

  Authenticator(Tokens tokens, Consumer<String> onFirstTeam) {
    this.tokens = tokens;
    this.onFirstTeam = onFirstTeam;
  }

  Actor admit(Routes.Route route, @Nullable String header) {
    if (route.access.equals(Access.PUBLIC)) {
      return ANONYMOUS;
    }
    Seen earlier = last;
    Seen same = earlier != null && earlier.header.equals(header) ? earlier : null;
    long edition = tokens.edition();
    if (same != null
        && route.access.equals(same.passed)
        && edition == same.edition
        && tokens.isInTouch()) {
      return same.actor;
    }
    String hash = same == null ? Tokens.hashOf(header) : same.hash;
    Actor actor = tokens.actorOf(hash, header);
    if (!route.givesOwnView || !actor.administrator()) {
      tokens.requireInTouch();
    }
    if (same == null) {
      // A token's connections share these, so that they stay in the processor's caches.
      same = new Seen(Objects.requireNonNull(header).intern(), hash.intern(), null, actor, edition);
      last = same;
    }
    if (earlier == null) {
      onFirstTeam.accept(actor.team());
    }
    tokens.check(route.access, actor, header);
    if (tokens.neverExpires(hash)) {
      last = new Seen(same.header, same.hash, route.access, actor, edition);
    }
    return actor;
  }

  /** See {@link Tokens#confirm}. */
  CompletableFuture<FurrowException> confirm(Tokens.Unknown refusal) {
    return tokens.confirm(refusal);
  }
}
