package dev.furrow.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeCollectorTest {
  private static List<String> collectors(long memoryMib, String... overrides) {
    return NodeJvm.options(memoryMib, 4, List.of(overrides)).stream()
        .filter(option -> option.endsWith("GC"))
        .toList();
  }

  @Test
  void theCollectorSuitsTheHeapThatTheNodeReallyGets() {
    assertThat(collectors(512)).containsExactly("-XX:+UseSerialGC");
    assertThat(collectors(4096)).containsExactly("-XX:+UseG1GC");
    assertThat(collectors(8192, "-Xmx256m")).containsExactly("-XX:+UseSerialGC");
    assertThat(collectors(8192, "-XX:+UseParallelGC")).containsExactly("-XX:+UseParallelGC");
  }

  @Test
  void onlyAHeapThatIsTakenAnywayIsMostlyYoung() {
    assertThat(NodeJvm.options(16_384, 8, List.of("-XX:+AlwaysPreTouch")))
        .contains("-XX:G1NewSizePercent=60", "-XX:-G1UseAdaptiveIHOP");
    assertThat(NodeJvm.options(16_384, 8, List.of()))
        .contains("-XX:G1NewSizePercent=30")
        .doesNotContain("-XX:-G1UseAdaptiveIHOP");
  }
}
