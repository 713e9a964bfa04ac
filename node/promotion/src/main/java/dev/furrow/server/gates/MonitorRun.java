package dev.furrow.server.gates;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.catalog.monitors.MonitorDefinition;
import dev.furrow.catalog.monitors.MonitorResult;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.audit.DecisionFilter;
import dev.furrow.server.scheduling.Ticket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One run of a monitor's checks for one version, on the requests that were that version's. */
public final class MonitorRun {
  /** After this a run settles for a sample that chance no longer sways much. */
  private static final Duration USUAL_TIME = Duration.ofMinutes(1);

  private static final int FAIR_SAMPLE = 1_000;
  private static final Duration LONGEST_TIME = Duration.ofMinutes(10);

  private final MonitorDefinition monitor;
  private final Contest contest;
  private final ShadowReplay shadow;
  private final Baselines baselines;
  private final @Nullable Baseline baseline;
  private final TimeRange window;
  private final LiveEvidence evidence = new Traffic();
  private @Nullable LiveTraffic traffic;

  public MonitorRun(
      MonitorDefinition monitor,
      int version,
      Catalog catalog,
      long snapshot,
      ShadowReplay shadow,
      Baselines baselines) {
    this.monitor = monitor;
    this.shadow = shadow;
    this.baselines = baselines;
    Model model = catalog.model(monitor.model());
    Alias alias = model.alias(monitor.alias());
    // What a rollback would put in this version's place.
    ModelVersion rival =
        (version == alias.version() ? alias.rollbackTargets() : List.of(alias.version()))
            .stream().findFirst().map(model::version).orElse(null);
    contest =
        new Contest(
            catalog,
            snapshot,
            Objects.requireNonNull(catalog.findGate(model.name())),
            model.version(version),
            rival);
    baseline = catalog.findBaseline(model.name(), version);
    long from = Math.max(snapshot - Times.of(monitor.window()), alias.servingSince(version));
    window = new TimeRange(from, snapshot + 1);
  }

  private LiveTraffic gather() {
    long began = System.nanoTime();
    return new LiveTraffic(shadow, contest, monitor.checks(), Ticket.current())
        .gather(
            new DecisionFilter.Served(monitor.alias(), contest.candidate().version()),
            window,
            spare ->
                System.nanoTime() - began
                    > (spare >= FAIR_SAMPLE ? USUAL_TIME : LONGEST_TIME).toNanos());
  }

  public List<MonitorResult> results() {
    return monitor.checks().stream().map(this::judge).toList();
  }

  /**
   * Unlike a gate's check, one that can't be measured does not fail: a quiet night is no reason to
   * roll back.
   */
  private MonitorResult judge(Check check) {
    Report report = new Report(check.name());
    boolean measured = true;
    try {
      switch (check) {
        case Check.Drift drift -> DriftChecks.judge(drift, evidence, report);
        case Check.NullRate nulls -> DriftChecks.judge(nulls, evidence, report);
        case Check.Shadow replay -> ShadowCheck.judge(replay, evidence, report);
        default -> throw new IllegalArgumentException("no monitor has the check " + check.name());
      }
    } catch (Unmeasurable e) {
      report.note("it can't be measured: " + e.getMessage());
      measured = false;
    }
    var found = report.finding(null, Map.of());
    return new MonitorResult(
        check.name(),
        contest.candidate().version(),
        (found.passed() && !measured) ? null : found.passed(),
        traffic == null ? 0 : traffic.requests(),
        found.metrics(),
        found.evidence(),
        baseline == null ? null : baseline.holdout(),
        contest.snapshot(),
        null);
  }

  /** Each part is gathered when the first check asks for it. */
  private final class Traffic implements LiveEvidence {
    private @Nullable Observations onHoldout;

    @Override
    public Contest contest() {
      return contest;
    }

    @Override
    public Observations onHoldout() {
      if (baseline == null) {
        throw new Unmeasurable(
            "no holdout of this version is kept; pass `furrow gate run %s %d --holdout FILE`"
                .formatted(monitor.model(), contest.candidate().version()));
      }
      if (onHoldout == null) {
        onHoldout = baselines.read(baseline);
      }
      return onHoldout;
    }

    @Override
    public Observations live() {
      ModelSpec spec = contest.candidate().spec();
      return Observations.ofLive(
          spec, traffic(LEAST_REQUESTS), spec.unknownEntity() == ModelSpec.UnknownEntity.REFUSE);
    }

    @Override
    public LiveTraffic traffic(int atLeast) {
      if (traffic == null) {
        traffic = gather();
      }
      if (traffic.requests() < atLeast) {
        throw new Unmeasurable(
            "it needs %d live requests within the window, and this version has had %d"
                .formatted(atLeast, traffic.requests()));
      }
      return traffic;
    }
  }
}
