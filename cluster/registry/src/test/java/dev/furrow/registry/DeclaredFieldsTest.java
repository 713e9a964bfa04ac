package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static dev.furrow.registry.Harness.applying;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What definitions say of fields and times, and what the upgrade says for them. */
class DeclaredFieldsTest {
  private static final int ID = TableSchema.FIRST_USER_ID;

  private final Harness harness = new Harness();

  private static Command.Apply source(String more) {
    return applying(
        """
        sources:
          - {name: s, team: cards, entity: e, id: i, time: t, watermark: caught_up,
             fields: {usual: long, sparse: long, lacked: long, declared: long, doubted: long}, %s}
        """
            .formatted(more));
  }

  /** The catalog after a command that release 0.3.0 logged. */
  private static Catalog afterOld(Catalog catalog, Command command) {
    Actor actor = command instanceof Command.Internal ? Actor.CLUSTER : ADMIN;
    Deliberation deliberation = new Deliberation(catalog, Harness.START, actor, Level.V0_3);
    switch (command) {
      case Command.Apply apply -> ApplyRules.apply(deliberation, apply);
      case Command.ReportUsualFields report -> PlacementRules.report(deliberation, report);
      case Command.ReportSparseField report -> GapRules.report(deliberation, report);
      case Command.OpenGap open -> GapRules.open(deliberation, open);
      case Command.BeginLoad begin -> LoadRules.begin(deliberation, begin);
      default -> throw new AssertionError(command);
    }
    return deliberation.soFar();
  }

  private static Catalog upgraded(Catalog old) {
    Deliberation deliberation = new Deliberation(old, Harness.START + 1, Actor.CLUSTER, Level.V0_4);
    FieldRules.migrate(deliberation);
    return deliberation.soFar();
  }

  @Test
  void theUpgradeCallsOptionalWhatWasNotUsualButClosesNoDoubt() {
    Catalog old = afterOld(harness.catalog(), source("complete_from: 2027-01-01T00:00:00Z"));
    Table table = old.table(ID);
    old =
        old.with(
            List.of(
                new Change.PutTable(
                    table.withStream(
                        requireNonNull(table.stream()).withOptional(List.of("declared"))))));
    UsualFields learnt =
        new UsualFields(Set.of("usual", "sparse", "doubted"), Set.of(), Set.of("lacked"), false);
    old = afterOld(old, new Command.ReportUsualFields(ID, learnt));
    old = afterOld(old, new Command.ReportSparseField(ID, "sparse"));
    old = afterOld(old, new Command.ReportSparseField(ID, "doubted"));
    TimeRange day = new TimeRange(Harness.daysAgo(1), Harness.START);
    old =
        afterOld(
            old,
            new Command.OpenGap(ID, Gap.vanishedKey("doubted") + 0, Gap.Cause.DROPPED, day, 0, ""));

    Catalog catalog = upgraded(old);

    assertThat(catalog.table(ID).optionalFields()).containsExactly("sparse", "lacked", "declared");
    assertThat(UnseenField.ofAll(catalog))
        .extracting(UnseenField::field)
        .containsExactly("lacked", "declared");
    Deliberation apply = new Deliberation(catalog, Harness.START + 2, ADMIN, Level.V0_4);
    ApplyRules.apply(apply, source("max_future: 2h"));
    assertThat(apply.soFar().history(ID).gaps()).singleElement().matches(gap -> !gap.closed());
    apply = new Deliberation(catalog, Harness.START + 2, ADMIN, Level.V0_4);
    ApplyRules.apply(apply, source("optional: [doubted]"));
    assertThat(apply.soFar().history(ID).gaps()).singleElement().matches(Gap::closed);
  }

  @Test
  void whereNothingWasLearntEveryFieldIsOptionalUnlessLoadsHaveFedTheTable() {
    Catalog old = afterOld(harness.catalog(), source(""));
    TimeRange day = new TimeRange(Harness.daysAgo(1), Harness.START);
    Catalog loaded =
        afterOld(old, new Command.BeginLoad("s", LoadState.Kind.LOAD, day, null, List.of(), null));

    assertThat(upgraded(old).table(ID).optionalFields()).hasSize(5);
    assertThat(upgraded(loaded).table(ID).optionalFields()).isEmpty();
  }

  /** A table whose file says {@code optional: [declared]}, and of which nothing was learnt. */
  private Catalog upgradedWithOneDeclared() {
    Catalog old = afterOld(harness.catalog(), source(""));
    Table table = old.table(ID);
    Table declared =
        table.withStream(requireNonNull(table.stream()).withOptional(List.of("declared")));
    return upgraded(old.with(List.of(new Change.PutTable(declared))));
  }

  private static Catalog applied(Catalog catalog, String more) {
    Deliberation deliberation = new Deliberation(catalog, Harness.START + 2, ADMIN, Level.V0_4);
    ApplyRules.apply(deliberation, source(more));
    return deliberation.soFar();
  }

  @Test
  void aFileFromBeforeTheUpgradeChangesNothingAndAnotherListReplacesIt() {
    Catalog catalog = upgradedWithOneDeclared();

    assertThat(applied(catalog, "optional: [declared]").table(ID)).isEqualTo(catalog.table(ID));

    Catalog edited = applied(catalog, "optional: [declared, sparse]");
    assertThat(edited.table(ID).optionalFields()).containsExactly("sparse", "declared");
    assertThat(applied(edited, "optional: [declared]").table(ID).optionalFields())
        .containsExactly("declared");
  }

  @Test
  void whereNothingWasLearntTheNextRowShowsWhichFieldsAreUnseen() {
    Catalog catalog = upgradedWithOneDeclared();
    assertThat(UnseenField.ofAll(catalog)).isEmpty();

    Deliberation row = new Deliberation(catalog, Harness.START + 2, Actor.CLUSTER, Level.V0_4);
    FieldRules.report(
        row, new Command.ReportNamedFields(ID, LoadState.STREAMED, List.of(0, 1, 3, 4)));

    assertThat(UnseenField.ofAll(row.soFar()))
        .extracting(UnseenField::field)
        .containsExactly("lacked");
  }

  @Test
  void aFormatThatHoldsItsOffsetNeedsNoZone() {
    harness.run(source("time_format: 'dd/MMM/yyyy:HH:mm:ss Z'"));

    assertThat(
            harness
                .refused(ErrorCode.BAD_INPUT, ADMIN, source("time_format: 'd.M.yyyy H[ XXX]'"))
                .message())
        .contains("`time_zone: UTC`");
  }

  @Test
  void anUnseenFieldStopsOnlyTheModelsThatReadIt() {
    Harness lending = Harness.lending();
    lending.apply(
        "sources: [{name: events, team: platform, entity: borrower_id, id: event_id, time: event_time, watermark: event_time, optional: '*'}]");
    lending.internal(new Command.ReportNamedFields(ID, LoadState.STREAMED, List.of(1)));
    lending.promoteNew("spend@v1:total_30d");
    int filtered = lending.register("spend@v1:purchases_1h");
    lending.run(Harness.passing(filtered, "load_test"));

    assertThat(lending.refused(lending.promoting(filtered)).message()).contains("'type'");

    lending.internal(new Command.ReportNamedFields(ID, LoadState.STREAMED, List.of(0)));
    lending.run(lending.promoting(filtered));
  }

  @Test
  void aBatchViewTakesOptionalToo() {
    harness.apply(
        "views: [{name: v, version: 1, team: t, entity: e, time: t, features: {a: long, b: long}, optional: [b]}]");

    assertThat(harness.catalog().table(ID).optionalFields()).containsExactly("b");
  }

  @Test
  void aNewTimeFormatNeedsAZoneAndAnOldOneStays() {
    assertThat(
            harness
                .refused(ErrorCode.BAD_INPUT, ADMIN, source("time_format: dd.MM.yyyy"))
                .message())
        .contains("defs.yaml:2", "`time_zone: UTC`");

    Catalog old = afterOld(harness.catalog(), source("time_format: dd.MM.yyyy"));
    Deliberation again = new Deliberation(old, Harness.START + 1, ADMIN, Level.V0_4);
    ApplyRules.apply(again, source("time_format: dd.MM.yyyy, max_future: 2h"));
    assertThat(again.soFar().table(ID).schema().maxFuture()).hasHours(2);

    harness.run(source("time_format: dd.MM.yyyy, time_zone: Europe/Prague"));
  }

  @Test
  void aViewsFileFromBeforeTheUpgradeChangesNothing() {
    Command.Apply file =
        applying(
            """
            views:
              - {name: v, version: 1, team: t, entity: e, time: t, feed: stream, watermark: caught_up, features: {a: long}}
            """);
    Catalog catalog = upgraded(afterOld(harness.catalog(), file));
    assertThat(catalog.table(ID).optionalFields()).containsExactly("a");

    Deliberation again = new Deliberation(catalog, Harness.START + 2, ADMIN, Level.V0_5);
    assertThat(ApplyRules.apply(again, file).as(Result.Applied.class).changes())
        .as("the same file's changes")
        .isEmpty();
    assertThat(again.soFar().table(ID)).isEqualTo(catalog.table(ID));
  }

  @Test
  void aNewUnitBesideAZoneSaysWhatItCountsAndAnOldOneStays() {
    String unsaid = "time_unit: us, time_zone: Asia/Tokyo";
    assertThat(harness.refused(ErrorCode.BAD_INPUT, ADMIN, source(unsaid)).message())
        .contains("defs.yaml:2", "utc_us", "local_us");
    harness.refused(ErrorCode.BAD_INPUT, ADMIN, source("time_unit: local_us"));

    Catalog old = afterOld(harness.catalog(), source(unsaid));
    Deliberation again = new Deliberation(old, Harness.START + 1, ADMIN, Level.V0_5);
    ApplyRules.apply(again, source(unsaid + ", max_future: 2h"));
    assertThat(again.soFar().table(ID).schema().maxFuture()).hasHours(2);

    harness.run(source("time_unit: us, time_zone: Etc/UTC"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"time_unit: utc_us", "time_format: 'dd.MM.yy{1930}'"})
  void timeRulesThatOldNodesCannotReadAwaitTheUpgradesEnd(String rule) {
    Deliberation mixed = new Deliberation(harness.catalog(), Harness.START + 1, ADMIN, Level.V0_4);

    assertThatThrownBy(() -> ApplyRules.apply(mixed, source("time_zone: UTC, " + rule)))
        .hasMessageContaining("upgrade finish");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2027-01-01T00:00:00+0000", "2027-01-01 01:00:00+01", "2027-01-01 00:00:00 UTC"})
  void completeFromIsSpeltAsARowsTimeMayBe(String time) {
    harness.run(source("complete_from: '" + time + "'"));

    assertThat(requireNonNull(harness.catalog().table(ID).stream()).completeFrom())
        .isEqualTo(Times.parse("2027-01-01T00:00:00Z"));
  }
}
