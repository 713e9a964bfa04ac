package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.AnnexPage;
import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.RepeatedImages;
import dev.furrow.catalog.Sha256;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.gates.GateResult;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.TableHistory;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AnnexRulesTest {
  private static final long KEPT = 8_000;

  private final Map<String, AnnexPage> pages = new HashMap<>();

  @Test
  void repeatedImagesHaveEachCatalogWhole() {
    HarrowYears harrow = fortnight();
    Catalog before = harrow.catalog();
    harrow.annex(KEPT, _ -> {});
    RepeatedImages images = new RepeatedImages();

    for (Catalog catalog : List.of(before, harrow.catalog(), harrow.catalog(), before)) {
      byte[] image = images.encode(catalog);
      assertThat(image).isNotEqualTo(catalog.encode());
      assertThat(Catalog.decode(image).asChanges()).isEqualTo(catalog.asChanges());
    }
  }

  @Test
  void thePagesAndTheCatalogTogetherHaveEveryRecord() {
    HarrowYears harrow = fortnight();
    Catalog before = harrow.catalog();
    harrow.annex(KEPT, page -> pages.put(Sha256.hex(page), AnnexPage.decode(page)));
    Catalog after = Catalog.decode(harrow.catalog().encode());

    assertThat(after.asChanges()).isEqualTo(harrow.catalog().asChanges());
    assertThat(after.size()).isEqualTo(harrow.catalog().size());
    assertThat(after.size().total()).isLessThan(before.size().total() / 2);
    assertThat(
            Stream.concat(
                    after.auditLog().pages().stream()
                        .flatMap(page -> page(page.digest()).audit().stream()),
                    after.audit().stream())
                .toList())
        .isEqualTo(before.audit());
    assertThat(after.loads().stream().filter(load -> load.annex() == null)).hasSizeLessThan(6);
    for (Load load : after.loads().subList(0, 550)) {
      assertThat(page(load.annex()).loads()).contains(before.load(load.id()));
    }
    List<GateResult> results = after.model("risk_0").results();
    for (int place = 0; place < results.size() - 8; place++) {
      assertThat(page(results.get(place).annex()).results())
          .contains(before.model("risk_0").results().get(place));
    }
  }

  @Test
  void aMoveThatComesTwiceTakesNoOtherEntries() {
    HarrowYears harrow = fortnight();
    Command move = Command.MoveToAnnex.of(harrow.catalog(), AnnexPage.due(harrow.catalog(), KEPT));

    assertThat(harrow.registry.apply(0, Actor.CLUSTER, null, move).changes()).isNotEmpty();
    assertThat(harrow.registry.apply(0, Actor.CLUSTER, null, move).changes()).isEmpty();
  }

  @Test
  void theRulesDecideAlikeWithoutWhatHasMoved() {
    Harness cluster = Harness.lending();
    cluster.promoteNew("spend@v1:purchases_1h");
    int failed = cluster.register("spend@v1:total_30d");
    cluster.run(new Command.RecordResult("risk", failed, "load_test", false, "slow ".repeat(99)));
    long pending = cluster.begin("bureau@v1", LoadState.Kind.LOAD, 0, 1);
    long old = cluster.load("bureau@v1", LoadState.Kind.LOAD, 1, 2);
    cluster.load("bureau@v1", LoadState.Kind.LOAD, 2, 3);
    cluster.promoteNew("spend@v1:purchases_1h", "spend@v1:total_30d");
    Result.Refused refusal = cluster.refused(cluster.promoting(failed));

    while (!AnnexPage.due(cluster.catalog(), 0).isEmpty()) {
      cluster.internal(
          Command.MoveToAnnex.of(cluster.catalog(), AnnexPage.due(cluster.catalog(), 0)));
    }

    assertThat(cluster.catalog().model("risk").results().get(1).annex()).isNotNull();
    assertThat(cluster.catalog().load(old).annex()).isNotNull();
    assertThat(cluster.catalog().load(pending).annex()).isNull();
    assertThat(cluster.refused(cluster.promoting(failed))).isEqualTo(refusal);
    assertThat(cluster.run(Harness.rollingBack(null, false)).as(Result.Moved.class).version())
        .isEqualTo(1);
    cluster.run(new Command.RevertLoad(old, null));
    assertThat(cluster.catalog().load(old).annex()).isNotNull();
  }

  @Test
  void aHistoryThatGrewStepByStepIsAsIfMadeAtOnce() {
    SplittableRandom random = new SplittableRandom(1);
    Harness cluster = Harness.lending();
    int table = cluster.catalog().table("bureau@v1").id();
    List<Long> instants = new ArrayList<>();
    for (int step = 0; step < 40; step++) {
      long from = Harness.daysAgo(random.nextInt(5, 60));
      long id =
          cluster.load(
              "bureau@v1",
              List.of(LoadState.Kind.values()).get(random.nextInt(3)),
              from,
              from + 4 * Times.DAY);
      instants.add(cluster.now());
      if (random.nextInt(3) == 0) {
        cluster.run(new Command.RevertLoad(random.nextLong(id) + 1, null));
        instants.add(cluster.now());
      }

      TableHistory grown = cluster.catalog().history(table);
      TableHistory made = Catalog.decode(cluster.catalog().encode()).history(table);
      assertThat(grown.loadStates()).isEqualTo(made.loadStates());
      assertThat(grown.standing().ranges()).isEqualTo(made.at(cluster.now()).loaded().ranges());
      for (long asOf : instants) {
        assertThat(grown.coverage(asOf).ranges()).isEqualTo(made.coverage(asOf).ranges());
        assertThat(grown.at(asOf).loaded().ranges()).isEqualTo(made.at(asOf).loaded().ranges());
      }
    }
  }

  private AnnexPage page(@Nullable String digest) {
    return Objects.requireNonNull(pages.get(digest));
  }

  private static HarrowYears fortnight() {
    HarrowYears harrow = new HarrowYears(40, 2);
    for (int night = 1; night <= 14; night++) {
      harrow.loadNight();
      harrow.addVersionsUpTo(night);
    }
    return harrow;
  }
}
