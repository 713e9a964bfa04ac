package dev.furrow.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.access.SignOnDefinition;
import dev.furrow.catalog.access.Token;
import dev.furrow.catalog.parse.DefinitionParser;
import dev.furrow.catalog.parse.SourceFile;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.core.backup.RestorePoint;
import dev.furrow.registry.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An original, its drills and its successors share one archive. */
class FamilyTreeTest {
  private static final String URL = RecordedCluster.ARCHIVE.url().text();
  private static final int PEOPLE = 12;

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final FaultyObjects objects = new FaultyObjects(random);
  private final List<RecordedCluster> family = new ArrayList<>();
  private final Map<String, PointWriter> writers = new HashMap<>();

  @AfterEach
  void close() {
    family.forEach(RecordedCluster::close);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("furrow.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreHasTheWithdrawalsOfThoseThatServedAndNoOthers(long seed) throws IOException {
    random.setSeed(seed);
    found();
    int questions = 0;
    while (family.size() < 8) {
      for (int i = random.nextInt(4); i >= 0; i--) {
        withdraw(anyCluster(), random.nextInt(PEOPLE));
      }
      RecordedCluster chosen = anyCluster();
      long at = record(chosen);
      withdraw(chosen, random.nextInt(PEOPLE));
      List<String> drills = new ArrayList<>();
      List<String> served = new ArrayList<>();
      Set<String> expected = withdrawnIn(chosen.catalog());
      Set<String> anywhere = new TreeSet<>();
      for (RecordedCluster other : family) {
        anywhere.addAll(withdrawnIn(other.catalog()));
        if (!other.equals(chosen) && random.nextInt(3) == 0) {
          served.add(other.id);
          expected.addAll(withdrawnIn(other.catalog()));
        } else if (!other.equals(chosen)) {
          drills.add(other.id);
        }
      }

      try {
        assertThat(withdrawnIn(catalogIn(prepare(chosen, at, List.of(), List.of()))))
            .isEqualTo(anywhere)
            .isEqualTo(withdrawnIn(chosen.catalog()));
      } catch (FurrowException e) {
        assertThat(e).hasMessageContainingAll("--drill", "--served");
        questions++;
      }
      Path identity = prepare(chosen, at, drills, served);

      assertThat(RestorePoint.read(identity).doubt()).isNull();
      assertThat(withdrawnIn(start(identity).catalog())).isEqualTo(expected);
    }
    assertThat(questions).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noOneObjectsLossOrTruncationInATreeHidesAWithdrawal(long seed) throws IOException {
    random.setSeed(seed);
    found();
    while (family.size() < 4) {
      restore(anyCluster());
    }
    RecordedCluster chosen = anyCluster();
    chosen.write(0, LoadState.STREAMED);
    long at = record(chosen);
    List<String> drills = new ArrayList<>();
    List<String> served = new ArrayList<>();
    Set<String> expected = new TreeSet<>();
    for (RecordedCluster each : family) {
      // A new chapter, then an erasure and a revocation, and a point that vouches for theirs.
      writers.remove(each.id);
      withdraw(each, 2 * family.indexOf(each));
      withdraw(each, 2 * family.indexOf(each) + 1);
      record(each);
      boolean counts = each.equals(chosen) || random.nextBoolean();
      if (counts) {
        expected.addAll(withdrawnIn(each.catalog()));
      }
      if (!each.equals(chosen)) {
        (counts ? served : drills).add(each.id);
      }
    }

    var sound = new TreeMap<>(objects.objects);
    Set<String> kinds = new TreeSet<>();
    int whole = 0;
    for (var object : sound.entrySet()) {
      kinds.add(object.getKey().replace("backup/", "").split("/", 2)[0]);
      for (int length : new int[] {-1, 0, object.getValue().length / 2}) {
        objects.objects.compute(
            object.getKey(), (_, bytes) -> length < 0 ? null : Arrays.copyOf(bytes, length));
        try {
          Path identity = prepare(chosen, at, drills, served);
          assertThat(RestorePoint.read(identity).backup().time()).isEqualTo(at);
          assertThat(withdrawnIn(catalogIn(identity))).as(object.getKey()).isSubsetOf(expected);
          if (RestorePoint.read(identity).doubt() == null) {
            assertThat(withdrawnIn(catalogIn(identity))).as(object.getKey()).isEqualTo(expected);
            whole++;
          }
        } catch (FurrowException e) {
          assertThat(e).as(object.getKey()).hasMessageContaining("has lost");
        }
        objects.objects.clear();
        objects.objects.putAll(sound);
      }
    }
    assertThat(kinds)
        .contains("bases", "chapters", "files", "holds", "logs", "points", "registry", "roots");
    assertThat(whole).isPositive();
  }

  @Test
  void noDrillPassesForTheOriginal() throws IOException {
    RecordedCluster original = found();
    long earlier = record(original);
    record(original);
    RecordedCluster drill = start(prepare(original, earlier, List.of(), List.of()));

    for (Long at : new Long[] {null, earlier, record(drill)}) {
      assertThatThrownBy(() -> new ArchiveRestore(objects, new RestoreOptions(URL, at, null, null)))
          .hasMessageContainingAll(
              "--from-cluster c0 (an original",
              "--from-cluster c1 (restored from cluster c0 as of " + Times.format(earlier));
    }
    assertThatThrownBy(() -> prepare(original, record(drill), List.of(), List.of()))
        .hasMessageContaining("after the archive's newest instant");
  }

  @Test
  void anUntouchedDrillOrPredecessorHasNoSayInWhoReads() throws IOException {
    RecordedCluster original = found();
    admit(original, "ads");
    RecordedCluster drill = restore(original);
    admit(original, "risk");
    assertAdmits(restore(original).catalog(), List.of("risk"), "risk");

    RecordedCluster successor = family.getLast();
    admit(successor, "audit");
    assertAdmits(restore(successor).catalog(), List.of("audit"), "audit");

    admit(drill, "testers");
    long at = record(successor);
    assertThatThrownBy(() -> restore(successor))
        .hasMessageContainingAll("c1 (", "`oidc`", "`readers`");
    List<String> named = List.of(drill.id);
    assertAdmits(catalogIn(prepare(successor, at, named, List.of())), List.of("audit"), "audit");
    assertAdmits(catalogIn(prepare(successor, at, List.of(), named)), List.of(), "testers");
  }

  @Test
  void anotherClustersErasureGivesNoRestoredInstantAnotherValue() throws IOException {
    RecordedCluster original = found();
    RecordedCluster other = restore(original);
    withdraw(other, 0);
    long at = record(original);

    Catalog restored = catalogIn(prepare(original, at, List.of(), List.of(other.id)));

    assertThat(restored.erased(restored.tables().getFirst().id()).isGone(EntityKey.of(0), at))
        .isTrue();
  }

  @Test
  void aDefinitionThatWasChangedAndChangedBackLeavesARestoreToBeConfirmed() throws IOException {
    RecordedCluster original = found();
    long at = readTopicIn("UTC", original);
    readTopicIn("Asia/Tokyo", original);
    readTopicIn("UTC", original);

    assertThat(RestorePoint.read(prepare(original, at, List.of(), List.of())).doubt())
        .contains("[taps]");
  }

  private long readTopicIn(String zone, RecordedCluster cluster) {
    String yaml =
        """
        sources: [{name: taps, team: cards, entity: borrower, id: id, time: at, time_zone: %s,
                   watermark: caught_up, fields: {n: long}, kafka: {brokers: "localhost:1", topic: taps}}]"""
            .formatted(zone);
    cluster.commit(
        new Command.Apply(
            DefinitionParser.parse(List.of(new SourceFile("taps.yaml", yaml))), null));
    return record(cluster);
  }

  @Test
  void aDrillsDamageStopsNoRestore() throws IOException {
    RecordedCluster original = found();
    RecordedCluster drill = restore(original);
    objects.keys("backup/registry/" + drill.id + "/").forEach(objects::delete);
    long at = record(original);

    assertThat(RestorePoint.read(prepare(original, at, List.of(), List.of())).doubt())
        .contains(drill.id);
    assertThat(RestorePoint.read(prepare(original, at, List.of(drill.id), List.of())).doubt())
        .isNull();
  }

  @Test
  void aRemovedGroupStaysOutThoughTheNewestSnapshotIsLost() throws IOException {
    RecordedCluster original = found();
    admit(original, "ads");
    long at = record(original);
    writers.clear();
    record(original);
    admit(original, "risk");
    objects.delete(objects.keys("backup/registry/").getLast());

    assertAdmits(catalogIn(prepare(original, at, List.of(), List.of())), List.of(), "risk");
  }

  private RecordedCluster found() throws IOException {
    RecordedCluster original = start(null);
    for (int person = 0; person < PEOPLE; person++) {
      String name = "person" + person;
      original.commit(
          new Command.CreateToken(name, "cards", List.of(Role.READER), Token.hashOf(name)));
    }
    record(original);
    return original;
  }

  private RecordedCluster restore(RecordedCluster parent) throws IOException {
    return start(prepare(parent, record(parent), List.of(), List.of()));
  }

  private RecordedCluster start(Path identity) throws IOException {
    String id = "c" + family.size();
    var cluster = new RecordedCluster(id, 1, now(), folder.resolve(id), random, objects, identity);
    family.add(cluster);
    cluster.commit(new Command.SetArchive(ArchiveSettings.parse(URL, null)));
    record(cluster);
    return cluster;
  }

  private Path prepare(RecordedCluster chosen, long at, List<String> drills, List<String> served)
      throws IOException {
    Path identity = Files.createTempDirectory(folder, "identity");
    new ArchiveRestore(objects, new RestoreOptions(URL, at, chosen.id, null, drills, served))
        .prepare("c" + family.size(), false, now(), identity);
    return identity;
  }

  /** Returns the present instant, once the archive has it. */
  private long record(RecordedCluster cluster) {
    catchUp(cluster);
    long wanted = cluster.time();
    PointWriter writer = writers.computeIfAbsent(cluster.id, _ -> cluster.newWriter());
    for (int i = 0; i < 20 && writer.through() < wanted; i++) {
      cluster.pass(0);
      cluster.uploads.forEach(Runnable::run);
      cluster.uploads.clear();
      writer.step(Duration.ofDays(14));
    }
    return wanted;
  }

  private void withdraw(RecordedCluster cluster, int person) {
    catchUp(cluster);
    cluster.commit(
        person % 2 == 0
            ? Command.Erase.of(
                cluster.catalog().cluster(), "borrower", EntityKey.of(person), "a letter", 0)
            : new Command.RevokeToken("person" + person, null));
    record(cluster);
  }

  private static Set<String> withdrawnIn(Catalog catalog) {
    Set<String> found = new TreeSet<>();
    for (int person = 0; person < PEOPLE; person++) {
      if (catalog.erased(catalog.tables().getFirst().id()).isGone(EntityKey.of(person), 0)
          || !catalog.findToken("person" + person).active()) {
        found.add("person" + person);
      }
    }
    return found;
  }

  private void admit(RecordedCluster cluster, String team) {
    catchUp(cluster);
    var groups = Map.of(team, new SignOnDefinition.Group(team, List.of(Role.READER)));
    cluster.define(
        null,
        Map.of("events", List.of(team)),
        new SignOnDefinition("https://login.example.com", "furrow", groups));
    record(cluster);
  }

  private static void assertAdmits(Catalog catalog, List<String> readers, String group) {
    assertThat(catalog.readers().teams().get("events")).isEqualTo(readers);
    assertThat(catalog.signOn().definition().groups()).containsOnlyKeys(group);
  }

  private static Catalog catalogIn(Path identity) throws IOException {
    return Catalog.decode(RestorePoint.read(identity).catalogIn(identity));
  }

  private RecordedCluster anyCluster() {
    return family.get(random.nextInt(family.size()));
  }

  private void catchUp(RecordedCluster cluster) {
    cluster.pass(now() - cluster.time());
  }

  private long now() {
    return family.stream()
        .mapToLong(RecordedCluster::time)
        .max()
        .orElse(Times.parse("2021-03-01T00:00:00Z"));
  }
}
