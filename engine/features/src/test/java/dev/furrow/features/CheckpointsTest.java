package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.features.Shard.START;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import dev.furrow.features.fold.LiveFold;
import dev.furrow.registry.Command;
import dev.furrow.store.engine.Reader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointsTest {
  private static final int DAYS = 4;
  private static final int PER_DAY = 300;
  private static final List<String> RIGHT = List.of("" + DAYS * PER_DAY, DAYS * 44_850 + ".00");

  private Shard shard;
  private Plan plan;

  @BeforeEach
  void fill(@TempDir Path folder) {
    shard = new Shard(folder);
    shard.define(RandomLending.SOURCE);
    shard.define(
        view("spend", "n: {agg: count, window: 30d}, total: {agg: sum, of: amount, window: 30d}"));
    plan = shard.plan("spend@v1:n", "spend@v1:total");
    streamDays(1);
    shard.flush();
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void aFlushBringsItsCheckpointsAndARestartKeepsThem() throws IOException {
    assertThat(verify()).isEqualTo(new Checkpoints.Verification(DAYS, 0));
    Object file = Files.getAttribute(sidecar(), "fileKey");
    shard.restart();
    assertThat(shard.buildCheckpoints()).isZero();
    assertThat(Files.getAttribute(sidecar(), "fileKey")).isEqualTo(file);
    assertThat(read()).isEqualTo(RIGHT);
  }

  @Test
  void onlyANewMeasureNeedsABuild() {
    shard.apply(view("same", "mean: {agg: count, window: 7d}"));
    assertThat(shard.checkpoints.progress(shard.store).complete()).isTrue();
    shard.apply(view("other", "most: {agg: max, of: amount, window: 7d}"));
    assertThat(shard.checkpoints.progress(shard.store)).isEqualTo(new Checkpoints.Progress(0, 1));
    assertThat(shard.buildCheckpoints()).isOne();
    assertThat(shard.checkpoints.progress(shard.store).complete()).isTrue();
  }

  @Test
  void aSetIsNotWrongForHavingBeenGatheredInAnotherOrder() {
    shard.define(view("kinds", "n: {agg: count_distinct, of: days, window: 30d}"));
    String event = "{\"borrower\": 2, \"id\": %d, \"time\": \"%s\", \"days\": %d}";
    // The newer day's values are dense enough for a bitmap, but not beside the older day's.
    for (int day = 1; day <= 2; day++) {
      String time = Times.format(START - day * DAY);
      boolean isDense = day == 1;
      shard.stream(
          "events",
          IntStream.range(0, PER_DAY)
              .mapToObj(i -> event.formatted(i, time, isDense ? 1_100 + i % 40 : -1 - i))
              .collect(joining("\n")));
    }
    shard.flush();
    assertThat(verify()).isEqualTo(new Checkpoints.Verification(DAYS + 2, 0));
  }

  @Test
  void aStoppedViewIsRightWithoutCheckpointsAndCatchesUp() {
    ViewId view = ViewId.parse("spend@v1");
    shard.submit(new Command.StopView(view, true, null));
    streamDays(2);
    shard.flush();
    assertThat(shard.buildCheckpoints()).isZero();
    shard.submit(new Command.ResumeView(view, null));
    assertThat(Shard.shown(shard.read(plan, 2, shard.now(), shard.now()))).isEqualTo(RIGHT);
    assertThat(shard.buildCheckpoints()).isOne();
  }

  @Test
  void anyFlippedByteCostsOnlyTime() throws IOException {
    int noticed = 0;
    for (long at = 0; at < Files.size(sidecar()); at++) {
      try (RandomAccessFile file = new RandomAccessFile(sidecar().toFile(), "rw")) {
        file.seek(at);
        int flipped = file.read() ^ 0x41;
        file.seek(at);
        file.write(flipped);
      }
      assertThat(read()).isEqualTo(RIGHT);
      noticed += shard.buildCheckpoints();
    }
    assertThat(noticed).as("reads that used a checkpoint, and saw the damage").isGreaterThan(DAYS);
  }

  @Test
  void aFileCutShortWhileMappedIsRebuilt() {
    truncate(sidecar(), 0);
    assertThat(verify().wrong()).isOne();
    assertThat(read()).isEqualTo(RIGHT);
    assertThat(shard.buildCheckpoints()).isOne();
    assertThat(verify()).isEqualTo(new Checkpoints.Verification(DAYS, 0));
  }

  @Test
  void aFileLostOrTornWhileDownIsRebuilt() {
    Path path = sidecar();
    for (Runnable damage :
        List.<Runnable>of(
            () -> assertThat(path.toFile().delete()).isTrue(),
            () -> truncate(path, 0),
            () -> truncate(path, 100))) {
      shard.restart(damage);
      assertThat(read()).isEqualTo(RIGHT);
      shard.buildCheckpoints();
      assertThat(verify()).isEqualTo(new Checkpoints.Verification(DAYS, 0));
    }
  }

  @Test
  void everyStretchOfALongRunAddsUpAroundARetraction() {
    int days = 45;
    int retractedDay = 11;
    streamDays(2, days);
    shard.flush();
    long before = shard.now();
    shard.stream(
        "events",
        "{\"borrower\": 2, \"id\": %d, \"time\": \"%s\", \"_deleted\": true}"
            .formatted(retractedDay * PER_DAY + 7, Times.format(START - DAY - retractedDay * DAY)));

    for (int newest = 0; newest < days; newest++) {
      long time = START - DAY - newest * DAY;
      int inside = Math.min(30, days - newest);
      int lost = newest <= retractedDay ? 1 : 0;
      assertThat(Shard.shown(shard.read(plan, 2, time, before)))
          .containsExactly("" + inside * PER_DAY, inside * 44_850 + ".00");
      assertThat(Shard.shown(shard.read(plan, 2, time, shard.now())))
          .containsExactly("" + (inside * PER_DAY - lost), (inside * 44_850 - 7 * lost) + ".00");
    }
    assertThat(verify().checked()).isGreaterThan(DAYS + 25);
    assertThat(verify().wrong()).isZero();
  }

  @Test
  void aWindowThatIsReadOftenLosesARowAsItsStartPasses() {
    shard.define(
        view(
            "recent", "n: {agg: count, window: 2d}, oldest: {agg: first, of: amount, window: 2d}"));
    int perDay = 600;
    long gap = DAY / perDay;
    long origin = START - 5 * DAY;
    shard.stream(
        "events",
        IntStream.range(0, 3 * perDay)
            .mapToObj(
                i ->
                    "{\"borrower\": 3, \"id\": %d, \"time\": \"%s\", \"amount\": %d}"
                        .formatted(i, Times.format(origin + i * gap), i))
            .collect(joining("\n")));
    shard.flush();
    Plan recent = shard.plan("recent@v1:n", "recent@v1:oldest");
    BusyKeys keys =
        new BusyKeys(
            new BusyKeys.Limits(0, 0, 365 * DAY, 1 << 28, new LiveFold.Sizes(8, 1 << 20, 1 << 26)));
    Evaluator live = new Evaluator(Reader.waiting(), () -> {}, () -> {}, keys);
    // Reads share a live fold only if their instants are equally far ahead of their event times.
    long lead = 30 * DAY;
    shard.advanceTo(START + lead);

    // Back and forth over rows inside a block, and over the ends of blocks.
    for (int row : new int[] {1300, 1301, 1300, 1202, 1201, 1200, 1199, 1200, 1201}) {
      for (int nudge : new int[] {-1, -1, -1, -1, 0, 0, 0, 0, 1, -1, 0}) {
        int oldest = nudge < 0 ? row : row + 1;
        long time = origin + row * gap + 2 * DAY + nudge;
        assertThat(Shard.shown(shard.read(recent, 3, time, shard.now())))
            .containsExactly("" + (3 * perDay - oldest), oldest + ".00");
        Values moved =
            live.read(
                recent,
                shard.catalog(),
                shard.store,
                EntityKey.of(3),
                time,
                time + lead,
                Inputs.NONE);
        assertThat(Shard.shown(moved)).containsExactly("" + (3 * perDay - oldest), oldest + ".00");
      }
    }
    assertThat(keys.scans()).isGreaterThan(90);
  }

  @Test
  void blocksInMemoryThatAreReadOftenYieldToNewRowsAndRetractions() {
    streamDays(4);
    shard.flush();
    String event = "{\"borrower\": 4, \"id\": %d, \"time\": \"%s\", %s}";
    IntFunction<String> time = id -> Times.format(START - DAY / 2 + (id ^ 0xFF));
    int count = DAYS * PER_DAY;
    long total = DAYS * 44_850;
    for (int burst = 0, id = 10_000; burst < 6; burst++, id += 3_000) {
      shard.stream(
          "events",
          IntStream.range(id, id + 3_000)
              .mapToObj(i -> event.formatted(i, time.apply(i), "\"amount\": " + i))
              .collect(joining("\n")));
      count += 3_000;
      total += IntStream.range(id, id + 3_000).asLongStream().sum();
      if (burst == 4) {
        shard.stream("events", event.formatted(11_000, time.apply(11_000), "\"_deleted\": true"));
        count--;
        total -= 11_000;
      }
      for (int again = 0; again < 4; again++) {
        assertThat(Shard.shown(shard.read(plan, 4, shard.now(), shard.now())))
            .containsExactly("" + count, total + ".00");
      }
    }
  }

  private void streamDays(int borrower) {
    streamDays(borrower, DAYS);
  }

  private void streamDays(int borrower, int days) {
    shard.stream(
        "events",
        IntStream.range(0, days * PER_DAY)
            .mapToObj(
                i ->
                    "{\"borrower\": %d, \"id\": %d, \"time\": \"%s\", \"amount\": %d}"
                        .formatted(
                            borrower,
                            i,
                            Times.format(START - DAY - i / PER_DAY * DAY),
                            i % PER_DAY))
            .collect(joining("\n")));
  }

  /** With a new plan, which has no live fold, so that it needs the checkpoints. */
  private List<String> read() {
    Plan fresh = Plan.compile(shard.catalog(), plan.refs());
    return Shard.shown(shard.read(fresh, 1, shard.now(), shard.now()));
  }

  private Checkpoints.Verification verify() {
    return shard.checkpoints.verify(shard.store, 1, new Random(1));
  }

  private Path sidecar() {
    List<Path> paths = new ArrayList<>();
    shard.store.forEachSegment(segment -> paths.add(segment.sidecar(Sidecar.FILE_NAME)));
    return paths.getFirst();
  }

  private static void truncate(Path path, long size) {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String view(String name, String features) {
    return "views: [{name: %s, version: 1, team: cards, source: events, features: {%s}}]"
        .formatted(name, features);
  }
}
