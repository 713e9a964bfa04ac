package dev.furrow.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A token that the node does not know gets 401 only if it can't be new. */
class TokensTest {
  private static final String HASH = Token.hashOf("secret");

  private final CompletableFuture<Long> nextProof = new CompletableFuture<>();
  private Catalog catalog = Catalog.EMPTY;

  @Test
  void aYoungProofIsEnough() {
    assertThat(refusal(100)).isCompletedWithValue(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aHealthyNodeWithAnOlderProofWaitsForTheNext() {
    CompletableFuture<ErrorCode> refusal = refusal(400);
    nextProof.complete(0L);

    assertThat(refusal).isCompletedWithValue(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void aTokenThatComesWithThatProofIsNotCalledWrong() {
    CompletableFuture<ErrorCode> refusal = refusal(400);
    Token token =
        new Token(
            new Actor("new", "cards", Set.of()), HASH, "admin", 0, Times.NEVER, Times.NEVER, null);
    catalog = catalog.with(List.of(new Change.PutToken(token)));
    nextProof.complete(0L);

    assertThat(refusal).isCompletedWithValue(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aNodeThatIsCutOffCannotTell() {
    assertThat(refusal(2_000)).isCompletedWithValue(ErrorCode.UNAVAILABLE);
    assertThat(refusal(400).join()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void onlyANodeThatKeepsUpDeniesAJwtARole() {
    assertThat(refusalOfRole(100)).isCompletedWithValue(ErrorCode.FORBIDDEN);
    assertThat(refusalOfRole(2_000)).isCompletedWithValue(ErrorCode.UNAVAILABLE);
  }

  private CompletableFuture<ErrorCode> refusalOfRole(long proofAgeMillis) {
    Actor actor = new Actor("ann", "cards", Set.of());
    return refusal(
        proofAgeMillis, tokens -> tokens.check(Access.role(Role.READER), actor, "Bearer a.b.c"));
  }

  private CompletableFuture<ErrorCode> refusal(long proofAgeMillis) {
    return refusal(proofAgeMillis, tokens -> tokens.actorOf(HASH, "Bearer secret"));
  }

  private CompletableFuture<ErrorCode> refusal(long proofAgeMillis, Consumer<Tokens> call) {
    Tokens tokens =
        new Tokens(
            (Timeline)
                Proxy.newProxyInstance(
                    Timeline.class.getClassLoader(),
                    new Class<?>[] {Timeline.class},
                    (_, method, _) ->
                        switch (method.getName()) {
                          case "time" -> 0L;
                          case "proofAgeNanos" -> proofAgeMillis * 1_000_000;
                          case "catalog" -> catalog;
                          case "barrier" -> nextProof;
                          default -> throw new UnsupportedOperationException(method.getName());
                        }),
            () -> 0);
    return tokens
        .confirm(catchThrowableOfType(Tokens.Unknown.class, () -> call.accept(tokens)))
        .thenApply(FurrowException::code);
  }
}
