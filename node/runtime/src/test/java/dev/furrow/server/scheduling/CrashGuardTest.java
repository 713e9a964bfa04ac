package dev.furrow.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.DataPlace;
import dev.furrow.core.Times;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashGuardTest {
  private static final List<Job> PURGE = List.of(Job.named("purge"));

  @TempDir Path folder;
  private long now = Times.wallClock();
  private CrashGuard guard;

  @BeforeEach
  void restart() {
    guard = new CrashGuard(() -> now);
    guard.open(folder);
  }

  /** It waits for the writes under way, which would meet the folder's deletion. */
  @AfterEach
  void end() {
    guard.markCrash();
  }

  private void dieIn(List<Job> jobs) {
    assertThatThrownBy(
            () ->
                guard.run(
                    jobs,
                    () -> {
                      throw new StackOverflowError();
                    }))
        .isInstanceOf(StackOverflowError.class);
    guard.markCrash();
  }

  @Test
  void eachCrashPausesTheJobForLongerUntilItIsForgotten() {
    for (long seconds : List.of(10, 60, 300, 1_800, 1_800)) {
      dieIn(PURGE);
      restart();
      now += seconds * Times.SECOND - 1;
      assertThat(guard.whyPaused(PURGE)).contains("waits until");
      guard.runUnlessPaused(
          PURGE.getFirst(),
          () -> {
            throw new AssertionError("it ran");
          });
      now += seconds * Times.SECOND + 1;
      assertThat(guard.whyPaused(PURGE)).isNull();
    }
    assertThat(guard.problems()).singleElement().asString().contains("5 times", "resumed");
    now += 2 * Times.HOUR;
    assertThat(guard.problems()).isEmpty();
  }

  @Test
  void jobsThatHadEndedAreNoSuspects() {
    guard.run(
        List.of(Job.named("one with a long name")),
        () -> guard.run(List.of(Job.named("inner")), () -> {}));
    dieIn(PURGE);
    restart();
    assertThat(guard.problems()).map(CrashGuard.Problem::job).containsExactly("purge");
  }

  @Test
  void aKillMakesNoSuspectsThenOrAtALaterCrash() throws IOException {
    dieIn(PURGE);
    Files.delete(DataPlace.CRASHED.in(folder));
    restart();
    guard.markCrash();
    restart();
    assertThat(guard.problems()).isEmpty();
  }

  @Test
  void damagedFilesStopNoStart() throws IOException {
    dieIn(PURGE);
    for (String name : List.of("running-0", "suspects")) {
      Files.write(DataPlace.JOBS.in(folder).resolve(name), new byte[] {-1, 0, '[', 7, 7, 7});
    }
    restart();
    assertThat(guard.problems()).isEmpty();
  }

  @Test
  void aSuspectIsNotTakenOverAtOnceFromANodeThatGoesDown() {
    guard.watch(() -> Set.of("a", "b"));
    guard.learn(List.of(new Suspect(PURGE.getFirst(), 1, now)));
    now += Times.MINUTE;
    assertThat(guard.whyPaused(PURGE)).isNull();
    guard.watch(() -> Set.of("a"));
    assertThat(guard.whyPaused(PURGE)).isNotNull();
    assertThat(guard.whyPaused(List.of(Job.named("other")))).isNull();
  }

  @Test
  void aSuspectResumesOnceTheNodesThatWentDownAreBackWithoutNews() {
    guard.learn(List.of(new Suspect(PURGE.getFirst(), 4, now)));
    assertThat(waitsAMinuteAfter("a", "b", "c")).isTrue();
    assertThat(waitsAMinuteAfter("a", "b")).isTrue();
    assertThat(waitsAMinuteAfter("a", "b", "c")).as("its own pause").isTrue();
    now += Times.HOUR;
    assertThat(waitsAMinuteAfter("a", "b")).isTrue();
    assertThat(waitsAMinuteAfter("a", "c")).isTrue();
    guard.watch(() -> Set.of("a", "b", "c"));
    assertThat(guard.whyPaused(PURGE)).as("before b can tell of a crash").isNotNull();
    assertThat(waitsAMinuteAfter("a", "b", "c")).isFalse();
  }

  private boolean waitsAMinuteAfter(String... live) {
    guard.watch(() -> Set.of(live));
    var _ = guard.suspects();
    now += Times.MINUTE;
    return guard.whyPaused(PURGE) != null;
  }

  @Test
  void oldNewsDoesNotUndoAClearing() {
    List<Suspect> news = List.of(new Suspect(PURGE.getFirst(), 3, now + Times.MINUTE));
    guard.learn(news);
    guard.clear(PURGE);
    guard.learn(news);
    assertThat(guard.whyPaused(PURGE)).isNull();
    assertThat(guard.problems()).isEmpty();
  }
}
