package dev.furrow.server.loads;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.catalog.tables.LoadReport.Example;
import dev.furrow.catalog.tables.LoadReport.FieldDifference;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.server.node.ShardCall;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Watermarks;
import dev.furrow.server.node.Workers;
import dev.furrow.store.LoadComparison;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.timeline.Timeline;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds how a staged load differs from the rows that it would replace, in all shards at once. */
final class Reconciler {
  /** Reports live in the registry, so a long text is cut. */
  private static final int EXAMPLE_CHARS = 100;

  record Question(int tableId, long loadId, @Micros long time) {}

  /**
   * A report, and what the load holds.
   *
   * @param staged the identities that it has a row for
   * @param corrections an import's further versions of those, each available at another time
   * @param duplicates staged rows that lost to a later one with the same identity and availability
   * @param erased the fields that it leaves out, and whose values it would erase
   */
  record Findings(
      LoadReport report,
      long staged,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long corrections,
      long duplicates,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> erased) {
    Findings {
      erased = Objects.requireNonNullElse(erased, List.of());
    }
  }

  private final Timeline timeline;
  private final ShardCall<Question, Findings> comparison;

  Reconciler(Timeline timeline, ShardCalls calls, Workers workers) {
    this.timeline = timeline;
    comparison =
        calls.json(
            "compare-load",
            ShardCalls.Pace.BACKGROUND,
            workers.comparing(),
            Question.class,
            Findings.class,
            (_, store, question) -> compareHere(store, question));
  }

  Findings compare(Load load, long time) {
    List<Findings> shards = comparison.onAll(time, new Question(load.tableId(), load.id(), time));
    List<LoadReport> reports = shards.stream().map(Findings::report).toList();
    Map<String, FieldDifference> fields = new LinkedHashMap<>();
    reports.stream()
        .flatMap(report -> report.fields().stream())
        .forEach(field -> fields.merge(field.field(), field, Reconciler::together));
    return new Findings(
        new LoadReport(
            sum(reports, LoadReport::added),
            sum(reports, LoadReport::changed),
            sum(reports, LoadReport::removed),
            sum(reports, LoadReport::unchanged),
            sum(reports, LoadReport::hiddenPatches),
            sum(reports, LoadReport::streamed),
            sum(reports, LoadReport::streamMismatches),
            List.copyOf(fields.values()),
            sum(reports, LoadReport::conflictingDuplicates)),
        sum(shards, Findings::staged),
        sum(shards, Findings::corrections),
        sum(shards, Findings::duplicates),
        shards.stream().flatMap(shard -> shard.erased().stream()).distinct().sorted().toList());
  }

  private Findings compareHere(ShardStore store, Question question) {
    Catalog catalog = timeline.catalog();
    Table table = catalog.table(question.tableId());
    LoadComparison found =
        store.compare(
            table.id(),
            question.loadId(),
            Sight.at(question.time(), catalog::loadStates),
            streamComplete(catalog, table, store, question.time()));
    LoadReport report =
        new LoadReport(
            found.added(),
            found.changed(),
            found.removed(),
            found.unchanged(),
            found.patchedRows(),
            found.streamedCompared() + found.streamedRemoved(),
            found.streamedChanged() + found.streamedRemoved() + found.addedWhereStreamed(),
            found.fields().stream()
                .map(field -> named(table.schema().fields().get(field.field()), field))
                .toList(),
            found.conflictingDuplicates());
    return new Findings(
        report,
        found.staged(),
        found.corrections(),
        found.duplicates(),
        LeftOutFields.erasedBy(catalog, catalog.load(question.loadId()), found));
  }

  /** Where the stream claims to have everything. What a lagging one lacks is no mismatch. */
  private static TimeRange streamComplete(
      Catalog catalog, Table table, ShardStore store, long time) {
    StreamSettings stream = table.stream();
    if (stream == null) {
      return new TimeRange(Times.BEGINNING, Times.BEGINNING);
    }
    long through = stream.alwaysCurrent() ? time : Watermarks.of(catalog, table.id(), store, time);
    return new TimeRange(stream.completeFrom(), Math.max(stream.completeFrom(), through));
  }

  private static FieldDifference named(Field field, LoadComparison.FieldDifference difference) {
    List<Example> examples =
        difference.examples().stream()
            .map(
                example ->
                    new Example(
                        example.entity(),
                        example.eventTime(),
                        text(field.type(), example.before()),
                        text(field.type(), example.after())))
            .toList();
    return new FieldDifference(field.name(), difference.changed(), examples);
  }

  private static @Nullable String text(FieldType type, @Nullable Object stored) {
    return switch (stored instanceof Long bits ? type.box(bits) : stored) {
      case null -> null;
      case BigDecimal amount -> amount.toPlainString();
      case String text when text.codePointCount(0, text.length()) > EXAMPLE_CHARS ->
          text.substring(0, text.offsetByCodePoints(0, EXAMPLE_CHARS)) + "...";
      case Object value -> value.toString();
    };
  }

  private static FieldDifference together(FieldDifference one, FieldDifference other) {
    return new FieldDifference(
        one.field(),
        one.changed() + other.changed(),
        Stream.concat(one.examples().stream(), other.examples().stream()).toList());
  }

  private static <T> long sum(List<T> parts, ToLongFunction<T> count) {
    return parts.stream().mapToLong(count).sum();
  }
}
