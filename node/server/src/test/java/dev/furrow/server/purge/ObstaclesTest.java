package dev.furrow.server.purge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.ChangeFormat;
import dev.furrow.catalog.Purge;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.tables.LoadReport;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.ShardMap;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.LocalNode;
import dev.furrow.net.NodeAddress;
import dev.furrow.net.Transport;
import dev.furrow.registry.Command;
import dev.furrow.registry.Proposal;
import dev.furrow.registry.Registry;
import dev.furrow.registry.Result;
import dev.furrow.replication.Shards;
import dev.furrow.server.kafka.rejects.ErasedRejects;
import dev.furrow.server.kafka.rejects.Filings;
import dev.furrow.server.node.Annex;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.server.scheduling.Accounts;
import dev.furrow.store.Loads;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.PurgeOrder;
import dev.furrow.store.SegmentHook;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.store.engine.Storage;
import dev.furrow.testing.KnownBug;
import dev.furrow.timeline.Timeline;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An erasure shows {@code purged} only after a purge in which nothing holds it up. */
class ObstaclesTest {
  private static final long START = Times.parse("2027-01-01T00:00:00Z");

  private static final String SALES =
      """
      sources:
        - {name: taps, team: t, entity: borrower, id: i, time: t, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z}
        - {name: sales, team: t, entity: shop, id: i, time: t, feed: batch, fields: {payer: %s}}""";

  private final Registry registry = new Registry();
  @AutoClose private final Workers workers = new Workers();
  private final Deque<ShardWrite> duringTheSurvey = new ArrayDeque<>();
  private final Deque<ShardWrite> atTheLastLook = new ArrayDeque<>();
  private int purgesBegun;
  private Level level = Level.V0_3;

  @Test
  @KnownBug(failsWith = "the report of a load from before 0.4.0")
  void aKeyAmongTheExamplesOfAnOldReportIsPurged(@TempDir Path folder) {
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    submit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    publishALoadThatChanges("4711");
    upgradeTo(Level.V0_4);
    upgradeTo(Level.V0_5);

    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      erase(4712);
      assertThat(survey(store).holds().stream().mapToInt(hold -> hold.erasures().size()).sum())
          .as("other keys that are held up")
          .isZero();
      erase(4711);
      assertThat(survey(store).holds()).isEmpty();
    }
  }

  @Test
  void aFlattenedFeedWhoseIdsAreSuchKeysHoldsItUpUntilItIsNoneAnyMore(@TempDir Path folder) {
    level = Level.V0_5;
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    submit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    String yaml =
        """
        sources:
          - {name: taps, team: t, entity: borrower, id: i, time: t, feed: batch}
          - {name: visits, team: t, entity: shop, id: borrower, time: t, fixed_entity: true, watermark: caught_up,
             complete_from: 2020-01-01T00:00:00Z, kafka: {brokers: 'localhost:1', topic: visits}}""";
    submit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null));
    erase(4711);
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      purgeAndRemoveRows(store);
      assertThat(awaited()).isNull();

      upgradeTo(Level.V0_6);
      purgeAndRemoveRows(store);
      assertThat(awaited()).contains("fixed_entity");

      String plain = yaml.replace("fixed_entity: true", "fixed_entity: false");
      submit(
          new Command.Apply(
              DefinitionParser.parse(List.of(new SourceFile("t.yaml", plain))), null));
      purgeAndRemoveRows(store);
      assertThat(awaited()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "string, cust-4711, 0, true",
    "long, 48151623, 20000, true",
    "string, 481516, 0, true",
    "long, 481516, 20000, false",
    "string, 481516, 20000, false",
    "long, 4711, 0, false",
    "string, bob, 0, false",
  })
  void aKeyInAnUndeclaredFieldHoldsItUpUnlessThatMayWellBeChance(
      String type, String key, int otherValues, boolean isHeld, @TempDir Path folder) {
    defineSales(type);
    try (Storage storage = new Storage(16 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, followingTheRegistry(), _ -> {})) {
      RowBatch.Builder rows = RowBatch.builder(registry.catalog().table("sales").schema());
      for (int id = 0; id <= otherValues; id++) {
        String value = id == 0 ? key : Integer.toString(100_000 + id);
        Row row = new Row(1).entity(EntityKey.of(1)).time(START).id(id);
        rows.add(type.equals("long") ? row.set(0, Long.parseLong(value)) : row.setString(0, value));
      }
      write(store, sales(rows));
      erase(EntityKey.of(key));

      purgeAndRemoveRows(store);

      if (isHeld) {
        assertThat(awaited()).contains("payer of sales");
        Obstacles obstacles = obstaclesOf(onlyNode(store));
        long through = registry.catalog().purges().latest().through();
        assertThat(obstacles.surveyAgain(through, true).holds()).hasSize(1);
        apply(SALES.formatted("{type: %s, key_of: none}".formatted(type)));
        assertThat(obstacles.surveyAgain(through, true).holds()).isEmpty();
        purgeAndRemoveRows(store);
      }
      assertThat(awaited()).isNull();
    }
  }

  @Test
  void aRowFromAfterTheErasureHoldsNothingUp(@TempDir Path folder) {
    defineSales("string");
    erase(EntityKey.of("cust-4711"));
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, followingTheRegistry(), _ -> {})) {
      Row later = new Row(1).entity(EntityKey.of(1)).time(registry.time() + 1).id(1);
      RowBatch.Builder rows = RowBatch.builder(registry.catalog().table("sales").schema());
      write(store, sales(rows.add(later.setString(0, "cust-4711"))));

      purgeAndRemoveRows(store);

      assertThat(awaited()).isNull();
    }
  }

  @Test
  void theLeaderBoundsAnErasureWhoseShardsDidNotAnswerItsCall(@TempDir Path folder) {
    defineSales("string");
    TableSchema taps = registry.catalog().table("taps").schema();
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      for (long ahead : List.of(5 * Times.MINUTE, 50 * Times.MINUTE)) {
        Row row = new Row(0).entity(EntityKey.of(4711)).time(START + ahead).id(1);
        write(
            store,
            ShardWrite.streamed(taps.id(), RowBatch.builder(taps).add(row).build(), List.of()));
        if (registry.catalog().allErasures().isEmpty()) {
          erase(4711);
        }
      }
      assertThat(marksThrough()).isGreaterThan(START + 50 * Times.MINUTE);
      registry.apply(
          new Proposal(
              START + Times.MINUTE, Actor.CLUSTER, null, new Command.Tick(List.of()), level));

      InvocationHandler node = onlyNode(store);
      InvocationHandler leader =
          (proxy, method, arguments) ->
              method.getName().equals("isLeader") ? true : node.invoke(proxy, method, arguments);
      try (var _ = new LateBounds(stub(Timeline.class, leader), callsOf(node))) {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> marksThrough() == START + 5 * Times.MINUTE);
      }
    }
  }

  private long marksThrough() {
    return registry.catalog().allErasures().getLast().through(Times.NEVER);
  }

  private void defineSales(String payer) {
    level = Level.V0_7;
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    submit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    apply(SALES.formatted(payer));
  }

  private void apply(String yaml) {
    submit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null));
  }

  private ShardWrite sales(RowBatch.Builder rows) {
    return ShardWrite.streamed(registry.catalog().table("sales").id(), rows.build(), List.of());
  }

  private Loads followingTheRegistry() {
    return Loads.withRemovals(
        id -> registry.catalog().loadStates(id),
        id -> registry.catalog().erased(id),
        Loads.NONE::cutoffs);
  }

  @Test
  void aMalformedRecordThatIsFiledAsAPurgeBeginsHoldsItsKeyUp(@TempDir Path folder) {
    duringTheSurvey.add(recordOfAnErasedKey().whole());

    purgeNow(folder);

    assertThat(awaited()).contains("rejects without an entity");
  }

  @Test
  void ifItIsDiscardedAtOnceALaterPurgeRemovesIt(@TempDir Path folder) {
    Filings record = recordOfAnErasedKey();
    duringTheSurvey.addAll(List.of(record.whole(), record.removal()));

    purgeNow(folder);

    assertThat(awaited()).isNull();
    assertThat(purgesBegun).isEqualTo(2);
  }

  @Test
  void oneWithoutItsContentIsNoObstacle(@TempDir Path folder) {
    duringTheSurvey.add(recordOfAnErasedKey().withheld());

    purgeNow(folder);

    assertThat(awaited()).isNull();
    assertThat(purgesBegun).isEqualTo(1);
  }

  @Test
  void oneWhoseWriteStallsThroughAWholePurgeIsFoundByTheNext(@TempDir Path folder) {
    Filings record = recordOfAnErasedKey();
    ShardWrite stalled = record.whole();
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      purgeAndRemoveRows(store);
      assertThat(awaited()).isNull();

      write(store, stalled);
      purgeAndRemoveRows(store);

      boolean isKept = !ErasedRejects.heldUp(store, registry.catalog(), registry.time()).isEmpty();
      assertThat(isKept && awaited() == null)
          .as("shows purged while a reject has the key")
          .isFalse();

      write(store, record.removal());
      purgeAndRemoveRows(store);
      assertThat(awaited()).isNull();
      purgeAndRemoveRows(store);
      assertThat(purgesBegun).isEqualTo(3);
    }
  }

  @Test
  void oneThatANodeAwaitsAtTheLastLookKeepsThePurgeFromEnding(@TempDir Path folder) {
    atTheLastLook.add(recordOfAnErasedKey().whole());

    purgeNow(folder);

    assertThat(atTheLastLook).isEmpty();
    assertThat(awaited()).contains("rejects without an entity");
  }

  @Test
  void theAnnexKeepsNoPurgedKeyInAnOldGateResult(@TempDir Path folder) throws IOException {
    level = Level.V0_4;
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    submit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    String yaml =
        """
        sources: [{name: taps, team: t, entity: borrower, id: i, time: t, feed: batch}]
        views: [{name: bureau, version: 1, team: t, entity: borrower, time: t, features: {n: long}}]
        gates: [{model: risk, team: t, checks: {recorded: [review]}}]
        """;
    submit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null));
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      annexAResultThatNames("entity 4711", store);
      assertThat(pagesIn(store)).contains("entity 4711");
      upgradeTo(Level.V0_5);

      erase(4711);
      purgeAndRemoveRows(store);

      boolean isKept = pagesIn(store).contains("entity 4711");
      assertThat(isKept && awaited() == null)
          .as("shows purged while the annex has the key")
          .isFalse();
      assertThat(awaited()).contains("gate result");

      erase(4712);
      purgeAndRemoveRows(store);
      assertThat(awaited()).isNull();
    }
  }

  /** A result drops the key as it is made, so this writes the page's JSON as 0.4.0 did. */
  private void annexAResultThatNames(String entity, ShardStore store) throws IOException {
    String model = "{name: risk, team: t, features: ['bureau@v1:n'], model: {kind: external}}";
    submit(
        new Command.RegisterModel(
            ModelParser.parse(new SourceFile("m.yaml", model), null, registry.catalog())));
    String evidence = "it can't be measured: a label at 2025-03-01T00:00:00Z has no value";
    submit(new Command.RecordResult("risk", 1, "review", false, evidence));
    Change result = new Change.AddGateResult(registry.catalog().model("risk").results().getFirst());
    String json =
        jsonOf(ChangeFormat.encode(List.of(result))).replace("a label", "the label of " + entity);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(1);
    try (var zipped = new GZIPOutputStream(bytes)) {
      zipped.write(json.getBytes(UTF_8));
    }
    String digest = Sha256.hex(bytes.toByteArray());
    TableSchema pages =
        TableSchema.source(
            TableSchema.ANNEX_ID,
            "(annex pages)",
            "digest",
            List.of(new Field("base64", FieldType.STRING)));
    Row page =
        new Row(1)
            .entity(EntityKey.of(digest))
            .time(0)
            .id(0)
            .setString(0, Base64.getEncoder().encodeToString(bytes.toByteArray()));
    write(
        store,
        ShardWrite.streamed(pages.id(), RowBatch.builder(pages).add(page).build(), List.of()));
    submit(
        new Command.MoveToAnnex(0, List.of(new Change.AnnexResults(digest, "risk", List.of(0)))));
    assertThat(registry.catalog().model("risk").results().getFirst().annex()).isEqualTo(digest);
  }

  /** Each is small enough for one row. */
  private String pagesIn(ShardStore store) throws IOException {
    List<String> pages = new ArrayList<>();
    store.scan(
        TableSchema.ANNEX_ID,
        TimeRange.ALL,
        Sight.at(store.readableAt(), Loads.NONE),
        row -> pages.add(String.valueOf(row.value(0))));
    StringBuilder all = new StringBuilder();
    for (String page : pages) {
      all.append(jsonOf(Base64.getDecoder().decode(page)));
    }
    return all.toString();
  }

  private static String jsonOf(byte[] page) throws IOException {
    try (var json = new GZIPInputStream(new ByteArrayInputStream(page, 1, page.length - 1))) {
      return new String(json.readAllBytes(), UTF_8);
    }
  }

  private void upgradeTo(Level next) {
    level = next;
    submit(new Command.ReportLevels(Map.of("a", level.number())));
    submit(new Command.RaiseLevel(level.number()));
  }

  private void write(ShardStore store, ShardWrite write) {
    submit(new Command.Tick(List.of()));
    store.apply(store.position() + 1, registry.time(), write);
    store.advance(registry.time());
  }

  private void purgeAndRemoveRows(ShardStore store) {
    purgeNow(store);
    store.advance(registry.time());
    Purge purge = registry.catalog().purges().latest();
    Removals removals = new Removals(registry.catalog(), purge, store);
    store.purge(
        new PurgeOrder(
            purge.instant(), removals, Map.of(), _ -> LocalNeed.EVERYTHING, _ -> false, () -> {}));
  }

  private Filings recordOfAnErasedKey() {
    level = Level.V0_5;
    List<NodeRecord> founders = List.of(new NodeRecord("a", "localhost", 1, "a", false));
    submit(new Command.CreateCluster("test", 1, 1, founders, "0".repeat(64)));
    String yaml =
        "sources: [{name: taps, team: t, entity: borrower, id: i, time: t, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z, kafka: {brokers: 'localhost:1', topic: taps}}]";
    submit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null));
    erase(4711);
    return new Filings(registry.catalog().table("taps").id(), START, "{\"borrower\": 4711, \"i");
  }

  /** The node says at once that it is clean. */
  private void purgeNow(Path folder) {
    try (Storage storage = new Storage(1 << 20, 1, SegmentHook.NONE);
        ShardStore store = storage.open(folder, Loads.NONE, _ -> {})) {
      purgeNow(store);
    }
  }

  private void purgeNow(ShardStore store) {
    InvocationHandler node = onlyNode(store);
    Timeline timeline = stub(Timeline.class, node);
    Transport clean =
        stub(
            Transport.class,
            (_, _, arguments) -> {
              boolean isLastLook =
                  Stream.of(arguments)
                      .anyMatch(
                          one ->
                              one instanceof byte[] ask
                                  && new String(ask, UTF_8)
                                      .toUpperCase(Locale.ROOT)
                                      .contains("LAST_LOOK"));
              if (isLastLook && !atTheLastLook.isEmpty()) {
                write(store, atTheLastLook.remove());
              }
              return completedFuture(Json.bytes(NodePurge.Standing.CLEAN));
            });
    var calls = new PurgeCalls(clean, timeline, null, null, null, () -> {});
    try (var purges =
        new PurgeCoordinator(
            timeline,
            calls,
            obstaclesOf(node),
            new KeysInRows(timeline, stub(Shards.class, node), callsOf(node)),
            null,
            new SimpleMeterRegistry())) {
      purges.purgeNow();
    }
  }

  private String awaited() {
    return PurgeCoordinator.awaitedBy(
        registry.catalog().allErasures().getLast(), registry.catalog());
  }

  private void publishALoadThatChanges(String key) {
    String yaml =
        "sources: [{name: taps, team: t, entity: borrower, id: i, time: t, feed: batch, fields: {n: long}}]";
    submit(
        new Command.Apply(DefinitionParser.parse(List.of(new SourceFile("t.yaml", yaml))), null));
    TimeRange day = new TimeRange(START - Times.DAY, START);
    var begin = new Command.BeginLoad("taps", LoadState.Kind.LOAD, day, null, List.of(), null);
    long id = submit(begin).as(Result.LoadChanged.class).id();
    submit(new Command.SealLoad(id));
    var example = new LoadReport.Example(key, day.from(), "1", "2");
    LoadReport report =
        LoadReport.EMPTY.withFields(
            List.of(new LoadReport.FieldDifference("n", 1, List.of(example))));
    submit(new Command.PublishLoad(id, registry.time(), report, 1, true));
  }

  private void erase(long key) {
    erase(EntityKey.of(key));
  }

  private void erase(EntityKey key) {
    submit(Command.Erase.of(registry.catalog().cluster(), "borrower", key, "asked", 0));
  }

  private Purge survey(ShardStore store) {
    InvocationHandler node = onlyNode(store);
    return obstaclesOf(node)
        .survey(stub(Timeline.class, node).barrier().join(), /* areSettled= */ true);
  }

  private InvocationHandler onlyNode(ShardStore store) {
    var placement = new ShardPlacement(0, List.of("a"), List.of(), List.of(), List.of());
    return (_, method, arguments) ->
        switch (method.getName()) {
          case "catalog", "currentCatalog" ->
              registry.catalog().with(List.of(new Change.PutPlacement(placement)));
          case "shardMap" -> ShardMap.of(1);
          case "now", "time" -> registry.time();
          case "barrier" -> {
            submit(new Command.Tick(List.of()));
            store.advance(registry.time());
            yield completedFuture(registry.time());
          }
          case "submit" -> {
            while (arguments[2] instanceof Command.BeginPurge && !duringTheSurvey.isEmpty()) {
              submit(new Command.Tick(List.of()));
              store.apply(store.position() + 1, registry.time(), duringTheSurvey.remove());
            }
            yield completedFuture(submit((Command) arguments[2]));
          }
          case "isLeader" -> false;
          case "watch" -> null;
          case "liveNodes" -> Set.of("a");
          case "local" -> store;
          case "awaitReadable" -> completedFuture(store);
          default -> throw new UnsupportedOperationException(method.getName());
        };
  }

  private Obstacles obstaclesOf(InvocationHandler node) {
    Timeline timeline = stub(Timeline.class, node);
    Shards shards = stub(Shards.class, node);
    ShardCalls calls = callsOf(node);
    return new Obstacles(timeline, calls, new Annex(timeline, shards, calls, workers));
  }

  private ShardCalls callsOf(InvocationHandler node) {
    Timeline timeline = stub(Timeline.class, node);
    Shards shards = stub(Shards.class, node);
    ClusterIdentity identity = ClusterIdentity.generate(List.of(), 1, 1, "", false);
    return new ShardCalls(
        LocalNode.of(identity, "a", new NodeAddress("127.0.0.1", 1), "127.0.0.1", ""),
        stub(Transport.class, (_, _, _) -> null),
        timeline,
        shards,
        workers,
        new Accounts(new SimpleMeterRegistry()));
  }

  private static <T> T stub(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }

  private Result submit(Command command) {
    purgesBegun += command instanceof Command.BeginPurge ? 1 : 0;
    long time = Math.max(START, registry.time() + 1);
    return registry
        .apply(new Proposal(time, Actor.CLUSTER, null, command, level))
        .result(Result.class);
  }
}
