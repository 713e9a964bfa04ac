package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.SignOn;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StaleRefusalsTest {
  @ParameterizedTest
  @EnumSource(names = {"NOT_FOUND", "FORBIDDEN"})
  void onlyANodeThatHasEveryChangeSaysThatSomethingIsLacking(ErrorCode code) {
    assertThat(answer(code, CompletableFuture.completedFuture(0L))).isEqualTo(code);
    assertThat(answer(code, CompletableFuture.failedFuture(FurrowException.unavailable("cut off"))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aHandlerDeniesNoRoleThatAJwtHasGainedMeanwhile() {
    var identity =
        new Identity("https://login", List.of("furrow"), "7", null, List.of("staff"), Times.NEVER);
    Actor before = SignOn.actorOf(identity, granting(Role.READER), 0);
    CompletableFuture<Long> caughtUp = CompletableFuture.completedFuture(0L);

    assertThat(answer(ErrorCode.FORBIDDEN, caughtUp, before, granting(Role.READER)))
        .isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(answer(ErrorCode.FORBIDDEN, caughtUp, before, granting(Role.SCORER)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private static Catalog granting(Role role) {
    var groups = Map.of("staff", new SignOnDefinition.Group("cards", List.of(role)));
    var oidc = new SignOnDefinition("https://login", "furrow", groups);
    return Catalog.EMPTY.with(List.of(new Change.PutSignOn(new SignOn(oidc, 0, null))));
  }

  private static ErrorCode answer(ErrorCode local, CompletableFuture<Long> barrier) {
    return answer(local, barrier, Actor.CLUSTER, Catalog.EMPTY);
  }

  private static ErrorCode answer(
      ErrorCode local, CompletableFuture<Long> barrier, Actor caller, Catalog catalog) {
    Timeline timeline =
        (Timeline)
            Proxy.newProxyInstance(
                Timeline.class.getClassLoader(),
                new Class<?>[] {Timeline.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "barrier" -> barrier;
                      case "time" -> 0L;
                      default -> catalog;
                    });
    return new NotFoundCheck(timeline)
        .<ErrorCode>confirmed(
            caller, () -> CompletableFuture.failedFuture(new FurrowException(local, "no")))
        .exceptionally(failure -> FurrowException.of(failure).code())
        .join();
  }
}
