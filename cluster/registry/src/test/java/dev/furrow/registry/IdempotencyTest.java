package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static dev.furrow.registry.Harness.passing;
import static dev.furrow.registry.Harness.rollingBack;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.Level;
import dev.furrow.core.Times;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdempotencyTest {
  private static final String PURCHASES = "spend@v1:purchases_1h";

  private final Harness cluster = Harness.lending();

  @BeforeEach
  void promoteThreeVersions() {
    IntStream.range(0, 3).forEach(_ -> cluster.promoteNew(PURCHASES));
  }

  @Test
  void aRetriedMoveHappensOnceEvenAcrossASnapshot() {
    Result first = cluster.submit(ADMIN, "key", rollingBack(null, false)).result();
    Outcome retry =
        Registry.restore(cluster.registry.snapshot())
            .apply(0, ADMIN, "key", rollingBack(null, false));
    assertThat(retry.result()).isInstanceOf(Result.Moved.class).isEqualTo(first);
    assertThat(retry.changes()).isEmpty();
  }

  @Test
  void aRetryMayBringNewerWatermarks() {
    Result first = cluster.submit(ADMIN, "key", cluster.promoting(1)).result();
    cluster.clock += Times.SECOND;
    assertThat(cluster.submit(ADMIN, "key", cluster.promoting(1)).result())
        .isInstanceOf(Result.Moved.class)
        .isEqualTo(first);
  }

  @Test
  void aKeyIsBoundToItsRequestAndItsActor() {
    Actor owner = cluster.token("ann", "cards", Role.MODEL_OWNER);
    cluster.submit(ADMIN, "key", rollingBack(null, false));
    assertThatThrownBy(
            () -> cluster.submit(ADMIN, "key", rollingBack(1, false)).result(Result.class))
        .hasMessageContaining("different request");
    assertThat(
            cluster
                .submit(owner, "key", rollingBack(null, false))
                .result(Result.Moved.class)
                .version())
        .isEqualTo(1);
  }

  @Test
  void aLateDuplicateOfARefusedCommandDoesNotSucceed() {
    int version = cluster.register(PURCHASES);
    cluster.submit(ADMIN, "key", cluster.promoting(version));
    cluster.run(passing(version, "load_test"));
    assertThat(cluster.submit(ADMIN, "key", cluster.promoting(version)).result())
        .isInstanceOf(Result.Refused.class);
  }

  private Outcome rollBackBy(long deadline) {
    return rollBack(Times.NEVER, deadline);
  }

  private Outcome rollBack(long sentAt, long deadline) {
    Proposal sent =
        new Proposal(
            0,
            ADMIN,
            "key",
            rollingBack(null, false),
            Level.NEWEST,
            new Validity(sentAt, deadline));
    return cluster.registry.apply(Proposal.decode(sent.encode()));
  }

  @Test
  void aDeadlineStopsALateAttemptButNeitherItsRetryNorTheFirstAnswer() {
    long passed = cluster.now();
    Outcome late = rollBackBy(passed);
    assertThat(late.result()).isEqualTo(Result.Refused.TOO_LATE);
    assertThat(late.changes()).isEmpty();

    Result first = rollBackBy(passed + Times.SECOND).result(Result.Moved.class);
    assertThat(rollBackBy(passed).result()).isEqualTo(first);
  }

  @Test
  void anAttemptGivesWayToWhatWasDoneAfterItWasSent() {
    long sentAt = cluster.catalog().audit().getLast().time();
    cluster.run(
        ADMIN, new Command.OverrideLag("risk", Duration.ofHours(1), Duration.ofHours(1), "lag"));

    Outcome overtaken = rollBack(sentAt, Times.NEVER);
    assertThat(overtaken.result()).isEqualTo(Result.Refused.OVERTAKEN);
    assertThat(overtaken.changes()).isEmpty();

    long sentAgainAt = cluster.catalog().audit().getLast().time();
    cluster.token("unrelated", "cards", Role.READER);
    assertThat(rollBack(sentAgainAt, Times.NEVER).result()).isInstanceOf(Result.Moved.class);
  }

  @Test
  void aPersonsKeyOutlastsTheirUsernameAndAnUpgrade() {
    RememberedResults results = new RememberedResults();
    Result done = new Result.Done(1);
    results.add(requestOf("ann", "old", Level.V0_4).answered(done));
    results.add(requestOf("ann", "new", Level.V0_5).answered(done));

    assertThat(results.find(requestOf("ann", "old", Level.V0_5))).isEqualTo(done);
    assertThat(results.find(requestOf("anne", "new", Level.V0_5))).isEqualTo(done);
  }

  @Test
  void aWithdrawalIsKnownByWhatItsCallerSent() {
    Function<Command.From, String> fingerprint =
        from -> {
          Command withdrawal = new Command.Withdraw("risk", "shadow", null, null, from);
          return RememberedResults.Request.of(ADMIN, "key", withdrawal, Level.V0_4).fingerprint();
        };
    String ofTheLastRelease = fingerprint.apply(null);

    assertThat(fingerprint.apply(new Command.From(null, null))).isEqualTo(ofTheLastRelease);
    assertThat(fingerprint.apply(new Command.From(null, 3))).isEqualTo(ofTheLastRelease);
    assertThat(fingerprint.apply(new Command.From(1L, null))).isNotEqualTo(ofTheLastRelease);
  }

  private static RememberedResults.Request requestOf(String username, String key, Level level) {
    Actor person = new Actor(username + " oidc:4711", "cards", Set.of(Role.MODEL_OWNER));
    return RememberedResults.Request.of(person, key, rollingBack(null, false), level);
  }

  @Test
  void onlyTheNewestKeysAreKept() {
    Command undrain = new Command.DrainNode("a", false);
    List<Result> results =
        IntStream.rangeClosed(0, RememberedResults.CAPACITY)
            .mapToObj(key -> cluster.registry.apply(0, ADMIN, "key" + key, undrain).result())
            .toList();
    assertThat(cluster.registry.apply(0, ADMIN, "key1", undrain).result())
        .isEqualTo(results.get(1));
    assertThat(cluster.registry.apply(0, ADMIN, "key0", undrain).result())
        .isNotEqualTo(results.get(0));
  }
}
