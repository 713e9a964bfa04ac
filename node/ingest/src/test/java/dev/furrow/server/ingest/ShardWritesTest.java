package dev.furrow.server.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.replication.Receipt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ShardWritesTest {
  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "UNAVAILABLE"})
  void aWriteSaysThatNothingWasStoredOnlyIfEveryShardDoes(ErrorCode code) {
    CompletableFuture<Receipt> stored = completedFuture(new Receipt(1, true, 0));

    assertThat(codeOf(List.of(failing(code), failing(code)))).isEqualTo(code);
    assertThat(codeOf(List.of(failing(code), stored))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(codeOf(List.of(failing(code), failing(ErrorCode.OUTCOME_UNKNOWN))))
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  private static CompletableFuture<Receipt> failing(ErrorCode code) {
    return failedFuture(new FurrowException(code, "no"));
  }

  @SuppressWarnings("NullAway") // Only a deadline or an empty write needs the timeline.
  private static ErrorCode codeOf(List<CompletableFuture<Receipt>> parts) {
    return assertThrows(FurrowException.class, () -> ShardWrites.await(null, parts)).code();
  }
}
