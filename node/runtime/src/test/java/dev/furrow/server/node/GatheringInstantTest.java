package dev.furrow.server.node;

import static dev.furrow.core.Times.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.models.AliasMove;
import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.models.ModelVersion;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.ModelParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.Level;
import dev.furrow.registry.Command;
import dev.furrow.replication.Shards;
import dev.furrow.store.ShardStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class GatheringInstantTest {
  private static final String DEFINITIONS =
      """
      sources:
        - {name: by_card, entity: card, FED}
        - {name: by_shop, entity: shop, FED}
        - {name: by_phone, entity: phone, FED}
      views:
        - {name: card, source: by_card, COUNT}
        - {name: shop, source: by_shop, COUNT}
        - {name: phone, source: by_phone, COUNT}
      """
          .replace(
              "FED",
              "team: t, id: id, time: at, watermark: caught_up, complete_from: 2020-01-01T00:00:00Z")
          .replace("COUNT", "version: 1, team: t, features: {n: {agg: count, window: 1d}}");

  private PaperTimeline timeline;
  private GatheringInstant instants;
  private ModelVersion fraud;
  private ModelVersion phones;
  private long nanos;

  /** By the node's one copy. */
  private long applied;

  private static <T> T answering(Class<T> type, Function<Object[], Object> answer) {
    InvocationHandler handler = (_, _, arguments) -> answer.apply(arguments);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void start(Level level) {
    timeline = new PaperTimeline(level, "a");
    ShardStore copy = answering(ShardStore.class, _ -> applied);
    Shards shards = answering(Shards.class, arguments -> arguments[0].equals(2) ? copy : null);
    instants = new GatheringInstant(timeline.view, shards, () -> nanos);
    timeline.submit(
        new Command.Apply(
            DefinitionParser.parse(List.of(new SourceFile("test.yaml", DEFINITIONS))), null));
    fraud = serve("fraud", "'card@v1:n', 'shop@v1:n'");
    phones = serve("phones", "'phone@v1:n'");
    tickAfter(1);
  }

  private ModelVersion serve(String name, String features) {
    String manifest =
        "{name: %s, team: t, features: [%s], model: {kind: external}}".formatted(name, features);
    ModelSpec spec =
        ModelParser.parse(new SourceFile("model.yaml", manifest), null, timeline.view.catalog());
    long now = timeline.view.time();
    ModelVersion version = new ModelVersion(spec, 1, name, "owner", now);
    AliasMove move =
        new AliasMove(
            name,
            "champion",
            AliasMove.Kind.PROMOTE,
            1,
            0,
            now,
            "owner",
            null,
            false,
            List.of(),
            null);
    timeline.change(new Change.AddModelVersion(version), new Change.AddAliasMove(move));
    return version;
  }

  private long tickAfter(long millis) {
    pass(millis);
    return timeline.tick(millis * MILLISECOND);
  }

  private void pass(long millis) {
    nanos += Duration.ofMillis(millis).toNanos();
  }

  private Duration holdOf(String table) {
    return instants.holdAfterWriting(timeline.view.catalog().table(table).id());
  }

  @Test
  void aTickIsTakenAtTheLatestWhenItsWritersAreLetGo() {
    start(Level.NEWEST);
    long earlier = tickAfter(64);
    long newest = tickAfter(64);

    pass(15);
    assertThat(instants.of(fraud)).isEqualTo(earlier);
    pass(1);
    assertThat(instants.of(fraud)).isEqualTo(newest);
    assertThat(List.of(holdOf("by_card"), holdOf("by_shop"))).containsOnly(Duration.ofMillis(16));
  }

  @Test
  void aTickThatIsQuicklyAppliedIsTakenSooner() {
    start(Level.NEWEST);
    long first = tickAfter(64);
    pass(1);
    applied = first;
    assertThat(instants.of(fraud)).isEqualTo(first);

    long second = tickAfter(64);
    pass(3);
    assertThat(instants.of(fraud)).isEqualTo(first);
    applied = second;
    pass(2);
    assertThat(instants.of(fraud)).isEqualTo(first);
    pass(1);
    assertThat(instants.of(fraud)).isEqualTo(second);
  }

  @Test
  void aModelOfOneTypeTakesTheNewestAndHoldsNoWriter() {
    start(Level.NEWEST);

    assertThat(tickAfter(64)).isEqualTo(instants.of(phones));
    assertThat(holdOf("by_phone")).isZero();
    serve("both", "'phone@v1:n', 'shop@v1:n'");
    assertThat(holdOf("by_phone")).isPositive();
  }

  @Test
  void itIsNeverBeforeAChangeOfTheCatalog() {
    start(Level.NEWEST);
    tickAfter(64);

    assertThat(timeline.change(new Change.RemoveNode("b"))).isEqualTo(instants.of(fraud));
    long changed = tickAfter(0);
    tickAfter(1);
    assertThat(instants.of(fraud)).isEqualTo(changed);
  }

  @Test
  void aTickThatWouldMakeTheScoreStaleIsPassedOver() {
    start(Level.NEWEST);

    assertThat(tickAfter(10_000)).isEqualTo(instants.of(fraud));
    timeline.provedFrom = tickAfter(64);
    assertThat(instants.of(fraud)).isEqualTo(timeline.provedFrom);
  }

  @Test
  void besideNodesThatHoldNoWriterItIsTheNewest() {
    start(Level.V0_5);

    assertThat(tickAfter(64)).isEqualTo(instants.of(fraud));
    assertThat(holdOf("by_shop")).isZero();
  }
}
