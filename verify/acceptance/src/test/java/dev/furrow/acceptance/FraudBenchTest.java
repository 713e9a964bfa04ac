package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.local.SmallMachine;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The fraud shape in miniature. It asserts right answers, and nothing about speed. */
class FraudBenchTest {
  @Test
  void cardPaymentsAreScoredRightlyOverFourEntities(@TempDir Path dir) {
    String command =
        "bench --shape fraud --borrowers 100 --days 2 --rate 20 --connections 12"
            + " --warmup 3s --duration 5s --timeout 10s --check-every 1 --partitions 3"
            + " --shards 2 --nodes 1 --node-memory 3 --tree-models 0 --day-borrowers 100";
    Cli cli =
        Cli.in(dir).with("FURROW_NODE_JAVA_OPTS", String.join(" ", SmallMachine.jvmOptions()));
    JsonNode figures = cli.json((Object[]) command.split(" "));
    assertThat(figures.required("wrong").asInt()).isZero();
    assertThat(figures.required("fraud_checked").asInt())
        .isStrictlyBetween(0, figures.required("checked").asInt());
  }
}
