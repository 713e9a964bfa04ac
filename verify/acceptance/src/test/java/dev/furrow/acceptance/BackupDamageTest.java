package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.furrow.client.Body;
import dev.furrow.client.FurrowClient;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.Backup;
import dev.furrow.core.backup.Lease;
import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backups beside a copy that can't flush, and backups whose own index has gone bad. */
class BackupDamageTest {
  @RegisterExtension
  static final TestCluster CLUSTER =
      TestCluster.of(LocalCluster.Options.defaults().nodes(3).shards(1));

  @BeforeAll
  static void writeARow() {
    try (FurrowClient client =
        FurrowClient.connect(String.join(",", CLUSTER.nodes().urls()), CLUSTER.nodes().token())) {
      new Owner(client)
          .apply(
              """
              sources:
                - {name: logins, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
                   complete_from: 2020-01-01T00:00:00Z, fields: {device: string}}
              """);
      Object row = Map.of("borrower", 1, "id", 1, "at", "2021-01-01T00:00:00Z", "device", "a");
      client.write("logins", Body.json(List.of(row)));
    }
  }

  @Test
  void aLiveCopyWhoseFlushNeverEndsHoldsUpNoBackup() throws IOException {
    Path store = CLUSTER.nodes().dir().resolve(CLUSTER.nodes().nodes().getLast().dataDir());
    Path manifest = store.resolve("shards/0/1/manifest");
    await().until(() -> Files.exists(manifest));
    Path obstacle = StuckStore.obstruct(manifest);
    try {
      byte[] before = Files.readAllBytes(manifest);

      long began = System.nanoTime();
      Path backup = take("beside");

      assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Lease.TERM);
      CLUSTER.cli().json("backup", backup, "--verify");
      assertThat(manifest).hasBinaryContent(before);
    } finally {
      Folders.delete(obstacle);
    }
  }

  @Test
  void noFlippedBitOfTheIndexPasses() throws IOException {
    Path backup = take("flipped");

    assertThat(passingFlips(backup)).isEmpty();
    Files.delete(backup.resolve("backup.json.sha256"));
    assertThat(CLUSTER.cli().refusal("backup", backup, "--verify")).contains("lacks");
  }

  @Test
  void anIndexOfFormatOneIsHeldAgainstTheShards() throws IOException {
    Path backup = take("older");
    Path index = backup.resolve("backup.json");
    String older =
        Files.readString(index)
            .replace("\"format\":2", "\"format\":1")
            .replaceFirst("\"answers\":\\{[^}]*},", "");
    Files.writeString(index, older);
    Files.deleteIfExists(backup.resolve("backup.json.sha256"));
    Backup sound = verified(backup);

    assertThat(sound.format()).isOne();
    assertThat(sound.answers()).isNull();
    String text = Files.readString(index);
    Files.writeString(index, text.replace("\"time\":\"2", "\"time\":\"3"));
    assertThatThrownBy(() -> verified(backup)).hasMessageContaining("backup.json is damaged");
    Files.writeString(index, text);
    assertThat(passingFlips(backup))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("cluster")
        .containsOnly(sound);
  }

  private static Path take(String name) {
    Path backup = CLUSTER.dir().resolve(name);
    CLUSTER.cli().json("backup", backup);
    return backup;
  }

  private static Backup verified(Path folder) throws IOException {
    Backup backup = Backup.read(folder);
    backup.verify(folder);
    return backup;
  }

  /** What the index says after each flip of one bit that is not refused. */
  private static List<Backup> passingFlips(Path folder) throws IOException {
    Path index = folder.resolve("backup.json");
    byte[] sound = Files.readAllBytes(index);
    List<Backup> passed = new ArrayList<>();
    for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
      byte[] flipped = sound.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(index, flipped);
      try {
        passed.add(verified(folder));
      } catch (FurrowException _) {
        // It is refused.
      }
    }
    Files.write(index, sound);
    return passed;
  }
}
