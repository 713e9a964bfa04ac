package dev.furrow.faults.check;

import dev.furrow.core.ErrorCode;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feed;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Table;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges a history against every promise. */
public final class Checker {
  /** The workload sends only valid requests, so no fault may produce these. */
  private static final Set<ErrorCode> CALLERS_MISTAKES =
      EnumSet.of(
          ErrorCode.BAD_INPUT,
          ErrorCode.UNAUTHENTICATED,
          ErrorCode.FORBIDDEN,
          ErrorCode.NOT_FOUND,
          ErrorCode.TOO_LARGE);

  /** A run in which one of these was never answered has tested too little to pass. */
  private static final List<String> ESSENTIAL =
      List.of(
          "write",
          "load",
          "patch",
          "read",
          "score",
          "durable score",
          "replay",
          "training",
          "promotion",
          "rollback",
          "aliasread");

  private Checker() {}

  public static Verdict check(History history) {
    return check(history, new Oracle(history, false));
  }

  /** Judges edited copies of a history. Those with its rows share the oracle's work. */
  public static Function<History, Verdict> ofCopies(History original) {
    Oracle shared = new Oracle(original, true);
    List<?> premises = Oracle.premises(original);
    return copy -> Oracle.premises(copy).equals(premises) ? check(copy, shared) : check(copy);
  }

  /** What a run must have done to pass, so that it can go on until it has. */
  public static List<Predicate<Op<?>>> premises(boolean kafka, boolean wide) {
    List<Predicate<Op<?>>> premises = new ArrayList<>(wide ? Coverage.premises() : List.of());
    for (String essential : essentialKinds(kafka, wide)) {
      premises.add(op -> op.succeeded() && kind(op).equals(essential));
    }
    return premises;
  }

  private static Verdict check(History history, Oracle oracle) {
    Findings findings = new Findings();
    history
        .all(Fact.Incident.class)
        .forEach(op -> findings.add(Promise.RECOVERY, op, op.fact().what()));
    for (Op<?> op : history.all()) {
      if ((CALLERS_MISTAKES.contains(op.error())
              && !CanaryCheck.judges(op)
              && !ReadersCheck.isDenial(op))
          || op.error() == ErrorCode.INTERNAL) {
        findings.add(
            Promise.HONEST_ERRORS, op, kind(op) + " got " + op.error() + ": " + op.message());
      }
    }
    ReadCheck.run(history, findings);
    ClockCheck.run(history, findings);
    ReformCheck.run(history, findings);
    ErasureCheck.run(history, findings);
    PurgeCheck.run(history, findings);
    ReadersCheck.run(history, findings);
    RetentionCheck.run(history, findings);
    DeletionCheck.run(history, Promise.VIEW_DELETIONS, findings);
    MirrorCheck.run(history, findings);
    MonitorCheck.run(history, findings);
    Stream.of(Model.values())
        .filter(Model::moves)
        .forEach(model -> new AliasCheck(history, findings, model).run());
    CanaryCheck canaries = new CanaryCheck(history, findings);
    canaries.run();
    ScoreCheck scores = new ScoreCheck(history, findings);
    scores.run();
    ValueCheck values = new ValueCheck(history, findings, oracle);
    WriteCheck writes = new WriteCheck(history, findings);
    writes.acknowledgedRowsAreReadable();
    if (history.facts(Fact.Audited.class).isEmpty()) {
      findings.add(Promise.RECOVERY, "the rows could not be read back, so no value was checked");
    } else {
      writes.run(oracle);
      values.run();
      OrderCheck.run(history, findings);
      ExportCheck.run(history, findings, oracle);
      for (Feed feed : Feed.values()) {
        new LagCheck(history, findings, feed).run(oracle);
      }
      new GapCheck(history, findings, oracle).run();
      scores.durableDecisionsAreLogged();
      new AuditLogCheck(history, findings, canaries.idleMoves()).run();
      history
          .facts(Fact.Restore.class)
          .forEach(restore -> new RestoreCheck(history, findings, restore).run());
    }
    Map<String, Long> answered = tally(calls(history).filter(Op::succeeded).map(Checker::kind));
    List<String> essential = essentialKinds(history.began().kafka(), history.began().wide());
    if (!history.all(Fact.Erasure.class).isEmpty()) {
      essential.addAll(List.of("erasure", "leaverevent", "leaverread"));
    }
    Availability availability = Availability.measure(history, findings);
    essential.removeAll(answered.keySet());
    essential.forEach(kind -> findings.add(Promise.AVAILABILITY, "no " + kind + " ever succeeded"));
    Coverage reached = Coverage.measure(history, findings);
    return new Verdict(
        findings.counts.isEmpty(),
        history.began().seed(),
        findings.counts,
        findings.examples,
        tally(history.facts(Fact.Fault.class).stream().map(Fact.Fault::kind)),
        faultsDuring(history),
        answered,
        tally(calls(history).map(Op::error).filter(Objects::nonNull).map(ErrorCode::code)),
        values.valuesChecked,
        values.reportsChecked,
        reached,
        availability);
  }

  private static List<String> essentialKinds(boolean kafka, boolean wide) {
    List<String> essential = new ArrayList<>(ESSENTIAL);
    if (kafka) {
      essential.add("produce");
    }
    if (wide) {
      essential.addAll(
          List.of(
              "import",
              "simulation",
              "inference",
              "feed score",
              "degraded score",
              "forced rollback",
              "busy score",
              "deep score",
              "added score",
              "pipelined writes",
              "asynchronous writes",
              "challenger score",
              "canarymove",
              "canarycall",
              "batch_fed score",
              "export",
              "export of versions",
              "auditlog"));
    }
    if (wide && kafka) {
      essential.addAll(
          List.of("transaction", "feastfeatures", "whole tally", "loss", "tallyrow", "gapmove"));
    }
    return essential;
  }

  private static Stream<Op<?>> calls(History history) {
    return history.all().stream()
        .filter(
            op ->
                switch (op.fact()) {
                  case Fact.Began _,
                      Fact.Ready _,
                      Fact.Audited _,
                      Fact.Evicted _,
                      Fact.Fault _,
                      Fact.Flood _,
                      Fact.Incident _,
                      Fact.LostNodes _,
                      Fact.Overturned _,
                      Fact.Unreadable _ ->
                      false;
                  default -> true;
                });
  }

  private static String kind(Op<?> op) {
    return switch (op.fact()) {
      case Fact.Call call -> call.what();
      case Fact.Move move when move.forced() -> "forced rollback";
      case Fact.Move move -> move.rollback() ? "rollback" : "promotion";
      case Fact.Batch batch when batch.instant() == 0 -> "unpublished";
      case Fact.Batch batch when batch.table() == Table.ARCHIVE -> "import";
      case Fact.Batch batch -> batch.patch() ? "patch" : "load";
      case Fact.Burst burst -> burst.pipelined() ? "pipelined writes" : "asynchronous writes";
      case Fact.AddedScore _ -> "added score";
      case Fact.Export export -> export.versions() ? "export of versions" : "export";
      case Fact.FeedScore score -> score.degraded() ? "degraded score" : "feed score";
      case Fact.Tally tally when tally.value() == null -> "tally across a gap";
      case Fact.Tally tally -> tally.degraded() ? "degraded tally" : "whole tally";
      case Fact.Score score when score.inferred() -> "inference";
      case Fact.Score s when s.model().compareTo(Model.STREAMED) > 0 && s.askedInstant() == 0 ->
          s.model().name().toLowerCase(Locale.ROOT) + " score";
      case Fact.Score s ->
          s.askedInstant() != 0 ? "replay" : s.durable() ? "durable score" : "score";
      default -> op.fact().getClass().getSimpleName().toLowerCase(Locale.ROOT);
    };
  }

  private static Map<String, Long> faultsDuring(History history) {
    List<Op<?>> delicate =
        calls(history)
            .filter(op -> Set.of("load", "publish", "rollback").contains(kind(op)))
            .toList();
    return tally(
        history.all(Fact.Fault.class).stream()
            .flatMap(
                fault ->
                    delicate.stream()
                        .filter(op -> op.start() <= fault.start() && fault.start() <= op.end())
                        .map(Checker::kind)
                        .distinct()));
  }

  private static Map<String, Long> tally(Stream<String> names) {
    return names.collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
  }
}
