package dev.furrow.bench;

import dev.furrow.bench.Meter.Usage;
import dev.furrow.bench.oracle.Values;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Dice;
import dev.furrow.bench.workload.StoredView;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.client.ReadRequest;
import dev.furrow.client.Reading;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/** Times one load into a new stored view, up to the end of the compaction that it causes. */
final class LoadBenchmark {
  private static final int CHECKS = 2_000;
  private static final int CHECKING_THREADS = 16;

  private final Testbed testbed;
  private final FurrowClient client;
  private final Progress progress;
  private final Dataset data;
  private final StoredView view;
  private final long rowsPerBorrower;

  LoadBenchmark(Options options, Testbed testbed, Progress progress) {
    this.testbed = testbed;
    this.client = testbed.client();
    this.progress = progress;
    new Simulation(client).joinIfSimulated();
    this.data = options.dataset(Clock.now() - Times.MINUTE);
    this.view = StoredView.of("bench_load_" + data.historyEnd(), options.values);
    this.rowsPerBorrower = Math.ceilDiv(options.rowsToLoad(), data.borrowers());
  }

  Report run() {
    SetUp.apply(client, Map.of("views", List.of(view.definition())));
    long rows = rowsPerBorrower * data.borrowers();
    progress.say("loading %,d rows".formatted(rows));
    Meter meter = new Meter(testbed, client.topology());
    long start = Clock.now();
    Load load = client.begin(LoadRequest.load(view.target(), data.range()));
    Stager.stageAll(client, load::stage, view.fields(), data.borrowers(), this::write);
    long staged = Clock.now();
    progress.say("publishing");
    Load.Report published = load.publish();
    long end = Clock.now();
    progress.say("waiting for the nodes to fall idle");
    meter.awaitIdle();
    Usage usage = meter.read();
    return new Report()
        .put("rows", rows)
        .put("rows_per_s", rows / Clock.seconds(end - start))
        .put("stage_s", Clock.seconds(staged - start))
        .put("publish_s", Clock.seconds(end - staged))
        .put("checked", CHECKS)
        .put("wrong", countWrong(published.acceptedAt()) + (published.added() == rows ? 0 : 1))
        .put("server_cpu_s", usage.server())
        .put("rows_per_cpu_s", rows / usage.server())
        .put("driver_cpu_s", usage.driver());
  }

  private void write(int borrower, Stager out) {
    EntityKey key = data.key(borrower);
    for (long row = 0; row < rowsPerBorrower; row++) {
      out.add(view.fill(out.newRow().entity(key).time(time(row)), data.seed(), borrower, row));
    }
  }

  private long time(long row) {
    return data.range().from()
        + row * ((data.historyEnd() - data.range().from()) / rowsPerBorrower);
  }

  /** Each sampled row must be there at the instant of publishing, and not a microsecond before. */
  private long countWrong(long publishedAt) {
    List<String> features =
        view.fields().stream().map(field -> view.target() + ":" + field.name()).toList();
    LongAdder wrong = new LongAdder();
    Tasks.forEach(
        CHECKS,
        CHECKING_THREADS,
        check -> {
          SplittableRandom random = Dice.REQUESTS.roll(data.seed(), 0, check);
          int borrower = random.nextInt(data.borrowers());
          long row = random.nextLong(rowsPerBorrower);
          ReadRequest read = ReadRequest.of(data.key(borrower), features).withEventTime(time(row));
          Reading before = client.read(read.withAsOf(publishedAt - 1));
          Reading after = client.read(read.withAsOf(publishedAt));
          boolean right =
              before.values().stream().allMatch(value -> value.value().isNull())
                  && Values.match(view.values(data.seed(), borrower, row), after);
          wrong.add(right ? 0 : 1);
        });
    return wrong.sum();
  }
}
