package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FanOutTest {
  @Test
  void resultsKeepTheItemsOrder() {
    assertThat(FanOut.map("test", 2, List.of(1, 2, 3, 4, 5), n -> n * n))
        .containsExactly(1, 4, 9, 16, 25);
  }

  @Test
  void anErrorInOnePartEndsTheOthersAndIsThenThrown() {
    Error error = new OutOfMemoryError();
    Semaphore begun = new Semaphore(0);
    AtomicBoolean otherHasEnded = new AtomicBoolean();
    Runnable endless =
        () -> {
          begun.release();
          while (!Thread.currentThread().isInterrupted()) {
            LockSupport.park();
          }
          otherHasEnded.set(true);
        };
    Runnable failing =
        () -> {
          begun.acquireUninterruptibly();
          throw error;
        };

    assertThatThrownBy(() -> FanOut.forEach("test", 2, List.of(endless, failing), Runnable::run))
        .isSameAs(error);
    assertThat(otherHasEnded).isTrue();
  }
}
