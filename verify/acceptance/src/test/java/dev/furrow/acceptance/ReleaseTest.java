package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The release archive, unpacked outside the checkout, runs the demo and so the main job. */
class ReleaseTest {
  private static final Path LIB = Path.of(System.getProperty("furrow.lib"));
  private static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();

  @TempDir static Path dir;
  private static Path home;

  @BeforeAll
  static void packAndUnpack() throws IOException {
    Cli shell = Cli.in(dir).with("JAVA_HOME", System.getProperty("java.home"));
    String archive = shell.through(CHECKOUT.resolve("scripts/release")).text(LIB, dir).strip();
    home = Files.createDirectory(dir.resolve("with space"));
    shell.through(Path.of("tar")).text("-xzf", archive, "-C", home, "--strip-components=1");
  }

  @Test
  void theDemoCorrectsThePastAndReplaysTheDecisionUnchanged() throws IOException {
    Path scratch = Files.createDirectory(dir.resolve("scratch"));
    JsonNode story =
        Cli.in(dir)
            .through(Files.createSymbolicLink(dir.resolve("furrow"), home.resolve("furrow")))
            .with("JAVA_HOME", System.getProperty("java.home"))
            .with("FURROW_JAVA_OPTS", "-Djava.io.tmpdir=" + scratch)
            .json("demo");

    JsonNode decision = story.required("decision");
    assertThat(decision.required("score").asDouble()).isStrictlyBetween(0.0, 1.0);
    for (String part : List.of("version", "score", "as_of", "features")) {
      assertThat(story.required("replay").required(part)).isEqualTo(decision.required(part));
    }
    BigDecimal then = decision.requiredAt("/features/spend@v1:total_30d").decimalValue();
    BigDecimal now = story.requiredAt("/corrected/values/0/value").decimalValue();
    assertThat(then.subtract(now)).as("4900 less 49 and a fee of 25").isEqualByComparingTo("4826");

    assertThat(scratch).isEmptyDirectory();
    assertThat(CommandLines.ofAll())
        .isNotEmpty()
        .noneMatch(command -> command.contains(home.toString()));
  }

  @Test
  void aNodeStartsFromItsCacheAndDoesWithoutADamagedOne() throws IOException {
    Path record = dir.resolve("node.recorded");
    Path folder = Files.createDirectory(home.resolve("lib/start-cache"));
    startNode("-XX:AOTMode=record -XX:AOTConfiguration=" + record);
    startNode("-XX:AOTMode=create -XX:AOTConfiguration=" + record);
    String main = "dev.furrow.server.NodeCommand source: ";

    assertThat(startNode("-Xlog:class+load").out()).contains(main + "shared objects file");

    Path cache;
    try (Stream<Path> files = Files.list(folder)) {
      cache = files.findAny().orElseThrow();
    }
    byte[] bytes = Files.readAllBytes(cache);
    Arrays.fill(bytes, bytes.length / 4, bytes.length / 2, (byte) 1);
    Files.delete(cache);
    Files.write(cache, bytes);
    Cli.Result damaged = startNode("-Xlog:class+load");
    Files.delete(cache);

    assertThat(damaged.out()).contains(main + "file:");
    assertThat(damaged.err()).contains("error: ").contains("nowhere");
  }

  /** It gets as far as looking for its identity. */
  private static Cli.Result startNode(String jvmOptions) {
    return Cli.in(dir)
        .through(home.resolve("furrow"))
        .with("JAVA_HOME", System.getProperty("java.home"))
        .with("FURROW_NODE_MEMORY_MIB", "2048")
        .with("FURROW_NODE_JAVA_OPTS", jvmOptions)
        .run("node", "--identity", "nowhere", "--data", "nowhere", "--name", "a");
  }

  @Test
  void theUpgradeStepsAndWhatTheManualLinksToComeWithIt() {
    assertThat(home.resolve("CHANGELOG.md"))
        .hasSameBinaryContentAs(CHECKOUT.resolve("CHANGELOG.md"));
    assertThat(home.resolve("journal/README.md")).isRegularFile();
    assertThat(home.resolve("experiments")).isNotEmptyDirectory();
  }

  @Test
  void eachProgramCarriesOnlyItsOwnLibraries() throws IOException {
    assertThat(Files.readString(home.resolve("lib/node.classpath")))
        .contains("furrow-server", "kafka-clients")
        .doesNotContain("kafka_2", "duckdb", "furrow-cli.", "furrow-cli-", "junit", "/");
    assertThat(Files.readString(home.resolve("lib/broker.classpath")))
        .contains("kafka_2")
        .doesNotContain("furrow-");
  }
}
