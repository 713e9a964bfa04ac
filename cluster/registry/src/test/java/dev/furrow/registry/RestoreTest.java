package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.ChangeFormat;
import dev.furrow.catalog.Restores;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Readers;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.models.Alias;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Erasure;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Json;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoreTest {
  private static final Command.CreateCluster CREATE =
      new Command.CreateCluster(
          "new", 2, 1, List.of(new NodeRecord("only", "host", 1, "", false)), "1".repeat(64));

  private final Harness origin = Harness.lending();

  @Test
  void aLargeCatalogArrivesWholeThoughEveryEntryIsRepeated() {
    for (int note = 0; note < 10_000; note++) {
      origin.run(new Command.Note("note", "number " + note, "", null));
    }
    Catalog backup = origin.catalog();

    Registry registry = restore(backup, origin.now());

    Catalog catalog = registry.catalog();
    assertThat(catalog.audit().subList(0, backup.audit().size())).isEqualTo(backup.audit());
    assertThat(catalog.audit()).hasSize(backup.audit().size() + 4);
    assertThat(catalog.gaps())
        .extracting(gap -> gap.latest().range())
        .containsExactly(
            new TimeRange(
                Times.parse("2027-01-01T00:00:00Z"), catalog.cluster().lost().getFirst().to()));
    assertThat(catalog.tables()).isEqualTo(backup.tables());
    assertThat(catalog.nodes()).isEqualTo(CREATE.founders());
    assertThat(List.of(registry.position(0), registry.position(1))).containsExactly(5L, 0L);
  }

  @Test
  void aSecondRestoreRemembersTheFirstGap() {
    long firstBackup = origin.now();
    Registry first = restore(origin.catalog(), firstBackup);

    Registry second = restore(first.catalog(), first.time());

    assertThat(second.catalog().cluster().lost())
        .extracting(TimeRange::from)
        .containsExactly(firstBackup + 1, first.time() + 1);
  }

  @Test
  void aRecoveryFromOneDiskMarksWhatMayBeLostAndStopsNoScore() {
    long last = origin.now();
    origin.run(Actor.CLUSTER, new Command.RecoverRegistry(last - Times.SECOND, "two disks burned"));

    Catalog catalog = origin.catalog();
    assertThatThrownBy(() -> catalog.cluster().requireKnown(last)).hasMessageContaining("history");
    assertThat(catalog.gaps())
        .hasSameSizeAs(catalog.tables())
        .allSatisfy(gap -> assertThat(gap.latest().accepted()).isEqualTo(gap.latest().range()));
  }

  @ParameterizedTest
  @CsvSource({"burned,admin,ops", "'burned; token: ops.',ops,admin", "'token: leaver',admin,ops"})
  void afterARecoveryOneTokenWorksUntilItIsConfirmed(String word, String works, String waits) {
    for (var holder : Map.of("ops", Role.ADMINISTRATOR, "leaver", Role.READER).entrySet()) {
      String name = holder.getKey();
      origin.run(
          new Command.CreateToken(name, "cards", List.of(holder.getValue()), Token.hashOf(name)));
    }
    Predicate<String> isRefused =
        name -> origin.catalog().isSuspended(origin.catalog().findToken(name).hash());

    origin.internal(new Command.RecoverRegistry(origin.now(), word));

    assertThat(Stream.of(works, waits, "leaver").filter(isRefused))
        .containsExactly(waits, "leaver");
    assertThat(origin.catalog().restores().problemAt(origin.now()))
        .contains("erasures", "confirm-restore");
    origin.run(new Command.ConfirmRestore("all is repeated"));
    assertThat(List.of(works, waits, "leaver")).noneMatch(isRefused);
  }

  @Test
  void noLoadTakesTheIdOfOneThatARecoveryLost() {
    long lost = Harness.lending().begin("events", LoadState.Kind.PATCH, 0, 1);
    Harness survivor = Harness.lending();
    survivor.run(Actor.CLUSTER, new Command.RecoverRegistry(survivor.now(), "two disks burned"));

    long next = survivor.begin("events", LoadState.Kind.PATCH, 0, 1);

    assertThat(survivor.catalog().findLoad(lost)).isNull();
    assertThat(survivor.catalog().load(next).id()).isEqualTo(next);
    assertThat(survivor.begin("events", LoadState.Kind.PATCH, 0, 1)).isEqualTo(next + 1);
  }

  @Test
  void noVersionTakesTheNumberOfOneThatARecoveryLost() {
    int lost = Harness.lending().register("spend@v1:total_30d");
    Harness survivor = Harness.lending();
    survivor.run(Actor.CLUSTER, new Command.RecoverRegistry(survivor.now(), "two disks burned"));

    assertThat(survivor.register("spend@v1:purchases_1h"))
        .as("the number of a lost version")
        .isNotEqualTo(lost);
  }

  @Test
  void aLostVersionsReviewPassesNothingAndRollbacksCrossTheSkippedNumbers() {
    origin.load("bureau@v1", LoadState.Kind.LOAD, Harness.daysAgo(60), Harness.START);
    int kept = origin.promoteNew("bureau@v1:score");
    origin.internal(new Command.RecoverRegistry(origin.now(), "two disks burned"));
    origin.run(new Command.ConfirmRestore("nothing followed"));

    int next = origin.promoteNew("bureau@v1:score");

    origin.refused(ErrorCode.NOT_FOUND, Harness.ADMIN, Harness.passing(kept + 1, "load_test"));
    assertThat(origin.register("bureau@v1:score")).isEqualTo(next + 1);
    origin.run(Harness.rollingBack(null, false));
    assertThat(origin.catalog().model("risk").alias(Alias.CHAMPION).version()).isEqualTo(kept);
  }

  @Test
  void aRestoreRepeatsNoNumberOfTheOriginalOrOfAnEarlierRestore() {
    origin.register("spend@v1:total_30d");
    Catalog backup = origin.catalog();
    long time = origin.now();

    List<List<Long>> numbers =
        Stream.of(
                origin.registry, restore(backup, time), restore(backup, time, 2 * Times.HOUR, null))
            .map(RestoreTest::nextNumbers)
            .toList();

    for (int kind = 0; kind < numbers.getFirst().size(); kind++) {
      int index = kind;
      assertThat(numbers).extracting(each -> each.get(index)).doesNotHaveDuplicates();
    }
  }

  @Test
  void aRestoreThatRelease030LoggedAppliesAsItDid() {
    Registry unknown = restore(plan(origin.catalog(), origin.now(), null), Level.V0_3);
    origin.apply(Harness.gate("recorded: [review]"));
    Registry gated = restore(plan(origin.catalog(), origin.now(), null), Level.V0_3);
    run(gated, Harness.applying(Harness.gate("recorded: [review, fairness]")));

    assertThat(List.of(register(unknown), register(unknown))).containsExactly(1L, 2L);
    assertThat(register(gated)).isGreaterThan(1_000_000);
    assertThat(gated.catalog().restores()).isEqualTo(Restores.NONE);
  }

  @Test
  void aVersionWhoseFailureMayBeLostIsPromotedOnlyOnceAnAdministratorConfirms() {
    origin.load("bureau@v1", LoadState.Kind.LOAD, Harness.daysAgo(60), Harness.START);
    origin.apply(Harness.gate("recorded: [review]"));
    Actor owner = origin.token("owner", "cards", Role.MODEL_OWNER, Role.WRITER);
    int version = origin.register("bureau@v1:score");
    origin.run(Harness.passing(version, "review"));
    Registry restored = restore(origin.catalog(), origin.now());
    Command confirm = new Command.ConfirmRestore("checked");

    assertThat(restored.apply(restored.time(), owner, null, confirm).result())
        .asString()
        .contains("FORBIDDEN");
    assertThat(run(restored, new Command.ConfirmRestore(" ")).changes()).isEmpty();
    assertThat(run(restored, origin.promoting(version)).result())
        .asString()
        .contains("was not promoted", "furrow confirm-restore");

    long confirmed = run(restored, confirm).time();

    assertThat(run(restored, confirm).changes()).isEmpty();
    assertThat(run(restored, origin.promoting(version)).result()).isInstanceOf(Result.Moved.class);
    assertThat(restored.catalog().restores().unconfirmedAt(confirmed - 1)).isNotNull();
  }

  @Test
  void theOnlyAdministratorWhoCanConfirmIsNotRevoked() {
    Registry restored = restore(origin.catalog(), origin.now());
    Actor founder = restored.catalog().authenticate(CREATE.administratorHash(), 0);
    Command revoke = new Command.RevokeToken(founder.name(), null);

    assertThat(restored.apply(restored.time(), founder, null, revoke).result())
        .asString()
        .contains("last administrator");
    restored.apply(restored.time(), founder, null, new Command.ConfirmRestore("checked"));
    assertThat(restored.apply(restored.time(), founder, null, revoke).changes()).isNotEmpty();
  }

  @Test
  void theWordForOneBackupDoesNotConfirmTheRestoreThatItInherits() {
    Registry first = restore(origin.catalog(), origin.now());

    Registry second = restore(plan(first.catalog(), first.time(), "a move"), Level.NEWEST);

    assertThat(second.catalog().restores().unconfirmedAt(second.time()))
        .isEqualTo(first.catalog().restores().all().getFirst());
    run(second, new Command.ConfirmRestore("checked"));
    assertThat(second.catalog().restores().unconfirmedAt(second.time())).isNull();
  }

  @Test
  void noNewModelTakesTheNumberOfOneThatARestoreLost() {
    Registry restored = restore(origin.catalog(), origin.now());

    assertThat(register(restored))
        .as("the first version of a model that the backup never heard of")
        .isNotEqualTo(register(origin.registry));
  }

  @Test
  void aRestoreKeepsTheKeysOfChangesThatTheBackupHasAndOfNoLaterOne() {
    Command register = Harness.registering("spend@v1:total_30d");
    Result first = origin.submit(Harness.ADMIN, "before", register).result();
    Catalog backup = origin.catalog();
    long time = origin.now();
    origin.submit(Harness.ADMIN, "after", register);
    Outcome listed =
        origin.registry.apply(time, Actor.CLUSTER, null, new Command.ListAnswers(time));

    Registry restored =
        restore(backup, time, Times.HOUR, listed.result(Result.Answers.class).encoded());

    assertThat(restored.apply(time, Harness.ADMIN, "before", register).result()).isEqualTo(first);
    assertThat(restored.apply(time, Harness.ADMIN, "after", register).changes()).isNotEmpty();
  }

  /** Of a version, a load and a gap. */
  private static List<Long> nextNumbers(Registry registry) {
    int events = registry.catalog().table("events").id();
    TimeRange day = new TimeRange(Harness.daysAgo(2), Harness.daysAgo(1));
    run(registry, new Command.BeginLoad("events", LoadState.Kind.LOAD, day, null, List.of(), null));
    if (registry.catalog().gaps().isEmpty()) {
      var lost = new Command.OpenGap(events, "lost", Gap.Cause.RETENTION, day, day.to(), "");
      registry.apply(registry.time(), Actor.CLUSTER, null, lost);
    }
    Catalog catalog = registry.catalog();
    return List.of(register(registry), catalog.loads().getLast().id(), catalog.lastGapId());
  }

  private static long register(Registry registry) {
    return run(registry, Harness.registering("spend@v1:total_30d"))
        .result(Result.Registered.class)
        .version();
  }

  private static Outcome run(Registry registry, Command command) {
    return registry.apply(registry.time(), Harness.ADMIN, null, command);
  }

  @Test
  void aRecoveryDoubtsLoadedRangesUntilTheyAreLoadedAgainAndRowsThatWereDatedAhead() {
    TimeRange day = new TimeRange(Harness.daysAgo(2), Harness.daysAgo(1));
    origin.load("bureau@v1", LoadState.Kind.LOAD, day.from(), day.to());
    long before = origin.now();
    long recovered = origin.internal(new Command.RecoverRegistry(before, "burned")).time();
    origin.load("bureau@v1", LoadState.Kind.LOAD, day.from(), day.to());

    TableHistory bureau = origin.catalog().history(origin.catalog().table("bureau@v1").id());
    assertThat(bureau.losses(before).isEmpty()).isTrue();
    assertThat(bureau.losses(recovered).refused().isEmpty()).isTrue();
    assertThat(bureau.losses(recovered).all().ranges())
        .containsExactly(new TimeRange(day.from(), recovered + Times.HOUR));
    assertThat(bureau.losses(origin.now()).all().ranges())
        .containsExactly(new TimeRange(day.to(), recovered + Times.HOUR));
  }

  @Test
  void aHoleBetweenLoadsIsFoundWithinARecoverysGap() {
    origin.load("bureau@v1", LoadState.Kind.LOAD, Harness.daysAgo(4), Harness.daysAgo(3));
    origin.internal(new Command.RecoverRegistry(origin.now(), "two disks burned"));

    origin.load("bureau@v1", LoadState.Kind.LOAD, Harness.daysAgo(2), Harness.daysAgo(1));

    assertThat(origin.catalog().gaps().getLast().cause()).isEqualTo(Gap.Cause.UNLOADED);
  }

  @Test
  void aRecoveryThatAnEarlierBuildLoggedAppliesAsItDid() {
    String logged = "{\"type\":\"RecoverRegistry\",\"after\":\"%s\",\"reason\":\"burned\"}";
    origin.internal(
        Json.MAPPER.readValue(logged.formatted(Times.format(origin.now())), Command.class));

    assertThat(origin.catalog().gaps())
        .extracting(Gap::id, Gap::cause)
        .containsExactly(tuple(1L, Gap.Cause.RESTORE));
    assertThat(origin.register("spend@v1:total_30d")).isEqualTo(1);
    assertThat(origin.begin("events", LoadState.Kind.PATCH, 0, 1)).isEqualTo(1_000_001);
  }

  /** The survivor can't know whether the table got its first rows over HTTP in the lost time. */
  @Test
  void aRecoveryMarksATableWithATopicToo() {
    Harness survivor = new Harness();
    survivor.apply(
        """
        sources: [{name: fed, team: risk, entity: k, id: id, time: at, fields: {amount: long},
                   watermark: caught_up, kafka: {brokers: 'localhost:9092', topic: fed}}]""");
    survivor.run(Actor.CLUSTER, new Command.RecoverRegistry(survivor.now(), "two disks burned"));

    assertThat(survivor.catalog().gaps()).as("the gaps of a table with a topic").isNotEmpty();
  }

  /** The origin's catalog, with what was withdrawn at each of some later times. */
  private Catalog withdrawnAt(long... times) {
    List<Change> later = new ArrayList<>();
    for (long time : times) {
      later.add(new Change.AddErasure(Erasure.of(1, "borrower", EntityKey.of(7), time)));
      later.add(new Change.PutReaders(new Readers(Map.of("events", List.of()), time)));
      later.add(new Change.PutToken(origin.catalog().tokens().iterator().next().revoked(time)));
      later.add(new Change.AddAudit(new AuditEntry(time, "a", "b", "test", "c", "", null)));
    }
    return origin.catalog().with(later);
  }

  @Test
  void whatWasWithdrawnAfterALeapOfTimeCountsFromTheRestore() {
    long backup = origin.now();
    long now = backup + Times.HOUR;
    Catalog carried = withdrawnAt(now - Times.MINUTE, now + Times.DAY, now + 2 * Times.DAY);

    Catalog restored = restore(carried, backup).catalog();

    assertThat(restored.allErasures())
        .map(Erasure::at)
        .containsExactly(now - Times.MINUTE, now, now + 1);
    assertThat(restored.readers()).isEqualTo(new Readers(Map.of("events", List.of()), now));
    assertThat(restored.tokens())
        .filteredOn(one -> !one.active())
        .map(Token::revokedAt)
        .contains(now);
    assertThat(restored.audit()).map(AuditEntry::time).isSorted();
  }

  @Test
  void clocksThatAreBeforeTheBackupShortenNoErasure() {
    long erasedAt = origin.now() + Times.MINUTE;
    RestorePlan plan = plan(withdrawnAt(erasedAt), origin.now(), null);
    Registry registry = new Registry();
    long time = origin.now() - Times.DAY;
    for (int step = 0; !registry.catalog().created(); step++) {
      time += step == 3 ? 2 * Times.DAY : 1;
      registry.apply(time, Actor.CLUSTER, null, plan.next(registry.catalog(), time));
    }

    assertThat(registry.catalog().allErasures()).map(Erasure::at).containsExactly(erasedAt);
  }

  @Test
  void timeNeverGoesBackBehindTheBackup() {
    RestorePlan plan = plan(origin.catalog(), origin.now(), null);
    Registry registry = new Registry();
    registry.apply(origin.now() - Times.DAY, Actor.CLUSTER, null, plan.next(registry.catalog(), 0));

    Outcome early =
        registry.apply(
            origin.now() - Times.HOUR, Actor.CLUSTER, null, plan.next(registry.catalog(), 0));

    assertThat(early.result()).asString().contains("clocks are before the backup");
    assertThat(registry.catalog().created()).isFalse();
  }

  private static Registry restore(Catalog backup, long time) {
    return restore(backup, time, Times.HOUR, null);
  }

  private static Registry restore(
      Catalog backup, long time, long later, byte @Nullable [] answers) {
    RestorePlan plan = new RestorePlan(CREATE, backup, time, List.of(5L, 0L), answers, null);
    return restore(plan, time + later, Level.NEWEST);
  }

  private static RestorePlan plan(Catalog backup, long time, @Nullable String nothingLost) {
    return new RestorePlan(CREATE, backup, time, List.of(5L, 0L), null, nothingLost);
  }

  private static Registry restore(RestorePlan plan, Level level) {
    return restore(plan, Harness.START + Times.DAY, level);
  }

  private static Registry restore(RestorePlan plan, long time, Level level) {
    Registry registry = new Registry();
    while (!registry.catalog().created()) {
      Command next = plan.next(registry.catalog(), time);
      Command sent = Json.read(Json.bytes(next), Command.class);
      Proposal entry = new Proposal(time, Actor.CLUSTER, null, sent, level);
      registry.apply(entry).result(Result.Done.class);
      registry.apply(entry).result(Result.Done.class);
    }
    return registry;
  }

  @Test
  void changesThatFitNoCatalogAreRefusedAndDoNotStopTheLog() {
    Harness origin = Harness.lending();
    long id = origin.begin("events", LoadState.Kind.PATCH, 0, 1);
    byte[] withoutItsTable =
        ChangeFormat.encode(List.of(new Change.PutLoad(origin.catalog().load(id))));
    Registry registry = new Registry();
    Outcome outcome =
        registry.apply(1, Actor.CLUSTER, null, new Command.RestorePart(0, withoutItsTable));
    assertThat(outcome.result()).isInstanceOf(Result.Refused.class);
    assertThat(registry.catalog()).isSameAs(Catalog.EMPTY);
  }
}
