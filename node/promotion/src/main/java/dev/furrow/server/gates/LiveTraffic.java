package dev.furrow.server.gates;

import dev.furrow.catalog.access.Identity;
import dev.furrow.catalog.gates.Check;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.features.Plan;
import dev.furrow.server.audit.DecisionFilter;
import dev.furrow.server.audit.LogPage;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import dev.furrow.server.scheduling.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A version's newest live requests, as {@link Blame} judges them. They are replayed a page of the
 * log at a time, and only a few numbers are kept of each, beside a sample of features of bounded
 * size.
 */
final class LiveTraffic {
  private static final int USUAL_REQUESTS = 5_000;
  private static final int MAX_REQUESTS = 100_000;

  /** It looks no further back than this through an outage. */
  private static final int MAX_LEFT_OUT = 20_000;

  private static final int FIRST_BATCH = 100;
  private static final long BATCH_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * @param entity its key's hash
   * @param rivalScore NaN if there is none, or no check compares scores
   */
  record Answer(long entity, RequestTrial trial, double rivalScore) {}

  private final ShadowReplay shadow;
  private final Contest contest;
  private final Ticket ticket;
  private final Blame blame;
  private final int least;
  private final boolean comparesScores;
  private final List<Answer> answers = new ArrayList<>();
  private final RefusalCounts errors = new RefusalCounts();
  private final RefusalCounts leftOut = new RefusalCounts();
  private final Map<String, Integer> callers = new TreeMap<>();
  private int roomForFeatures;
  private int gone;
  private @Nullable String rivalTrouble;

  LiveTraffic(ShadowReplay shadow, Contest contest, List<? extends Check> checks, Ticket ticket) {
    this.shadow = shadow;
    this.contest = contest;
    this.ticket = ticket;
    blame = new Blame(contest.catalog(), contest.candidate(), contest.champion());
    least =
        checks.stream()
            .mapToInt(check -> check instanceof Check.Shadow replay ? replay.minRequests() : 0)
            .sum();
    comparesScores =
        checks.stream()
            .anyMatch(check -> check instanceof Check.Shadow replay && replay.maxShift() != null);
    if (checks.stream()
        .anyMatch(
            check ->
                check instanceof Check.Drift
                    || check instanceof Check.NullRate
                    || check instanceof Check.NewTexts)) {
      roomForFeatures = Sample.mostRows(contest.candidate().spec().features().size());
    }
  }

  /**
   * @param served only the requests that an alias gave to the version, or null for all the model's
   * @param mayStop whether to settle for so many requests beyond those that the checks ask for
   */
  LiveTraffic gather(
      DecisionFilter.@Nullable Served served, TimeRange times, IntPredicate mayStop) {
    int wanted = Math.clamp(least, USUAL_REQUESTS, MAX_REQUESTS);
    DecisionFilter live =
        new DecisionFilter(
            contest.model(),
            null,
            null,
            null,
            EnumSet.allOf(Decision.Outcome.class),
            times,
            contest.liveCallers(),
            served,
            inputNames());
    Attempts attempts = new Attempts();
    int batch = FIRST_BATCH;
    DecisionId cursor = null;
    do {
      ticket.check();
      LogPage<Decision> page =
          shadow.requests(
              live, cursor, Math.clamp(wanted - counted(), USUAL_REQUESTS / 5, USUAL_REQUESTS));
      List<Decision> rest = attempts.distinct(page.entries());
      while (!rest.isEmpty() && counted() < wanted && !mayStop.test(counted() - least)) {
        int useful = roomForFeatures > 0 ? roomForFeatures : wanted - counted();
        int size = Math.min(Math.min(batch, rest.size()), Math.max(FIRST_BATCH, useful));
        long began = System.nanoTime();
        judge(rest.subList(0, size), wanted);
        batch = Math.clamp(size * BATCH_NANOS / (System.nanoTime() - began + 1), 1, USUAL_REQUESTS);
        rest = rest.subList(size, rest.size());
      }
      cursor = page.next();
    } while (cursor != null
        && counted() < wanted
        && gone + leftOut.total() < MAX_LEFT_OUT
        && !mayStop.test(counted() - least));
    return this;
  }

  private Set<String> inputNames() {
    Set<String> names = new HashSet<>(inputsOf(contest.candidate()));
    if (ofRival(this::inputsOf) instanceof List<String> theirs) {
      names.addAll(theirs);
    }
    return names;
  }

  private List<String> inputsOf(ModelVersion version) {
    return Plan.compile(contest.catalog(), version.spec()).inputs().stream()
        .map(Field::name)
        .toList();
  }

  /** Null if there is no rival, or it can no longer be compiled or loaded. */
  private <T> @Nullable T ofRival(Function<ModelVersion, T> work) {
    try {
      return contest.champion() instanceof ModelVersion rival && rivalTrouble == null
          ? work.apply(rival)
          : null;
    } catch (FurrowException e) {
      if (e.code() != ErrorCode.REFUSED && e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      rivalTrouble = e.getMessage();
      return null;
    }
  }

  private void judge(List<Decision> requests, int wanted) {
    List<RequestTrial> ours =
        Unmeasurable.ifRefused(
            () ->
                shadow.replay(
                    contest.candidate(), requests, roomForFeatures, contest.snapshot(), ticket));
    List<Integer> compared =
        IntStream.range(0, requests.size())
            .filter(i -> comparesScores || blame.needsRival(requests.get(i), ours.get(i)))
            .boxed()
            .toList();
    @Nullable RequestTrial[] theirs = new RequestTrial[requests.size()];
    if (!compared.isEmpty()
        && ofRival(
                rival ->
                    shadow.replay(
                        rival,
                        compared.stream().map(requests::get).toList(),
                        0,
                        contest.snapshot(),
                        ticket))
            instanceof List<RequestTrial> trials) {
      IntStream.range(0, trials.size()).forEach(i -> theirs[compared.get(i)] = trials.get(i));
    }
    for (int i = 0; i < requests.size() && counted() < wanted; i++) {
      count(requests.get(i), ours.get(i), theirs[i]);
    }
  }

  private void count(Decision request, RequestTrial ours, @Nullable RequestTrial theirs) {
    switch (blame.judge(request, ours, theirs)) {
      case Blame.Scored _ -> {
        answers.add(
            new Answer(
                request.entity().hash(),
                ours,
                theirs == null || theirs.lag() != null ? Double.NaN : theirs.score()));
        roomForFeatures -= ours.features() == null ? 0 : 1;
      }
      case Blame.Failed(String error) -> errors.add(error);
      case Blame.LeftOut(String why) -> {
        if (request.wasRefusedAs(ErrorCode.BAD_INPUT)) {
          return; // However many of these come, they must not crowd out the rest.
        } else if (ours.isGone()) {
          gone++;
        } else {
          leftOut.add(why);
        }
      }
    }
    callers.merge(Identity.lastingPart(request.caller()), 1, Integer::sum);
  }

  /** With those that were left out, but for the malformed. */
  int requests() {
    return counted() + gone + leftOut.total();
  }

  int counted() {
    return answers.size() + errors.total();
  }

  List<Answer> answers() {
    return answers;
  }

  RefusalCounts errors() {
    return errors;
  }

  RefusalCounts leftOut() {
    return leftOut;
  }

  int gone() {
    return gone;
  }

  /** How many of the requests came from each token. */
  Map<String, Integer> callers() {
    return callers;
  }

  /** Why the rival could not be tried, if so. */
  @Nullable String rivalTrouble() {
    return rivalTrouble;
  }
}
