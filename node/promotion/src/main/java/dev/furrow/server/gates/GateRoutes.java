package dev.furrow.server.gates;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.gates.Gate;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.models.Model;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.monitors.Baseline;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.registry.Command;
import dev.furrow.registry.Command.RecordGateRun.Finding;
import dev.furrow.registry.GateRunners;
import dev.furrow.registry.GateVerdict;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.LargeBodies;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.server.http.Submissions;
import dev.furrow.server.http.TimelyChanges;
import dev.furrow.server.http.Unconfirmed;
import dev.furrow.server.scheduling.Ticket;
import dev.furrow.server.training.Labels;
import dev.furrow.timeline.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Runs the measured checks of a model's gate and of the policies, and records every result, passed
 * or not.
 */
public final class GateRoutes implements RouteGroup {

  /** A holdout is JSON rows, or a {@link RowBatch} with the fields of {@link Columns}. */
  private record Order(@Nullable JsonNode holdout, byte @Nullable [] encodedHoldout) {}

  private record Columns(
      String entityColumn, List<String> entities, List<String> groups, List<Field> fields) {}

  /**
   * @param passed whether every check of this run did, and counts
   * @param objections what the gate still holds against the version, recorded checks included
   */
  private record Run(
      String model,
      int version,
      @Nullable Integer champion,
      @Micros long snapshot,
      boolean passed,
      List<GateResult> results,
      List<String> objections) {}

  private record Measured(
      List<Contest> contests, Command.RecordGateRun command, @Nullable Baseline baseline) {}

  private final Timeline timeline;
  private final Submissions changes;
  private final LargeBodies largeBodies;
  private final HoldoutScorer scorer;
  private final ShadowReplay shadow;
  private final Baselines baselines;

  private final RunTurns turns = new RunTurns();
  private final Unconfirmed<Measured> unconfirmed = new Unconfirmed<>();

  public GateRoutes(
      Timeline timeline,
      Submissions changes,
      LargeBodies largeBodies,
      HoldoutScorer scorer,
      ShadowReplay shadow,
      Baselines baselines) {
    this.timeline = timeline;
    this.changes = changes;
    this.largeBodies = largeBodies;
    this.scorer = scorer;
    this.shadow = shadow;
    this.baselines = baselines;
  }

  @Override
  public void addTo(Routes routes) {
    Access checkers =
        actor -> actor.require(actor.has(Role.APPROVER) ? Role.APPROVER : Role.MODEL_OWNER);
    routes.get("/v1/models/{name}/versions/{version}/holdout", checkers, this::columns);
    routes
        .post("/v1/models/{name}/versions/{version}/gate-runs", checkers, this::run)
        .endsWithItsCaller()
        .bodyLimit(Bodies.ROWS_LIMIT);
  }

  private Columns columns(Request request) {
    List<Contest> contests = contests(request);
    TableSchema schema = Contest.holdoutSchema(contests);
    return new Columns(
        schema.entityColumn(),
        Contest.holdoutKeys(contests),
        Contest.holdoutGroups(contests),
        schema.fields());
  }

  private Run run(Request request) throws InterruptedException {
    return unconfirmed.settle(
        request,
        () -> turns.take(request.ticket(), () -> measure(request)),
        measured -> record(request, measured));
  }

  /** It ends, with nothing recorded, if its caller goes while it is being measured. */
  private Measured measure(Request request) {
    List<Contest> contests = contests(request);
    Contest contest = contests.getFirst();
    TableSchema schema = Contest.holdoutSchema(contests);
    RowBatch rows = rows(largeBodies.parse(request, Order.class), schema, contests);
    Evidence.Gathered first = gather(contest, schema, rows, request.ticket());

    Command.RecordGateRun command =
        command(
            contests,
            Sha256.hex(request.body()),
            one ->
                findings(
                    one,
                    one.equals(contest) ? first : gather(one, schema, rows, request.ticket())));
    boolean setsBaseline =
        contest.gate().policy() == null && command.findings().stream().allMatch(Finding::passed);
    Evidence evidence = new Evidence(first, new Check.Drift(null, null));
    return new Measured(
        contests, command, setsBaseline ? baselines.prepare(request.actor(), evidence) : null);
  }

  private Run record(Request request, Measured measured) {
    List<Contest> contests = measured.contests();
    Contest contest = contests.getFirst();

    Result.Recorded recorded =
        TimelyChanges.submit(timeline, request, request.idempotencyKey(), measured.command())
            .as(Result.Recorded.class);
    if (recorded.results().isEmpty()
        && contests.stream().anyMatch(one -> !one.checks().isEmpty())) {
      throw FurrowException.refused(
          "a run under this key was recorded long ago; see `furrow gate show`");
    }
    GateVerdict verdict =
        GateVerdict.of(timeline.catalog(), contest.candidate(), recorded.acceptedAt());
    boolean passed = verdict.passed().containsAll(recorded.results());
    // Without results, nothing shows whether the first attempt under this key is still the newest
    // run.
    boolean mayBeOvertaken =
        recorded.results().isEmpty()
            && recorded.acceptedAt() <= contest.snapshot()
            && contest.catalog().findBaseline(contest.model(), contest.candidate().version())
                != null;
    if (passed && !mayBeOvertaken && measured.baseline() instanceof Baseline baseline) {
      baselines.keep(request, baseline);
    }
    return new Run(
        contest.model(),
        contest.candidate().version(),
        contest.champion() == null ? null : contest.championVersion(),
        contest.snapshot(),
        passed,
        GateResult.shownTo(request.actor(), timeline.catalog(), recorded.results()),
        verdict.objections());
  }

  private Evidence.Gathered gather(
      Contest contest, TableSchema schema, @Nullable RowBatch rows, Ticket ticket) {
    Holdout holdout =
        rows == null
            ? null
            : new Holdout(schema, rows, Contest.holdoutSchema(List.of(contest)).fields());
    return new Evidence.Gathered(contest, holdout, scorer, shadow, ticket);
  }

  private static List<Finding> findings(Contest contest, Evidence.Gathered gathered) {
    return contest.checks().stream()
        .map(check -> judge(check, new Evidence(gathered, check)))
        .toList();
  }

  /**
   * A key that no table knows may be a first applicant, whom the model will score, or padding that
   * hides a failure. So a check must hold with such keys and without.
   */
  private static Finding judge(Check.Measured measured, Evidence evidence) {
    Finding whole = find(measured, evidence);
    if (whole.passed() && evidence.ofKnownKeys() instanceof Evidence known) {
      Finding part = find(measured, known);
      return part.passed() ? whole : part;
    }
    return whole;
  }

  private static Finding find(Check.Measured measured, Evidence evidence) {
    Report report = new Report(measured.name());
    try {
      switch (measured) {
        case Check.Quality check -> QualityCheck.judge(check, evidence, report);
        case Check.Drift check -> DriftChecks.judge(check, evidence, report);
        case Check.NewTexts check -> DriftChecks.judge(check, evidence, report);
        case Check.NullRate check -> DriftChecks.judge(check, evidence, report);
        case Check.Mismatch check -> MismatchCheck.judge(check, evidence.contest(), report);
        case Check.Shadow check -> ShadowCheck.judge(check, evidence, report);
        case Check.AdverseImpact check -> ImpactCheck.judge(check, evidence, report);
      }
    } catch (Unmeasurable e) {
      report.fail("it can't be measured: " + e.getMessage());
    }
    return report.finding(evidence.holdoutDigest(), evidence.callers());
  }

  /** Refuses before any work what the registry would refuse after it. */
  private List<Contest> contests(Request request) {
    long snapshot = Futures.await(timeline.barrier());
    Catalog catalog = timeline.catalog();
    Model model = catalog.model(request.parameter("name"));
    ModelVersion candidate = model.version(request.intParameter("version"));
    Gate gate = catalog.findGate(model.name());
    Command nothing =
        new Command.RecordGateRun(
            model.name(),
            candidate.version(),
            gate == null ? 0 : gate.version(),
            Alias.NONE,
            List.of());
    Registry.preview(catalog, timeline.now(), request.actor(), nothing)
        .result(Result.Recorded.class);
    changes.requireRoom(request.actor(), nothing);
    // A withdrawn champion still sets the bar, or withdrawing it would weaken the gate.
    int holder = model.alias(Alias.CHAMPION).lastHolder();
    ModelVersion champion = holder == Alias.NONE ? null : model.version(holder);
    return GateRunners.gatesFor(catalog, model, request.actor()).stream()
        .map(one -> new Contest(catalog, snapshot, one, candidate, champion))
        .toList();
  }

  private static Command.RecordGateRun command(
      List<Contest> contests, String order, Function<Contest, List<Finding>> measure) {
    List<Finding> own = new ArrayList<>();
    List<Command.RecordGateRun.OfPolicy> policies = new ArrayList<>();
    for (Contest contest : contests) {
      List<Finding> findings = measure.apply(contest);
      if (contest.gate().policy() instanceof String policy) {
        policies.add(
            new Command.RecordGateRun.OfPolicy(policy, contest.gate().version(), findings));
      } else {
        own.addAll(findings);
      }
    }
    Contest any = contests.getFirst();
    Gate gate = Objects.requireNonNull(any.catalog().findGate(any.model()));
    return new Command.RecordGateRun(
        any.model(),
        any.candidate().version(),
        gate.version(),
        any.championVersion(),
        own,
        policies,
        order);
  }

  private static @Nullable RowBatch rows(Order order, TableSchema schema, List<Contest> contests) {
    if (order.encodedHoldout() == null && (order.holdout() == null || order.holdout().isNull())) {
      return null;
    }
    RowReader reader =
        RowReader.forLabels(schema, Contest.holdoutKeys(contests))
            .withGroups(Contest.holdoutGroups(contests));
    return Labels.read(reader, order.holdout(), order.encodedHoldout());
  }
}
