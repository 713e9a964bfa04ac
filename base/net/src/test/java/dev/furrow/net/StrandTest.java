package dev.furrow.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class StrandTest {
  private static final int LOOPS = 3;

  private final Crew crew = new Crew(LOOPS);

  @SuppressWarnings("UnusedVariable") // JUnit closes it.
  @AutoClose
  private final EventLoops loops = new EventLoops("strand", crew);

  private final Strand strand = crew.newStrand();

  private static int place() {
    return Crew.Member.ofThisThread() instanceof Crew.Member here ? here.place() : -1;
  }

  private <T> T on(int place, Callable<T> step) throws Exception {
    return crew.loopAt(place).submit(step).get();
  }

  private boolean isSoOn(int place, Callable<Boolean> question) throws Exception {
    return on(place, question);
  }

  private void run(int place, Runnable step) throws Exception {
    crew.loopAt(place).submit(step).get();
  }

  /** Where a task runs that is given to the strand on that loop. The strand has then let go. */
  private int placeOfATaskFrom(int place) throws Exception {
    int ranOn = on(place, () -> strand.submit(StrandTest::place)).get();
    run(ranOn, () -> {});
    return ranOn;
  }

  private void holdOn(int place) throws Exception {
    assertThat(isSoOn(place, () -> strand.tryHold(crew.memberAt(place)))).isTrue();
  }

  @Test
  void itGoesToWhicheverLoopHasWorkForItUnlessAnotherHoldsIt() throws Exception {
    assertThat(placeOfATaskFrom(2)).isEqualTo(2);
    assertThat(placeOfATaskFrom(1)).isEqualTo(1);

    holdOn(1);
    assertThat(placeOfATaskFrom(2)).isEqualTo(1);
    assertThat(isSoOn(2, () -> strand.tryHold(crew.memberAt(2)))).isFalse();
    assertThat(isSoOn(2, strand::inEventLoop)).isFalse();
    assertThat(isSoOn(1, strand::inEventLoop)).isTrue();

    run(1, strand::release);
    assertThat(isSoOn(1, strand::inEventLoop)).isFalse();
    assertThat(placeOfATaskFrom(2)).isEqualTo(2);
  }

  @Test
  void aTimerRunsOnTheHolderAndNotOnceThatHasCancelledIt() throws Exception {
    List<String> rung = new CopyOnWriteArrayList<>();
    Semaphore goOn = new Semaphore(0);
    CompletableFuture<Future<?>> unwanted = new CompletableFuture<>();
    holdOn(1);
    crew.loopAt(1)
        .execute(
            () -> {
              goOn.acquireUninterruptibly();
              unwanted.join().cancel(false);
            });

    unwanted.complete(
        on(2, () -> strand.schedule((Runnable) () -> rung.add("no"), 0, NANOSECONDS)));
    var _ =
        on(2, () -> strand.schedule((Runnable) () -> rung.add("on " + place()), 0, NANOSECONDS));
    // Both are then on their way to the holder.
    on(2, () -> crew.loopAt(2).schedule((Runnable) () -> {}, 0, NANOSECONDS)).get();
    goOn.release();
    run(1, strand::release);

    assertThat(rung).containsExactly("on 1");
    assertThat(strand.schedule(() -> "a result", 0, NANOSECONDS).get()).isEqualTo("a result");
  }

  @Test
  void aTaskRunsAtOnceUnlessAnotherLoopHasTheStrand() throws Exception {
    List<Integer> places = new CopyOnWriteArrayList<>();
    Runnable task = () -> places.add(place());
    Callable<Boolean> runsAtOnce =
        () -> {
          strand.dispatch(task);
          return places.contains(place());
        };
    assertThat(isSoOn(0, runsAtOnce)).isTrue();

    holdOn(1);
    assertThat(isSoOn(2, runsAtOnce)).isFalse();
    run(1, strand::release);

    assertThat(places).containsExactly(0, 1);
  }

  @Test
  void tasksFromEveryLoopRunOneAtATimeAndInOrder() throws Exception {
    int each = 20_000;
    List<List<Integer>> seen = new ArrayList<>();
    int[] unguarded = {0};
    CountDownLatch done = new CountDownLatch(LOOPS * each);
    for (int place = 0; place < LOOPS; place++) {
      seen.add(new ArrayList<>());
    }
    for (int i = 0; i < each; i++) {
      for (int place = 0; place < LOOPS; place++) {
        List<Integer> own = seen.get(place);
        int number = i;
        Runnable task =
            () -> {
              unguarded[0] += strand.inEventLoop() ? 1 : 0;
              own.add(number);
              done.countDown();
            };
        crew.loopAt(place).execute(() -> strand.execute(task));
      }
      if (i % 10 == 0) {
        strand.submit(() -> {}).get(); // Or it would never be free to change hands.
      }
    }
    done.await();

    assertThat(unguarded[0]).isEqualTo(LOOPS * each);
    assertThat(seen).containsOnly(IntStream.range(0, each).boxed().toList());
  }
}
