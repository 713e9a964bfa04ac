package dev.furrow.registry;

import dev.furrow.catalog.AnnexPage;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.gates.Chart;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.Json;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.registry.Command.RecordGateRun.Finding;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a registry a lender's nights. Each table gets a load of 20 files a night. Each version is a
 * logistic model of 200 features, which fails a run of four checks, passes one, and is promoted.
 */
final class HarrowYears {
  private static final int FEATURES = 2_000;
  private static final List<String> CHECKS = List.of("auc", "ks", "brier", "log_loss");

  final Registry registry = new Harness().registry;
  private final SplittableRandom random = new SplittableRandom(1);
  private final int tables;
  private final int models;
  private long clock = Harness.START;
  private int versions;

  HarrowYears(int tables, int models) {
    this.tables = tables;
    this.models = models;
    String fields =
        IntStream.rangeClosed(0, FEATURES / tables)
            .mapToObj("balance_feature_%d: double"::formatted)
            .collect(Collectors.joining(", "));
    for (int table = 0; table < tables; table++) {
      run(
          Harness.applying(
              "views: [{name: accounts_%d, version: 1, team: data, entity: borrower_id, time: event_time, features: {%s}}]"
                  .formatted(table, fields)));
    }
    for (int model = 0; model < models; model++) {
      run(
          Harness.applying(
              "gates: [{model: risk_%d, team: cards, checks: {auc: {min: 0.7}, ks: {min: 0.3}, brier: {max: 0.2}, log_loss: {max: 0.5}}}]"
                  .formatted(model)));
    }
  }

  Catalog catalog() {
    return registry.catalog();
  }

  void loadNight() {
    clock += Times.DAY - clock % Times.DAY;
    TimeRange day = new TimeRange(clock - Times.DAY, clock);
    String date = Times.format(day.from()).substring(0, 10);
    for (int table = 0; table < tables; table++) {
      String target = "accounts_" + table + "@v1";
      List<Load.File> files =
          IntStream.range(0, 20)
              .mapToObj(n -> new Load.File(date + "/part-" + n + ".parquet", digest()))
              .toList();
      long id =
          run(new Command.BeginLoad(target, LoadState.Kind.LOAD, day, null, files, "nightly"))
              .as(Result.LoadChanged.class)
              .id();
      long rows = random.nextLong(20_000_000, 40_000_000);
      run(new Command.CountLoad(id, new Load.Count(rows, false)));
      run(new Command.SealLoad(id));
      var report = new LoadReport(rows, 0, 0, 0, 0, table % 6 == 0 ? rows : 0, 0, List.of(), 0);
      run(new Command.PublishLoad(id, registry.time(), report, 0.01, false));
    }
  }

  void addVersionsUpTo(long count) {
    for (; versions < count; versions++) {
      String model = "risk_" + versions % models;
      int first = versions % models * 29 + versions / models;
      List<String> features =
          IntStream.range(first, first + 200)
              .map(n -> n % FEATURES)
              .mapToObj(n -> "accounts_" + n % tables + "@v1:balance_feature_" + n / tables)
              .toList();
      Map<String, ?> predictor =
          Map.of("kind", "logistic", "missing", 0, "weights", random.doubles(200).toArray());
      String text =
          Json.MAPPER.writeValueAsString(
              Map.of("name", model, "team", "cards", "features", features, "model", predictor));
      var register =
          new Command.RegisterModel(
              ModelParser.parse(new SourceFile("model.json", text), null, catalog()));
      int version = run(register).as(Result.Registered.class).version();

      for (boolean passed : List.of(false, true)) {
        String holdout = digest();
        List<Finding> findings =
            CHECKS.stream().map(check -> finding(check, passed, holdout)).toList();
        run(new Command.RecordGateRun(model, version, 1, version - 1, findings));
      }
      run(
          new Command.Promote(
              model, version, Alias.CHAMPION, null, "weekly", false, Map.of(), null, null));
    }
  }

  void annex(long keptBytes, Consumer<byte[]> shards) {
    while (true) {
      List<AnnexPage.Move> due = AnnexPage.due(catalog(), keptBytes);
      if (due.isEmpty()) {
        return;
      }
      due.forEach(move -> shards.accept(move.bytes()));
      registry
          .apply(clock, Actor.CLUSTER, null, Command.MoveToAnnex.of(catalog(), due))
          .result(Result.Done.class);
    }
  }

  Result run(Command command) {
    clock += random.nextLong(Times.SECOND);
    return registry.apply(clock, Harness.ADMIN, null, command).result(Result.class);
  }

  private Finding finding(String check, boolean passed, String holdout) {
    double value = random.nextDouble();
    List<Chart.Series> curves =
        Stream.of("candidate", "champion")
            .map(
                name ->
                    Chart.Series.line(
                        name, random.doubles(40).toArray(), random.doubles(40).toArray()))
            .toList();
    return new Finding(
        check,
        passed,
        check + " is " + value + " on 200000 rows of the holdout, of which 9000 have the label 1",
        Map.of(check, value, "champion", random.nextDouble(), "rows", 200_000.0),
        List.of(Chart.lines(check, "false positives", "true positives", curves)),
        holdout,
        Map.of());
  }

  private String digest() {
    return Sha256.hex(Json.bytes(random.nextLong()));
  }
}
