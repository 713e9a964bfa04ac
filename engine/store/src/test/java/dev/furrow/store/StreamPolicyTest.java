package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.store.compaction.Merge;
import dev.furrow.store.compaction.StreamPolicy;
import dev.furrow.store.segment.RunInfo;
import dev.furrow.store.segment.SegmentFile;
import dev.furrow.store.segment.SegmentInfo.Bounds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays years of a stream against the policy, with descriptions in place of files. */
class StreamPolicyTest {
  private static final int ROW_BYTES = 35;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<RunInfo> runs = new ArrayList<>();
  private long now = Harness.START;
  private Rounds rounds = Rounds.NONE;
  private long closedAt;
  private long flushedRows;
  private long mergedRows;
  private long largestMerge;
  private boolean hasArchive;

  /** The last makes 25 PB. */
  @ParameterizedTest
  @ValueSource(longs = {100_000, 270_000_000, 1_000_000_000_000L})
  void aMonthIsAboutSixRunsWhateverItsSize(long rowsADay) {
    IntSummaryStatistics inMonth = new IntSummaryStatistics();
    for (int day = 1; day <= 730; day++) {
      flush(Harness.START + day * Times.DAY + random.nextLong(Times.HOUR) - now, rowsADay);
      close();
      inMonth.accept(
          (int) runs.stream().filter(run -> run.times().max() > now - 30 * Times.DAY).count());
    }

    assertThat(inMonth.getAverage()).isBetween(4.0, 6.0);
    assertThat(inMonth.getMax()).isLessThanOrEqualTo(9);
    assertThat(runs).hasSizeLessThanOrEqualTo(730 / 64 + 10);
    assertThat(rewrites()).isLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 23})
  void aMonthOfAShardsRoundsIsAboutEightRuns(int shard) {
    rounds = Rounds.of(shard);
    IntSummaryStatistics inMonth = new IntSummaryStatistics();
    while (now < Harness.START + 730 * Times.DAY) {
      flush(rounds.flushOf(now + 1) - now, 70_000_000);
      close();
      inMonth.accept(
          (int) runs.stream().filter(run -> run.times().max() > now - 30 * Times.DAY).count());
    }

    assertThat(inMonth.getAverage()).isLessThan(8.5);
    assertThat(inMonth.getMax()).isLessThanOrEqualTo(13);
    assertThat(rewrites()).isLessThanOrEqualTo(3);
  }

  /** One of a node's 24 copies, whose runs go to the archive once they are 33 days old. */
  @Test
  void aNodeOfTenTerabytesNeedsLittleRoomToMergeAndStopsGrowing() {
    rounds = Rounds.of(5);
    hasArchive = true;
    long copyBytes = 10_000_000_000_000L / 24;
    LongSummaryStatistics local = new LongSummaryStatistics();
    while (now < Harness.START + 760 * Times.DAY) {
      flush(rounds.flushOf(now + 1) - now, copyBytes / ROW_BYTES / (4 * 41));
      close();
      runs.removeIf(run -> run.times().max() <= now - 33 * Times.DAY);
      local.accept(RunInfo.bytes(runs));
      assertThat(runs).hasSizeLessThanOrEqualTo(15);
    }
    assertThat(local.getMax()).isBetween(copyBytes * 9 / 10, copyBytes);
    assertThat(largestMerge).isLessThan(copyBytes / 5);
    assertThat(rewrites()).isLessThanOrEqualTo(2);
  }

  @Test
  void aDayOfFlushesAveragesUnderThreeOpenRuns() {
    flush(Times.DAY, 1_000_000);
    close();
    RunInfo yesterday = runs.getFirst();
    IntSummaryStatistics open = new IntSummaryStatistics();
    for (int i = 0; i < 432; i++) {
      flush(200 * Times.SECOND, random.nextLong(500_000, 750_000));
      open.accept(runs.size() - 1);
    }

    assertThat(open.getAverage()).isLessThan(3);
    assertThat(rewrites()).isLessThan(9);
    assertThat(runs).startsWith(yesterday);
  }

  @Test
  void closingEveryMinuteRewritesLittle() {
    for (int i = 0; i < 5 * 1440; i++) {
      flush(Times.MINUTE, 200_000);
      close();
      assertThat(runs).hasSizeLessThan(20);
    }
    assertThat(rewrites()).isLessThan(7);
  }

  @Test
  void noMergeTakesABusyRunOrStepsOverIt() {
    for (int i = 0; i < 6; i++) {
      runs.add(run(1000, new Bounds(now + i, now + i)));
    }

    assertThat(StreamPolicy.plan(runs, runs.get(2)::equals, 0, 0, Rounds.NONE, false))
        .containsExactly(new Merge(Merge.Purpose.ROUTINE, runs.subList(3, 6)));
    assertThat(StreamPolicy.plan(runs, runs.get(2)::equals, 0, now + 4, Rounds.NONE, false))
        .isEmpty();
  }

  private void flush(long period, long rows) {
    runs.add(run(rows, new Bounds(now + 1, now + period)));
    now += period;
    flushedRows += rows;
    mergeUntilRest(closedAt);
  }

  private void close() {
    mergeUntilRest(now);
    closedAt = now;
    mergeUntilRest(now);
  }

  private void mergeUntilRest(long closingAt) {
    List<Merge> due;
    do {
      due = StreamPolicy.plan(runs, _ -> false, closedAt, closingAt, rounds, hasArchive);
      for (Merge merge : due) {
        List<RunInfo> inputs = merge.inputs();
        int at = Collections.indexOfSubList(runs, inputs);
        assertThat(at).as("only neighbours merge").isNotNegative();
        long rows = inputs.stream().mapToLong(RunInfo::rows).sum();
        runs.removeAll(inputs);
        runs.add(at, run(rows, inputs.getFirst().accepted().union(inputs.getLast().accepted())));
        mergedRows += rows;
        largestMerge = Math.max(largestMerge, merge.bytes());
      }
    } while (!due.isEmpty());
  }

  private RunInfo run(long rows, Bounds period) {
    List<Long> stream = List.of(LoadState.STREAMED);
    return new RunInfo(
        random.nextLong(),
        SegmentFile.FORMAT,
        rows * ROW_BYTES,
        rows,
        period,
        period,
        stream,
        false);
  }

  private double rewrites() {
    return (double) mergedRows / flushedRows;
  }
}
