package dev.furrow.features;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Times;
import dev.furrow.store.FileSet;
import dev.furrow.store.FileTrees;
import dev.furrow.store.RowComparison;
import dev.furrow.store.Snapshot;
import dev.furrow.store.SummaryOffer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy takes the builder's summaries if they are right, and otherwise writes its own. */
class SharedSummariesTest {
  private static final int BORROWERS = 3;
  private static final String VIEWS =
      """
      sources:
        - {name: events, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
           complete_from: 2020-01-01T00:00:00Z, fields: {amount: long, shop: string}}
      views:
        - name: spend
          version: 1
          team: cards
          source: events
          features:
            total: {agg: sum, of: amount, window: 7d}
            last: {agg: last, of: shop, window: 24h}
            shops: {agg: count_distinct, of: shop, window: 7d}
      """;

  @TempDir private Path root;
  @AutoClose private Shard builder;
  @AutoClose private Shard copy;
  private final List<RowComparison.Answer> answers = new ArrayList<>();

  @BeforeEach
  void open() {
    builder = new Shard(root.resolve("builder"), Shard.START, 1);
    copy = new Shard(root.resolve("copy"));
    builder.define(VIEWS);
    copy.define(VIEWS);
    fill(builder, 1, "shop");
  }

  @Test
  void takesThemWhateverItsOwnRunsAreAndKeepsThemThroughARestart() {
    fill(copy, 1, "shop");
    assertThat(take(builder.store.files())).isEqualTo(1);
    copy.restart();
    assertServes(1, "shop");
  }

  @Test
  void readsNoRowToCompareTheSameFilesThoughOnlyTheBuilderHasMergedThem() {
    builder.close();
    builder = new Shard(root.resolve("builder with files of the usual size"));
    builder.define(VIEWS);
    fill(builder, 1, "shop");
    builder.flush();
    fill(copy, 1, "shop", /* flushes= */ false);
    copy.flush();
    builder.stream("events", event(7, 0, 1, "shop"));
    copy.stream("events", event(7, 0, 1, "shop"));
    builder.flush();
    builder.store.compact().join();

    assertThat(take(builder.store.files())).isEqualTo(1);
    assertThat(answers.getLast().matched()).hasSize(2);
    assertThat(answers.getLast().digestOfRest()).isZero();
    assertServes(1, "shop");
  }

  @Test
  void aStoreThatIsCopiedToAPeerBringsItsSummariesAndCheckpoints() {
    fill(copy, 1, "shop");
    builder.flush();
    builder.summaries.write(builder.store, builder.now(), builder.now() + 7 * Times.HOUR);
    try (Snapshot lent = builder.store.snapshot(/* withDerived= */ true)) {
      assertThat(lent.files()).anyMatch(file -> file.toString().endsWith(".checkpoints"));
      copy.restart(() -> replaceFiles(root.resolve("copy"), lent.files()));
    }
    assertServes(1, "shop");
  }

  private static void replaceFiles(Path folder, List<Path> files) {
    try {
      FileTrees.delete(folder);
      Files.createDirectory(folder);
      for (Path file : files) {
        Files.copy(file, folder.resolve(file.getFileName()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void writesItsOwnWheneverTheBuilderDies() {
    fill(copy, 1, "shop");
    for (int reads = 0; reads < BORROWERS; reads++) {
      AtomicInteger left = new AtomicInteger(reads);
      FileSet.Source dying =
          (sha256, offset) -> {
            if (left.getAndDecrement() == 0) {
              builder.restart();
            }
            return builder.store.files().read(sha256, offset);
          };
      assertThat(take(dying)).isZero();
      assertServes(1, "shop");
    }
  }

  @Test
  void refusesSoundFilesOfOtherValues() {
    fill(copy, 2, "shop");
    assertThat(take(builder.store.files())).isZero();
    assertServes(2, "shop");
  }

  @Test
  void refusesEqualBytesOfOtherDictionaries() {
    fill(copy, 1, "bank");
    assertThat(take(builder.store.files())).isZero();
    assertServes(1, "bank");
  }

  @Test
  void refusesABuilderWithRowsThatItLacks() {
    fill(copy, 1, "shop");
    copy.advanceTo(builder.stream("events", event(99, 0, 1, "shop")));
    assertThat(take(builder.store.files())).isZero();
  }

  @Test
  void refusesABuilderWithOneOtherValueThatItsSampleMisses() {
    fill(copy, 1, "shop");
    builder.stream("events", event(0, 0, 9, "shop"));
    copy.stream("events", event(0, 0, 2, "shop"));
    builder.flush();
    copy.flush();
    long asOf = builder.now();
    long until = asOf + 7 * Times.HOUR;
    builder.summaries.write(builder.store, asOf, until);
    SummaryOffer made = builder.store.files().offers(asOf).getFirst();
    List<byte[]> sample = List.of(EntityKey.of(1).bytes());
    var offer = new SummaryOffer(made.files(), asOf, made.purged(), sample);

    var _ =
        copy.summaries.takeOrWrite(
            copy.store, asOf, until, List.of(offer), builder.store.files(), builder.store.files());

    assertThat(Shard.shown(copy.readWaiting(copy.plan("spend@v1:total"), 0)))
        .containsExactly("2001");
  }

  @Test
  void refusesABuilderThatHasOtherViews() {
    fill(copy, 1, "shop");
    copy.define(
        "views: [{name: more, version: 1, team: cards, source: events, features: {most: {agg: max, of: amount, window: 7d}}}]");
    builder.advanceTo(copy.now());
    assertThat(take(builder.store.files())).isZero();
  }

  private RowComparison.Answer compare(RowComparison asked) {
    answers.add(builder.store.files().compare(asked));
    return answers.getLast();
  }

  private int take(FileSet.Source source) {
    long asOf = builder.now();
    builder.flush();
    copy.flush();
    builder.summaries.write(builder.store, asOf, asOf + 7 * Times.HOUR);
    List<SummaryOffer> offers = builder.store.files().offers(asOf);
    assertThat(offers).hasSize(1);
    int taken =
        copy.summaries.takeOrWrite(
            copy.store, asOf, asOf + 7 * Times.HOUR, offers, source, this::compare);
    assertThat(root.resolve("copy").toFile().list()).noneMatch(name -> name.endsWith("-draft"));
    return taken;
  }

  private void assertServes(int amount, String shop) {
    Plan plan = copy.plan("spend@v1:total", "spend@v1:last", "spend@v1:shops");
    long before = Evaluator.summarisedScans();
    for (int borrower = 0; borrower < BORROWERS; borrower++) {
      assertThat(Shard.shown(copy.readWaiting(plan, borrower)))
          .containsExactly("" + 2_000 * amount, shop + 0, "40");
    }
    assertThat(Evaluator.summarisedScans()).isEqualTo(before + BORROWERS);
  }

  /** Only the copy flushes on the way. */
  private void fill(Shard shard, int amount, String shop) {
    fill(shard, amount, shop, shard.equals(copy));
  }

  private void fill(Shard shard, int amount, String shop, boolean flushes) {
    for (int part = 0; part < 2; part++) {
      int first = part;
      shard.stream(
          "events",
          IntStream.range(0, 1_000 * BORROWERS)
              .mapToObj(i -> event(i % BORROWERS, first + 2 * (i / BORROWERS), amount, shop))
              .collect(Collectors.joining("\n")));
      if (flushes) {
        shard.flush();
      }
    }
  }

  private static String event(int borrower, int id, int amount, String shop) {
    return """
        {"borrower": %d, "id": %d, "at": "%s", "amount": %d, "shop": "%s%d"}\
        """
        .formatted(
            borrower,
            id,
            Times.format(Shard.START - 1 - 5 * Times.MINUTE * id),
            amount,
            shop,
            id % 40);
  }
}
