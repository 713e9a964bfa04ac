package dev.furrow.features;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import dev.furrow.store.FileSet;
import dev.furrow.store.bytes.Buffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of the copies that merge the same run, one builds its checkpoints. */
class SharedCheckpointsTest {
  private static final int EVENTS = 1_500;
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
            total: {agg: sum, of: amount, where: "shop == 'bank'", window: 30d}
      """;

  @TempDir private Path root;
  @AutoClose private Shard first;
  @AutoClose private Shard second;

  @BeforeEach
  void open() {
    first = new Shard(root.resolve("first"));
    second = new Shard(root.resolve("second"));
    first.define(VIEWS);
    second.define(VIEWS);
    fill(first, "bank");
  }

  @Test
  void takesThoseOfACopyThatHasMergedAlready() {
    assertThat(fetchedAfterFirst("bank", bytes -> bytes)).isEqualTo(1);
    second.restart();
    assertSound(second, "" + 2 * EVENTS);
  }

  @Test
  void buildsItsOwnIfTheOtherFails() {
    UnaryOperator<byte[]> failing =
        _ -> {
          throw FurrowException.unavailable("it has died");
        };
    assertThat(fetchedAfterFirst("bank", failing)).isZero();
    assertSound(second, "" + 2 * EVENTS);
  }

  @Test
  void refusesAFileWhoseLastPageIsDamaged() {
    UnaryOperator<byte[]> damaging =
        bytes -> {
          bytes[(int) Buffer.longAt(bytes, bytes.length - Long.BYTES) - 1] ^= 1;
          return bytes;
        };
    assertThat(fetchedAfterFirst("bank", damaging)).isZero();
    assertSound(second, "" + 2 * EVENTS);
  }

  @Test
  void refusesThoseOfEqualBytesUnderAnotherDictionary() {
    assertThat(fetchedAfterFirst("cafe", bytes -> bytes)).isZero();
    assertSound(second, "0");
  }

  @Test
  void refusesThoseOfOtherViews() {
    fill(second, "bank");
    second.define(
        "views: [{name: more, version: 1, team: cards, source: events, features: {most: {agg: max, of: amount, window: 30d}}}]");
    first.store.compact().join();
    ask(second, first, () -> {}, bytes -> bytes);
    second.store.compact().join();
    assertThat(second.checkpoints.fetchedFiles()).isZero();
    assertSound(second, "" + 2 * EVENTS);
  }

  @Test
  void letsOneOfTwoBuildThatAskEachOtherAtOnce() {
    fill(second, "bank");
    Phaser both = new Phaser(2);
    ask(first, second, both::arriveAndAwaitAdvance, bytes -> bytes);
    ask(second, first, both::arriveAndAwaitAdvance, bytes -> bytes);
    CompletableFuture.allOf(first.store.compact(), second.store.compact()).join();
    assertThat(first.checkpoints.fetchedFiles()).isZero();
    assertThat(second.checkpoints.fetchedFiles()).isEqualTo(1);
    assertSound(second, "" + 2 * EVENTS);
  }

  private long fetchedAfterFirst(String shop, UnaryOperator<byte[]> link) {
    fill(second, shop);
    first.store.compact().join();
    ask(second, first, () -> {}, link);
    second.store.compact().join();
    return second.checkpoints.fetchedFiles();
  }

  private void ask(Shard asker, Shard other, Runnable beforeAsking, UnaryOperator<byte[]> link) {
    CheckpointExchange theirs = other.checkpoints.exchange();
    CheckpointExchange.Peer peer =
        new CheckpointExchange.Peer() {
          @Override
          public Optional<FileSet> offerFor(String sha256) {
            beforeAsking.run();
            return theirs.offerFor(sha256, asker.equals(first)).join();
          }

          @Override
          public byte[] read(String sha256, long offset) {
            return link.apply(theirs.read(sha256, offset));
          }
        };
    asker.checkpoints.exchange().joinPeers(_ -> List.of(peer));
  }

  private static void assertSound(Shard shard, String total) {
    assertThat(shard.buildCheckpoints()).isZero();
    Checkpoints.Verification all =
        shard.checkpoints.verify(shard.store, 1, new SplittableRandom(1));
    assertThat(all.checked()).isPositive();
    assertThat(all.wrong()).isZero();
    assertThat(Shard.shown(shard.readWaiting(shard.plan("spend@v1:total"), 1)))
        .containsExactly(total);
  }

  /** Leaves two runs, a day apart. */
  private static void fill(Shard shard, String shop) {
    for (int day = 0; day < 2; day++) {
      long end = shard.advanceTo(Shard.START + (day + 1) * Times.DAY);
      shard.stream(
          "events",
          IntStream.range(0, EVENTS)
              .mapToObj(
                  id ->
                      """
                      {"borrower": 1, "id": %d, "at": "%s", "amount": 1, "shop": "%s"}\
                      """
                          .formatted(id, Times.format(end - 1 - id * Times.SECOND), shop))
              .collect(Collectors.joining("\n")));
      shard.flush();
    }
  }
}
