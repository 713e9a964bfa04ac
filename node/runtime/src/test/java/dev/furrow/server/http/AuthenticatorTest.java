package dev.furrow.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What a connection remembers of its last request never lets a later one through wrongly. */
class AuthenticatorTest {
  private Catalog catalog = Catalog.EMPTY;
  private long proofAgeNanos;
  private final Timeline timeline =
      (Timeline)
          Proxy.newProxyInstance(
              Timeline.class.getClassLoader(),
              new Class<?>[] {Timeline.class},
              (_, method, _) ->
                  switch (method.getName()) {
                    case "time" -> 0L;
                    case "proofAgeNanos" -> proofAgeNanos;
                    case "catalog" -> catalog;
                    default -> throw new UnsupportedOperationException(method.getName());
                  });
  private final Routes routes = new Routes(timeline);
  private final Routes.Route score = routes.post("/score", Access.role(Role.SCORER), _ -> "");
  private final Routes.Route write = routes.post("/write", Access.role(Role.WRITER), _ -> "");
  private final Authenticator connection =
      new Authenticator(new Tokens(timeline, () -> 0), _ -> {});
  private final Token scorer = issue("scorer", Role.SCORER);

  @Test
  void aRevokedTokenIsRefusedAtItsNextRequest() {
    assertThat(connection.admit(score, "Bearer scorer")).isEqualTo(scorer.actor());
    catalog = catalog.with(List.of(new Change.PutToken(scorer.revoked(0))));

    assertRefused(score, "Bearer scorer", ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aNodeThatLosesTouchRefusesATokenThatItJustTook() {
    connection.admit(score, "Bearer scorer");
    proofAgeNanos = 6_000_000_000L;

    assertRefused(score, "Bearer scorer", ErrorCode.STALE);
  }

  @Test
  void neitherAnotherRouteNorAnotherTokenGetsTheLastOnesRights() {
    issue("writer", Role.WRITER);
    connection.admit(score, "Bearer scorer");
    assertRefused(write, "Bearer scorer", ErrorCode.FORBIDDEN);

    connection.admit(score, "Bearer scorer");
    assertRefused(score, "Bearer writer", ErrorCode.FORBIDDEN);
    assertRefused(score, "Bearer writer", ErrorCode.FORBIDDEN);
  }

  private void assertRefused(Routes.Route route, String header, ErrorCode code) {
    assertThatThrownBy(() -> connection.admit(route, header))
        .isInstanceOfSatisfying(
            FurrowException.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  private Token issue(String secret, Role role) {
    Actor actor = new Actor(secret, "cards", Set.of(role));
    Token token =
        new Token(actor, Token.hashOf(secret), "admin", 0, Times.NEVER, Times.NEVER, null);
    catalog = catalog.with(List.of(new Change.PutToken(token)));
    return token;
  }
}
