package dev.furrow.bench;

import dev.furrow.bench.Meter.Usage;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Definitions;
import dev.furrow.bench.workload.Harrow;
import dev.furrow.bench.workload.Ledger;
import dev.furrow.bench.workload.Run.Reload;
import dev.furrow.bench.workload.StoredView;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.Load;
import dev.furrow.client.LoadRequest;
import dev.furrow.core.EntityKey;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.List;

/**
 * Takes a cluster through Harrow's history. At each step the clocks leap, the nodes do the upkeep
 * that has come due, and the events that arrived meanwhile are streamed.
 */
final class SimulatedDays {
  /** These last days pass in short steps, and their upkeep is measured. Older ones take one. */
  static final int MEASURED_DAYS = 2;

  private static final long SHORT_STEP = 4 * Times.HOUR;

  /** In these last hours each is a step, so that the shards' tails are of all ages. */
  private static final long HOURLY = 8 * Times.HOUR;

  /** A day's last step stops short of midnight, so that its events arrive before the day closes. */
  private static final long LAST_STEP = Harrow.END_TIME_OF_DAY + 12 * Times.HOUR;

  private static final int LOADS_AT_ONCE = 10;

  /**
   * What one day costs all the nodes together, and the part of the bytes that went to rewriting
   * events.
   */
  record DailyUpkeep(double cpuSeconds, double writtenBytes, double streamBytes) {}

  private final Testbed testbed;
  private final FurrowClient client;
  private final Simulation simulation;
  private final Dataset data;
  private final List<StoredView> views;
  private final Progress progress;
  private final Meter meter;
  private double cpuSeconds;
  private double writtenBytes;
  private double streamBytes;

  SimulatedDays(Testbed testbed, Simulation simulation, Dataset data, Progress progress) {
    this.testbed = testbed;
    this.client = testbed.client();
    this.simulation = simulation;
    this.data = data;
    this.views = new Definitions(data).storedViews();
    this.progress = progress;
    this.meter = new Meter(testbed, client.topology());
  }

  /** The given work is done once the stored views have had their first loads. */
  DailyUpkeep run(Runnable onFirstDay) {
    long start = data.requireHarrow().start(data);
    long measuredFrom = data.historyEnd() - MEASURED_DAYS * Times.DAY;
    try (Topic topic = new Topic(testbed.brokers())) {
      for (long from = start; from < data.historyEnd(); ) {
        long to = nextStop(from, Harrow.startOfDay(measuredFrom));
        Usage before = meter.read();
        simulation.stepTo(to);
        simulation.finishUpkeep();
        if (from == start || Harrow.startOfDay(from) < Harrow.startOfDay(to)) {
          progress.say("day " + Times.format(to).substring(0, "yyyy-mm-dd".length()));
          before = loadLastNight(to, before);
        }
        if (from == start) {
          nameEveryField(from);
          onFirstDay.run();
        }
        TimeRange arrivals = new TimeRange(from, to);
        stream(arrivals);
        CardPayments.of(testbed, data).ifPresent(cards -> cards.post(arrivals));
        topic.heartbeat(data.partitions());
        if (to >= measuredFrom) {
          simulation.finishUpkeep();
        }
        if (to > measuredFrom) {
          Usage step = meter.read().minus(before);
          cpuSeconds += step.upkeep();
          writtenBytes += step.upkeepBytes();
          streamBytes += step.streamUpkeepBytes();
        }
        from = to;
      }
    }
    return new DailyUpkeep(
        cpuSeconds / MEASURED_DAYS, writtenBytes / MEASURED_DAYS, streamBytes / MEASURED_DAYS);
  }

  private long nextStop(long from, long shortStepsFrom) {
    if (from >= data.historyEnd() - HOURLY) {
      return from + Times.HOUR;
    }
    long step = from + Times.HOUR < shortStepsFrom ? Times.DAY : SHORT_STEP;
    return from + step - Math.floorMod(from - LAST_STEP, step);
  }

  /**
   * Loads yesterday's row into each stored view. The measured backfill stands for these loads, so
   * what they cost is added to the reading that the step is measured from.
   */
  private Usage loadLastNight(long now, Usage stepStart) {
    long nightsAgo = (Harrow.startOfDay(data.historyEnd()) - Harrow.startOfDay(now)) / Times.DAY;
    TimeRange yesterday = new TimeRange(Harrow.startOfDay(now) - Times.DAY, Harrow.startOfDay(now));
    Usage before = meter.read();
    Tasks.forEach(
        views.size(),
        LOADS_AT_ONCE,
        index -> {
          StoredView view = views.get((int) index);
          Load load = client.begin(LoadRequest.load(view.target(), yesterday));
          long time = data.storedRowTime() - nightsAgo * Times.DAY;
          Stager.Rows rows = Backfill.rows(data, view, Reload.IMPORTED - nightsAgo, time);
          Stager stager = new Stager(load::stage, view.fields());
          for (int borrower = 0; borrower < data.borrowers(); borrower++) {
            rows.write(borrower, stager);
          }
          stager.flush();
          load.publish();
        });
    if (nightsAgo < MEASURED_DAYS) {
      simulation.finishUpkeep();
    }
    return meter.read().minus(before.minus(stepStart));
  }

  /** No model is promoted on an optional field that no row has had. Nothing reads this one. */
  private void nameEveryField(long time) {
    Stager out = new Stager(rows -> client.write(Definitions.SOURCE, rows), data.eventFields());
    out.add(out.newRow().entity(EntityKey.of("nobody")).id("first").time(time));
    out.flush();
  }

  private void stream(TimeRange arrivals) {
    Stager.stageAll(
        client,
        rows -> client.write(Definitions.SOURCE, rows),
        data.eventFields(),
        data.borrowers(),
        (borrower, out) -> {
          EntityKey key = data.key(borrower);
          new Ledger(data, borrower)
              .deliveries(arrivals)
              .forEach(event -> out.add(event.fill(out.newRow().entity(key))));
        });
  }
}
