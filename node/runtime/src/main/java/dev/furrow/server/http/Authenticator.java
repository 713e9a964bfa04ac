package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.FurrowException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds who is behind one connection's requests. */
final class Authenticator {
  private static final Actor ANONYMOUS = new Actor("(anonymous)", "(anonymous)", Set.of());

  private final Tokens tokens;
  private final Consumer<String> onFirstTeam;
  private boolean hasTeam;
  private @Nullable String lastHeader;
  private String lastHash = "";

  // What the last header passed, and the edition of the catalog for which that holds.
  private @Nullable Access passed;
  private Actor passedAs = ANONYMOUS;
  private long passedIn;

  Authenticator(Tokens tokens, Consumer<String> onFirstTeam) {
    this.tokens = tokens;
    this.onFirstTeam = onFirstTeam;
  }

  Actor admit(Routes.Route route, @Nullable String header) {
    if (route.access.equals(Access.PUBLIC)) {
      return ANONYMOUS;
    }
    boolean isNew = header == null || !header.equals(lastHeader);
    long edition = tokens.edition();
    if (!isNew && route.access.equals(passed) && edition == passedIn && tokens.isInTouch()) {
      return passedAs;
    }
    passed = null;
    String hash = isNew ? Tokens.hashOf(header) : lastHash;
    Actor actor = tokens.actorOf(hash, header);
    if (!route.givesOwnView || !actor.administrator()) {
      tokens.requireInTouch();
    }
    if (isNew) {
      // A token's connections share these, so that they stay in the processor's caches.
      lastHash = hash.intern();
      lastHeader = Objects.requireNonNull(header).intern();
    }
    if (!hasTeam) {
      hasTeam = true;
      onFirstTeam.accept(actor.team());
    }
    tokens.check(route.access, actor, header);
    if (tokens.neverExpires(hash)) {
      passed = route.access;
      passedAs = actor;
      passedIn = edition;
    }
    return actor;
  }

  /** See {@link Tokens#confirm}. */
  CompletableFuture<FurrowException> confirm(Tokens.Unknown refusal) {
    return tokens.confirm(refusal);
  }
}
