package dev.furrow.faults;

import static dev.furrow.faults.Forgery.edit;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.Times;
import dev.furrow.faults.history.Fact;
import dev.furrow.faults.history.Feature;
import dev.furrow.faults.history.Feed;
import dev.furrow.faults.history.History;
import dev.furrow.faults.history.Model;
import dev.furrow.faults.history.Op;
import dev.furrow.faults.history.Row;
import dev.furrow.faults.history.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Ways to spoil a sound history of the wide workload, and what the checker must then say. None may
 * count on a coincidence. One that needs a rare kind of operation names it in {@link #premises}.
 */
enum WideForgery {
  UNMARKED_LAG("P4.*not marked as degraded", feedScore(f -> f.put("degraded", false))),
  INTOLERABLE_LAG("P4.*accepts a lag", WideForgery::tolerateNothing),
  UNFLAGGED_TRAINING("P8.*flagged unlike", flagEveryRow(false)),
  OVERFLAGGED_TRAINING("P8.*flagged unlike", flagEveryRow(true)),
  HIDDEN_SILENT_PRODUCER("P4.*BEATING.*watermark is at least", understate(Feed.BEATING)),
  HIDDEN_SILENT_PARTITION("P4.*LEDGER.*watermark is at least", understate(Feed.LEDGER)),
  WRONG_COUNT("P4.*the count was", feedScore(f -> f.put("count", -1))),
  WATERMARK_AHEAD_OF_ROWS("P4.*lacks an event from before", WideForgery::backdateLedger),
  OLD_DEGRADED_SCORES("P4.*FeedScore.*a newer instant", later(Fact.FeedScore.class)),
  ABORTED_RECORDS_KEPT(
      "KAFKA_TRANSACTIONS.*kept \\[1]", edit(Fact.Transaction.class, f -> f.put("aborted", true))),
  COMMITTED_RECORDS_LOST(
      "KAFKA_TRANSACTIONS.*kept \\[0]", edit(Fact.Transaction.class, f -> f.put("aborted", false))),
  BAD_RECORDS_LOST(
      "KAFKA_TRANSACTIONS.*kept \\[0, 1]",
      edit(Fact.StoredRejects.class, f -> f.putArray("values"))),
  HOPPING_DECIMAL_OFF_BY_A_CENT("P2.*PRICE", flipLastBit(Feature.PRICE)),
  SUM_OFF_BY_A_BIT("P2.*RATIO", flipLastBit(Feature.RATIO)),
  VARIANCE_OFF_BY_A_BIT("P2.*SPREAD", flipLastBit(Feature.SPREAD)),
  DERIVED_OFF_BY_A_BIT("P2.*BURDEN", flipLastBit(Feature.BURDEN)),
  SNAPSHOT_IGNORED(
      "P8.*Simulation", edit(Fact.Simulation.class, f -> f.put("snapshot", Long.MAX_VALUE - 1))),
  IMPORTS_KNOWN_TOO_EARLY(
      "P8.*Simulation",
      edit(Fact.Simulation.class, f -> f.get("rows").forEach(row -> add(row, "time", -1)))),
  INFERRED_FOR_ANOTHER_ENTITY(
      "P4.*scored",
      when(
          op -> op.fact() instanceof Fact.Score score && score.inferred(),
          edit(Fact.Score.class, f -> f.put("entity", 0)))),
  MIXED_FEAST_FEATURES(
      "P4.*fits no instant", edit(Fact.FeastFeatures.class, f -> add(f, "total", 1))),
  STALE_FEAST_FEATURES("P4.*FeastFeatures", later(Fact.FeastFeatures.class)),
  ROLLBACKS_TO_THE_FIRST(
      "P7.*went to 1",
      when(
          op -> op.fact() instanceof Fact.Move move && move.rollback(),
          edit(Fact.Move.class, f -> f.put("version", 1)))),
  PROMOTIONS_REFUSED("JUSTIFIED_REFUSALS.*rollback=false", refuse(false)),
  ROLLBACKS_REFUSED("JUSTIFIED_REFUSALS.*rollback=true", refuse(true)),
  UNREADABLE_ROWS("P1.*can no longer be read", WideForgery::cutAuditShort),
  ALIASES_MIXED_UP(
      "P4.*held the alias at its as_of",
      when(scoreOf(Model.CHALLENGER), edit(Fact.Score.class, f -> f.put("model", "moving")))),
  CHALLENGER_READ_AS_CHAMPION(
      "P5.*did not hold the alias", edit(Fact.AliasRead.class, f -> f.put("model", "challenger"))),
  STALE_REMEMBERED_WINDOW(
      "P4.*BUSY_SPREAD",
      when(scoreOf(Model.BUSY), edit(Fact.Score.class, f -> flipLastBit(f, Feature.BUSY_SPREAD)))),
  WRONG_SUMMARY(
      "P4.*DEEP_RATIO",
      when(scoreOf(Model.DEEP), edit(Fact.Score.class, f -> flipLastBit(f, Feature.DEEP_RATIO)))),
  SLOPE_OFF_BY_A_BIT("P2.*DEEP_TREND", flipLastBit(Feature.DEEP_TREND)),
  WRONG_LATEST_PER_SHOP("P2.*DEEP_BALANCES", flipLastBit(Feature.DEEP_BALANCES)),
  LAST_FOR_THIRD_LAST("P2.*DEEP_THIRD", confuse(Feature.DEEP_THIRD, Feature.DEEP_NEWEST)),
  MONTH_WITHOUT_END("P2.*DEEP_MONTH", confuse(Feature.DEEP_MONTH, Feature.DEEP_TOTAL)),
  UNFINISHED_MONTH_AS_WHOLE(
      "P2.*DEEP_LAST_MONTH", confuse(Feature.DEEP_LAST_MONTH, Feature.DEEP_TOTAL)),
  EXPORTED_PAGE_LOST("EXPORTS.*has \\[], not", edit(Fact.Export.class, f -> f.putArray("rows"))),
  EXPORTED_PAGE_REPEATED("EXPORTS.*has \\[\\d+, ", edit(Fact.Export.class, f -> twice(f, "rows"))),
  EXPORTED_VERSIONS_BACKDATED(
      "EXPORTS.*it has",
      edit(Fact.Export.class, f -> f.get("rows").forEach(row -> add(row, "since", -1)))),
  WRONG_OTHER_ENTITY("P4.*SHOP_TOTAL", misread(Feature.SHOP_TOTAL)),
  PARTS_OF_AN_OLDER_TICK("P4.*SHOP_TOTAL", WideForgery::addShopsRowAtTheLastScore),
  OLD_SCORES_OF_SEVERAL_ENTITIES(
      "P4.*a newer instant", when(scoreOf(Model.SEVERAL), later(Fact.Score.class))),
  WRONG_LINK("P4.*OWNERS_TOTAL", misread(Feature.OWNERS_TOTAL)),
  WRONG_EARLIER_VALUE("P4.*EARLIER", misread(Feature.EARLIER)),
  WRONG_SCORE_SET("P2.*another score", edit(Fact.SetRow.class, f -> add(f, "score", 2))),
  LOST_REASONS("P2.*its reasons are not", edit(Fact.SetRow.class, f -> f.putArray("reasons"))),
  WRONG_ADDED_AGGREGATE(
      "P4.*AddedScore.*ADDED",
      edit(Fact.AddedScore.class, f -> ((ObjectNode) f.at("/values/0")).put("value", -1))),
  DEGRADED_FOR_NOTHING(
      "P8.*is degraded",
      edit(
          Fact.Training.class,
          f -> f.get("rows").forEach(row -> ((ObjectNode) row).put("degraded", true)))),
  PIPELINED_WRITES_OVERTAKEN("WRITE_ORDER.*pipelined=true", reverseBursts(true)),
  ASYNCHRONOUS_WRITES_OVERTAKEN("WRITE_ORDER.*pipelined=false", reverseBursts(false)),
  SCORED_PAST_MAX_LAG("P4.*past its max_lag", endDeliveries(-Times.MINUTE)),
  PROMOTED_PAST_MAX_LAG("P6.*past its max_lag", endDeliveries(-Times.MINUTE)),
  REFUSED_WITHIN_MAX_LAG("JUSTIFIED_REFUSALS.*BATCH_FED", endDeliveries(Times.MINUTE)),
  FORCE_NOT_NEEDED("P7.*went unforced", edit(Fact.Move.class, f -> f.put("forced", false))),
  FORCE_REFUSED(
      "JUSTIFIED_REFUSALS.*forced=true",
      when(
          WideForgery::isRefusedReturn,
          op -> refusal(op, new Fact.Move(Model.BATCH_FED, true, true, Model.FED, 0, 0, 0, 0)))),
  CHANGES_NOT_LOGGED("AUDIT_LOG.*logged 0 times", wholeLog(f -> f.putArray("entries"))),
  CHANGES_LOGGED_TWICE("AUDIT_LOG.*logged 2 times", wholeLog(f -> twice(f, "entries"))),
  REFUSED_CHANGES_LOGGED(
      "AUDIT_LOG.*no caller was told",
      when(op -> op.fact() instanceof Fact.Tolerance, op -> refusal(op, op.fact()))),
  EDITED_LOG(
      "AUDIT_LOG.*edited or dropped",
      wholeLog(f -> f.get("entries").forEach(entry -> ((ObjectNode) entry).put("detail", "?"))));

  /** A pattern for the start of one of the verdict's examples. */
  final String complaint;

  @SuppressWarnings("ImmutableEnumChecker")
  private final BiFunction<History, Op<?>, Op<?>> change;

  WideForgery(String complaint, UnaryOperator<Op<?>> change) {
    this(complaint, (_, op) -> change.apply(op));
  }

  WideForgery(String complaint, BiFunction<History, Op<?>, Op<?>> change) {
    this.complaint = complaint;
    this.change = change;
  }

  /** What the forgeries need beyond what the checker asks of every run. */
  static List<Predicate<Op<?>>> premises() {
    return List.of(
        degradedScoreOf(Feed.BEATING),
        degradedScoreOf(Feed.LEDGER),
        flaggedRow(true),
        flaggedRow(false),
        answer(Fact.Transaction.class, Fact.Transaction::aborted),
        answer(Fact.Transaction.class, sent -> !sent.aborted() && !sent.bad().isEmpty()),
        answer(Fact.SetRow.class, row -> !row.reasons().isEmpty()),
        answer(
            Fact.Move.class,
            move -> move.rollback() && move.model() != Model.BATCH_FED && move.version() != 1),
        answer(
            Fact.Score.class,
            s -> s.model() == Model.BATCH_FED && s.askedInstant() == 0 && s.version() == Model.FED),
        answer(Fact.Score.class, s -> s.model() == Model.SEVERAL && s.askedInstant() == 0),
        answer(Fact.Score.class, s -> s.model() == Model.BUSY && has(s, Feature.BUSY_SPREAD)),
        answer(Fact.Export.class, export -> export.versions() && !export.rows().isEmpty()),
        WideForgery::isRefusedReturn);
  }

  History of(History sound) {
    return new History(sound.all().stream().map(op -> change.apply(sound, op)).toList());
  }

  private static <F extends Fact> Predicate<Op<?>> answer(Class<F> kind, Predicate<F> fits) {
    return op -> op.succeeded() && kind.isInstance(op.fact()) && fits.test(kind.cast(op.fact()));
  }

  private static Predicate<Op<?>> degradedScoreOf(Feed feed) {
    return answer(Fact.FeedScore.class, score -> score.feed() == feed && score.degraded());
  }

  /** Only the rows that are built for the ledger's scores have a single feature. */
  private static Predicate<Op<?>> flaggedRow(boolean stale) {
    return answer(
        Fact.Training.class,
        set -> set.rows().stream().anyMatch(r -> r.values().size() == 1 && r.stale() == stale));
  }

  private static boolean has(Fact.Score score, Feature feature) {
    return score.values().stream().anyMatch(one -> one.feature() == feature && one.value() != null);
  }

  private static boolean isRefusedReturn(Op<?> op) {
    return op.fact() instanceof Fact.Move move
        && move.model() == Model.BATCH_FED
        && op.error() == ErrorCode.REFUSED;
  }

  private static UnaryOperator<Op<?>> when(Predicate<Op<?>> chosen, UnaryOperator<Op<?>> change) {
    return op -> chosen.test(op) ? change.apply(op) : op;
  }

  private static void add(JsonNode fact, String field, long amount) {
    ((ObjectNode) fact).put(field, fact.get(field).asLong() + amount);
  }

  private static UnaryOperator<Op<?>> feedScore(Consumer<ObjectNode> edit) {
    return edit(Fact.FeedScore.class, edit);
  }

  private static Op<?> tolerateNothing(Op<?> op) {
    Op<?> expired = edit(Fact.Tolerance.class, f -> f.put("until", 1)).apply(op);
    return feedScore(f -> f.put("tolerant", false)).apply(expired);
  }

  private static UnaryOperator<Op<?>> flagEveryRow(boolean stale) {
    return edit(
        Fact.Training.class,
        f -> f.get("rows").forEach(row -> ((ObjectNode) row).put("stale", stale)));
  }

  private static UnaryOperator<Op<?>> understate(Feed feed) {
    return when(
        degradedScoreOf(feed), feedScore(f -> f.put("lag_ms", 4000).put("degraded", false)));
  }

  private static UnaryOperator<Op<?>> flipLastBit(Feature feature) {
    return edit(Fact.Read.class, read -> flipLastBit(read, feature));
  }

  private static void flipLastBit(ObjectNode answer, Feature feature) {
    answer
        .get("values")
        .valueStream()
        .filter(value -> value.get("feature").asString().equalsIgnoreCase(feature.name()))
        .filter(value -> value.has("value"))
        .forEach(value -> add(value, "value", 1));
  }

  /** Each read gives one feature the value of another. */
  private static UnaryOperator<Op<?>> confuse(Feature wrong, Feature taken) {
    return edit(
        Fact.Read.class,
        read -> valueOf(read, wrong).set("value", valueOf(read, taken).get("value")));
  }

  private static ObjectNode valueOf(ObjectNode read, Feature feature) {
    return (ObjectNode)
        read.get("values")
            .valueStream()
            .filter(value -> value.get("feature").asString().equalsIgnoreCase(feature.name()))
            .findFirst()
            .orElseThrow();
  }

  private static UnaryOperator<Op<?>> reverseBursts(boolean pipelined) {
    return op ->
        op.fact() instanceof Fact.Burst burst && burst.pipelined() == pipelined
            ? new Op<>(
                op.start(),
                op.end(),
                null,
                null,
                null,
                new Fact.Burst(burst.versions().reversed(), pipelined))
            : op;
  }

  /** The score still adds up, so that only the oracle can object. */
  private static UnaryOperator<Op<?>> misread(Feature feature) {
    int position = Model.SEVERAL.manifest(1).indexOf(feature);
    return when(
        scoreOf(Model.SEVERAL),
        edit(
            Fact.Score.class,
            f -> {
              ObjectNode value = (ObjectNode) f.get("values").get(position);
              value.put("value", value.path("value").asLong(0) + 1);
              f.put(
                  "score", f.get("score").asDouble() + (double) Model.SEVERAL.weight(1, position));
            }));
  }

  private static Predicate<Op<?>> scoreOf(Model model) {
    return op -> op.fact() instanceof Fact.Score score && score.model() == model;
  }

  private static UnaryOperator<Op<?>> endDeliveries(long later) {
    return when(
        op -> op.fact() instanceof Fact.Batch load && load.table() == Table.DAILY,
        edit(Fact.Batch.class, f -> add(f, "to", later)));
  }

  private static UnaryOperator<Op<?>> wholeLog(Consumer<ObjectNode> edit) {
    return when(
        op -> op.fact() instanceof Fact.AuditLog log && log.whole(),
        edit(Fact.AuditLog.class, edit));
  }

  private static void twice(ObjectNode fact, String list) {
    fact.withArray(list).addAll(fact.withArray(list).deepCopy());
  }

  private static Op<?> refusal(Op<?> op, Fact asked) {
    return new Op<>(op.start(), op.end(), null, ErrorCode.REFUSED, "no", asked);
  }

  /** One score's part of the other entity then lacks just the instant that the score names. */
  private static Op<?> addShopsRowAtTheLastScore(History sound, Op<?> op) {
    if (!(op.fact() instanceof Fact.StoredRows stored) || stored.table() != Table.SHOPS) {
      return op;
    }
    Fact.Score last =
        sound.facts(Fact.Score.class).stream()
            .filter(score -> score.model() == Model.SEVERAL)
            .max(Comparator.comparingLong(Fact.Score::instant))
            .orElseThrow();
    if (stored.entity() != Feature.shopOf(last.entity())) {
      return op;
    }
    List<Fact.StreamedVersion> versions = new ArrayList<>(stored.versions());
    Row unseen = new Row(stored.entity(), last.instant(), Long.MAX_VALUE, 1L);
    versions.add(new Fact.StreamedVersion(unseen, last.instant()));
    return op.with(new Fact.StoredRows(Table.SHOPS, stored.entity(), versions));
  }

  private static Op<?> backdateLedger(Op<?> op) {
    Consumer<ObjectNode> edit =
        f -> f.get("versions").forEach(version -> add(version.get("row"), "time", -Times.MINUTE));
    boolean ledger = op.fact() instanceof Fact.StoredRows rows && rows.table() == Table.LEDGER;
    return ledger ? edit(Fact.StoredRows.class, edit).apply(op) : op;
  }

  private static UnaryOperator<Op<?>> later(Class<? extends Fact> kind) {
    return when(
        op -> kind.isInstance(op.fact()),
        op ->
            new Op<>(
                op.start() + Times.MINUTE, op.end() + Times.MINUTE, null, null, null, op.fact()));
  }

  /** Makes refused calls of one kind ask for what no rule forbids once two versions have held. */
  private static UnaryOperator<Op<?>> refuse(boolean rollback) {
    Fact allowed = new Fact.Move(Model.MOVING, rollback, false, rollback ? 0 : 1, 0, 0, 0, 0);
    return when(
        op -> op.fact() instanceof Fact.Move && op.error() == ErrorCode.REFUSED,
        op -> refusal(op, allowed));
  }

  private static Op<?> cutAuditShort(Op<?> op) {
    return op.fact() instanceof Fact.Audited
        ? new Op<>(op.start(), op.end(), null, null, null, new Fact.Unreadable(Table.EVENTS, 0))
        : op;
  }
}
