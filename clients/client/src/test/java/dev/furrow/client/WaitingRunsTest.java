package dev.furrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WaitingRunsTest {
  private static final Request SCORE = Request.score(ScoreRequest.of("m", EntityKey.of(1)));

  private final WaitingRuns waiting = new WaitingRuns();
  private long now;

  @Test
  void runsGoInOrderWhileTheOldestHasTimeWhateverTheirTimeouts() {
    List<Exchange> first = add(SCORE, 100);
    now += 70;
    List<Exchange> second = add(SCORE, 5_000);

    assertThat(waiting.take()).isEqualTo(first);
    assertThat(waiting.take()).isEqualTo(second);
    assertThat(waiting.take()).isNull();
  }

  @Test
  void atTwiceWhatTheNodeAnswersThoseThatAreSentHaveNotWaited() {
    for (; now < 1_000; now++) {
      add(SCORE, 100);
      add(SCORE, 100);
      long left = waiting.take().get(0).nanosLeft();

      assertThat(now < 200 || left == 100).as("at %d, %d was left", now, left).isTrue();
    }
    assertThat(waiting.size()).isLessThan(200);
  }

  @Test
  void theNewestScoreGoesFirstOnceTheOldestIsLateThoughItHasTimeLeft() {
    long timeout = Duration.ofSeconds(5).toNanos();
    List<Exchange> late = add(SCORE, timeout);
    now += Duration.ofMillis(20).toNanos();
    List<Exchange> prompt = add(SCORE, timeout);

    assertThat(waiting.take()).isEqualTo(prompt);
    assertThat(waiting.take()).isEqualTo(late);
  }

  @Test
  void otherCallsKeepTheirPlace() {
    List<Exchange> other = add(Request.get("/v1/status"), 100);
    now += 90;
    add(SCORE, 100);

    assertThat(waiting.take()).isEqualTo(other);
  }

  private List<Exchange> add(Request request, long timeout) {
    List<Exchange> run = List.of(new Timed(request, now + timeout));
    waiting.add(run);
    return run;
  }

  private final class Timed implements Exchange {
    private final Request request;
    private final long deadline;

    Timed(Request request, long deadline) {
      this.request = request;
      this.deadline = deadline;
    }

    @Override
    public Request request() {
      return request;
    }

    @Override
    public Map<String, String> headers() {
      return Map.of();
    }

    @Override
    public long nanosLeft() {
      return deadline - now;
    }

    @Override
    public boolean wanted() {
      return now < deadline;
    }

    @Override
    public void sent(Runnable abort) {}

    @Override
    public void answered(Response response) {}

    @Override
    public void failed(Throwable cause) {}
  }
}
