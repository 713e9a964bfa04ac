package dev.furrow.net;

import static dev.furrow.net.Rota.HANDFUL;
import static dev.furrow.net.Rota.PATIENCE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.net.Crew.Load;
import dev.furrow.net.Rota.Finding;
import dev.furrow.net.Rota.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RotaTest {
  private static final long MILLI = 1_000_000;

  private long now = 7 * MILLI;
  private final Rota rota = new Rota(3, now);
  private final Post first = rota.post(0);
  private final Post second = rota.post(1);
  private final Post third = rota.post(2);
  private int ready;

  private void arrive(int sockets) {
    ready += sockets;
    first.hearOfASocket();
  }

  /** Returns how many the loop took. */
  private int round(Post loop) {
    now += 1_000;
    int most = loop.toTake(now);
    int taken = Math.min(most, ready);
    if (most > 0) {
      ready -= taken;
      loop.took(taken, now);
    }
    return taken;
  }

  @Test
  void aLoopThatKeepsUpDoesAllTheWork() {
    for (int i = 0; i < 100; i++) {
      now += PATIENCE_NANOS / 2;
      arrive(HANDFUL - 1);

      assertThat(round(second)).isZero();
      assertThat(round(first)).isEqualTo(HANDFUL - 1);
      assertThat(first.callForSockets(now)).isNull();
      assertThat(first.maySleep()).isTrue();
    }
  }

  @Test
  void anotherLoopTakesWhatNobodyHasLookedAt() {
    ready = 3;
    now += PATIENCE_NANOS;

    assertThat(round(third)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"20, 0", "30, 3"})
  void onlyLoopsThatAreOftenNeededStepInEarly(int percent, int expected) {
    now += Rota.LATELY_NANOS;
    second.took(percent, now);
    first.took(100 - percent, now);

    ready = 3;
    now += Rota.SHORT_PATIENCE_NANOS;

    assertThat(round(second)).isEqualTo(expected);
  }

  @Test
  void aBurstIsDealtOutByTheHandful() {
    now += PATIENCE_NANOS;
    arrive(100);
    Post loop = first;
    for (Post next : List.of(second, third)) {
      assertThat(round(loop)).isEqualTo(HANDFUL);
      assertThat(loop.callForSockets(now)).isSameAs(next);
      next.answer();
      loop = next;
    }

    assertThat(round(third)).isEqualTo(HANDFUL);
    assertThat(third.maySleep()).isFalse();
    assertThat(third.callForSockets(now)).isNull();
    assertThat(round(first)).isEqualTo(HANDFUL);
    now += Rota.HELP_COMES_NANOS;
    assertThat(round(first)).as("once it is no burst").isEqualTo(2 * HANDFUL);
  }

  @Test
  void callsGoPastALoopThatDoesNotAnswer() {
    first.report(Load.BEHIND, 5, now);
    List<Post> called = new ArrayList<>();
    arrive(1);
    assertThat(round(first)).isZero();
    assertThat(first.callForSockets(now)).as("while it may yet catch up").isNull();
    now += PATIENCE_NANOS;
    for (int i = 0; i < 3; i++) {
      arrive(1);
      assertThat(round(first)).isZero();
      called.add(first.callForSockets(now));
    }

    assertThat(called).containsExactly(second, third, null);
    now += Rota.HELP_COMES_NANOS;
    assertThat(round(first)).as("when no help has come").isEqualTo(4);
  }

  @Test
  void aStalledLoopIsPassedOnlyAHandfulOfJobs() {
    third.report(Load.BLOCKED, 5, now);

    assertThat(Stream.generate(first::callForAJob).limit(100).filter(second::equals))
        .hasSize(Rota.MOST_PASSED);
    assertThat(first.callForAJob()).isNull();
  }

  @Test
  void anOverloadIsSoonOutOfTheSocketsWhereNoDoorCouldSeeIt() {
    List<Post> all = List.of(first, second, third);
    all.forEach(loop -> loop.report(Load.BEHIND, 5, now));
    arrive(3_000);

    for (int i = 0; i < 10; i++) {
      all.forEach(this::round);
    }

    assertThat(ready).isZero();
    assertThat(first.hasReserves(now)).isFalse();
    assertThat(first.hasReserves(now + Rota.LATELY_NANOS)).isTrue();
  }

  @Test
  void theLongestQueueGetsNoLongerWhileOthersAreShorter() {
    first.report(Load.BEHIND, 100, now);
    second.report(Load.BEHIND, 40, now);
    third.report(Load.BEHIND, 30, now);
    arrive(3);

    assertThat(round(first)).isZero();
    assertThat(round(second)).isEqualTo(3);
  }

  @Test
  void loopsThatTheGovernorLeavesOutTakeNothing() {
    rota.allow(0.1);
    first.report(Load.BEHIND, 5, now);
    now += 10 * MILLI;
    arrive(3);

    assertThat(round(second)).isZero();
    assertThat(first.callForAJob()).isNull();
    assertThat(first.hasReserves(now)).isFalse();
    assertThat(round(first)).isEqualTo(3);
  }

  @Test
  void aLoopWithJobsHasStalledOnlyIfProddingDoesNotWakeIt() {
    now += 10 * MILLI;
    assertThat(second.examine(first, now)).isEqualTo(Finding.NOTHING);
    first.noteJobs(true);
    assertThat(second.examine(first, now)).isEqualTo(Finding.SILENT);
    assertThat(second.nextNap(now)).isEqualTo(Rota.SILENCE_NANOS);
    round(first);

    now += 10 * MILLI;
    assertThat(second.examine(first, now)).isEqualTo(Finding.SILENT);
    assertThat(third.examine(first, now)).isEqualTo(Finding.NOTHING);

    now += Rota.SILENCE_NANOS;
    second.report(Load.BEHIND, 5, now);
    assertThat(second.examine(first, now)).as("to a busy loop").isEqualTo(Finding.NOTHING);
    assertThat(third.examine(first, now)).isEqualTo(Finding.STALLED);
    assertThat(third.examine(first, now)).isEqualTo(Finding.NOTHING);
  }

  @Test
  void watchingCostsNoMoreThanItsShareOfTheTraffic() {
    assertThat(napsAfterASecondOf(20_000)).containsExactly(1L, 3L);
    assertThat(napsAfterASecondOf(1_000)).containsExactly(16L, 64L);
    for (int i = 0; i < 10; i++) {
      var _ = napsAfterASecondOf(0);
    }
    assertThat(napsAfterASecondOf(0)).containsExactly(1_000L, 1_000L);
  }

  /** In milliseconds, once that rate has gone on for a few. */
  private List<Long> napsAfterASecondOf(int sockets) {
    List<Long> naps = List.of();
    for (int i = 0; i < 6; i++) {
      now += 1_000 * MILLI;
      first.took(sockets, now);
      naps = Stream.of(second, third).map(loop -> Math.round(loop.nextNap(now) / 1e6)).toList();
    }
    return naps;
  }
}
