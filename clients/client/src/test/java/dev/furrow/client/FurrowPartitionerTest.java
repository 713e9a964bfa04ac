package dev.furrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FurrowPartitionerTest {
  /** Producers keep the release that they were built with. Python's test has the same numbers. */
  @Test
  void anEntitysPartitionNeverChanges() {
    assertThat(Stream.of("7", "7.00", "007", "-0.0", "007.0", "žluť", "x".repeat(250)))
        .map(key -> FurrowPartitioner.partitionOf(EntityKey.of(key), 1000))
        .containsExactly(27, 27, 2, 465, 965, 74, 847);
  }
}
