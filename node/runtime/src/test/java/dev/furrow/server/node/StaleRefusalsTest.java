package dev.furrow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.timeline.Timeline;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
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

  private static ErrorCode answer(ErrorCode local, CompletableFuture<Long> barrier) {
    Timeline timeline =
        (Timeline)
            Proxy.newProxyInstance(
                Timeline.class.getClassLoader(),
                new Class<?>[] {Timeline.class},
                (_, method, _) -> method.getName().equals("barrier") ? barrier : Catalog.EMPTY);
    return new NotFoundCheck(timeline)
        .<ErrorCode>confirmed(
            () -> CompletableFuture.failedFuture(new FurrowException(local, "no")))
        .exceptionally(failure -> FurrowException.of(failure).code())
        .join();
  }
}
