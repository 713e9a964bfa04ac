package dev.furrow.registry;

import static dev.furrow.registry.Harness.ADMIN;
import static dev.furrow.registry.Harness.LENDING;
import static dev.furrow.registry.Harness.applying;
import static dev.furrow.registry.Harness.gate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.AuditEntry;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.ViewId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessTest {
  private final Harness cluster = Harness.lending();

  private List<Command> changesToWhatCardsOwns() {
    cluster.promoteNew("spend@v1:purchases_1h");
    cluster.promoteNew("spend@v1:purchases_1h");
    return List.of(
        applying(LENDING.replace("total_90d", "another")),
        applying(gate("recorded: [load_test, more]")),
        Harness.registering("spend@v1:total_30d"),
        cluster.promoting(1),
        Harness.rollingBack(null, true),
        new Command.RecordGateRun("risk", 1, 1, 0, List.of()),
        new Command.OverrideLag("risk", Duration.ofHours(1), Duration.ofHours(1), "why"),
        new Command.StopView(ViewId.parse("spend@v1"), true, null),
        new Command.ResumeView(ViewId.parse("spend@v1"), null));
  }

  @Test
  void aChangeNeedsBothTheTeamAndTheRole() {
    Actor stranger = cluster.token("ann", "loans", Role.WRITER, Role.MODEL_OWNER);
    Actor reader = cluster.token("bo", "cards", Role.READER, Role.SCORER);
    Actor owner = cluster.token("cy", "cards", Role.MODEL_OWNER);
    for (Command command : changesToWhatCardsOwns()) {
      cluster.refused(ErrorCode.FORBIDDEN, stranger, command);
      cluster.refused(ErrorCode.FORBIDDEN, reader, command);
      assertThat(Registry.preview(cluster.catalog(), cluster.now() + 1, owner, command).result())
          .isNotInstanceOf(Result.Refused.class);
    }
  }

  @Test
  void aTeamCannotTakeOverWhatAnotherOwnsByNamingItself() {
    cluster.register("spend@v1:purchases_1h");
    Actor stranger = cluster.token("ann", "loans", Role.WRITER, Role.MODEL_OWNER);
    String view =
        "views: [{name: spend, version: %d, team: loans, source: events, features: {n: {agg: count, window: 1h}}}]";
    String model =
        "{name: risk, team: loans, features: ['spend@v1:total_30d'], model: {kind: external}}";
    Stream.of(
            applying(view.formatted(1)),
            applying(view.formatted(2)),
            applying(LENDING.replace("team: platform", "team: loans")),
            applying(gate("recorded: [x]").replace("cards", "loans")),
            new Command.RegisterModel(
                ModelParser.parse(new SourceFile("m.yaml", model), null, Catalog.EMPTY)))
        .forEach(command -> cluster.refused(ErrorCode.FORBIDDEN, stranger, command));
  }

  @Test
  void onlyATablesWritersLoadIt() {
    long id = cluster.begin("events", LoadState.Kind.PATCH, 0, 0);
    Actor stranger = cluster.token("ann", "cards", Role.WRITER);
    cluster.refused(
        ErrorCode.FORBIDDEN,
        stranger,
        new Command.BeginLoad(
            "events", LoadState.Kind.PATCH, TimeRange.ALL, null, List.of(), null));
    cluster.refused(ErrorCode.FORBIDDEN, stranger, new Command.AbandonLoad(id));
    cluster.run(cluster.token("bo", "platform", Role.WRITER), new Command.AbandonLoad(id));
  }

  @Test
  void tokensAndNodesAreForAdministratorsAndCutsForNobody() {
    Actor owner = cluster.token("ann", "admin", Role.WRITER, Role.MODEL_OWNER, Role.APPROVER);
    Stream.of(
            new Command.CreateToken("x", "t", List.of(Role.READER), "h"),
            new Command.RevokeToken("admin", null),
            new Command.DrainNode("a", true),
            new Command.RemoveNode("a"))
        .forEach(command -> cluster.refused(ErrorCode.FORBIDDEN, owner, command));
    cluster.refused(ErrorCode.FORBIDDEN, ADMIN, new Command.Tick(List.of()));
    cluster.refused(
        ErrorCode.FORBIDDEN, ADMIN, new Command.PublishBackfill(ViewId.parse("spend@v1"), 3));
  }

  @Test
  void aRevokedTokenChangesNothingAndKeepsItsName() {
    Actor owner = cluster.token("ann", "cards", Role.MODEL_OWNER);
    assertThat(cluster.catalog().authenticate(Token.hashOf("ann"), cluster.now())).isEqualTo(owner);
    cluster.run(new Command.RevokeToken("ann", "left"));

    assertThat(cluster.catalog().authenticate(Token.hashOf("ann"), cluster.now())).isNull();
    assertThat(cluster.catalog().audit().getLast())
        .isEqualTo(
            new AuditEntry(cluster.now(), "admin", "admin", "revoke_token", "ann", "", "left"));
    cluster.refused(ErrorCode.UNAUTHENTICATED, owner, Harness.registering("spend@v1:total_30d"));
    cluster.refused(new Command.CreateToken("ann", "cards", List.of(Role.READER), "new"));
  }

  @Test
  void theLastAdministratorStays() {
    cluster.refused(new Command.RevokeToken("admin", null));
    cluster.run(
        cluster.token("ops", "platform", Role.ADMINISTRATOR),
        new Command.RevokeToken("admin", null));
    assertThat(cluster.catalog().authenticate(Token.hashOf("first"), cluster.now())).isNull();
  }

  @Test
  void aTokenStopsWorkingWhenItExpires() {
    List<Role> roles = List.of(Role.ADMINISTRATOR);
    cluster.run(new Command.CreateToken("temp", "ops", roles, "hash", Duration.ofSeconds(2), null));
    long end = cluster.now() + 2 * Times.SECOND;
    Actor temp = new Actor("temp", "ops", Set.copyOf(roles));
    assertThat(cluster.catalog().authenticate("hash", end - 1)).isEqualTo(temp);
    assertThat(cluster.catalog().authenticate("hash", end)).isNull();
    assertThat(
            cluster
                .refused(ErrorCode.REFUSED, temp, new Command.RevokeToken("admin", null))
                .message())
        .contains("does not expire");

    cluster.clock = end;
    cluster.refused(ErrorCode.UNAUTHENTICATED, temp, new Command.RevokeToken("temp", null));
    cluster.refused(
        ErrorCode.BAD_INPUT,
        Harness.ADMIN,
        new Command.CreateToken("none", "ops", roles, "other", Duration.ZERO, null));
  }
}
