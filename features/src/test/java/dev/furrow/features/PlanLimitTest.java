package dev.furrow.features;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.registry.Edition;
import java.nio.file.Path;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit on a plan's text takes away no plan that an earlier release served. */
class PlanLimitTest {
  private static final int FEATURES = 600;

  @Test
  void olderFeaturesCountOnlyWhenRepeated(@TempDir Path folder) {
    try (Shard shard = new Shard(folder, Shard.START, 2L << 30, Edition.SECOND)) {
      shard.define(
          """
          sources:
            - {name: events, team: t, entity: borrower, id: id, time: at, watermark: caught_up,
               complete_from: 2020-01-01T00:00:00Z, fields: {note: string}}
          """);
      String[] older = defineWordy(shard, "older");
      shard.upgrade();
      String[] newer = defineWordy(shard, "newer");
      String[] repeated = Collections.nCopies(FEATURES, older[0]).toArray(String[]::new);

      assertThat(shard.plan(older).size()).isEqualTo(FEATURES);
      assertThatThrownBy(() -> shard.plan(newer)).hasMessageContaining("characters of filters");
      assertThatThrownBy(() -> shard.plan(repeated)).hasMessageContaining("characters of filters");
    }
  }

  private static String[] defineWordy(Shard shard, String view) {
    String feature =
        "f%d: {agg: count, window: 30d, where: \"note == '" + "x".repeat(1900) + "'\"}";
    shard.apply(
        "views: [{name: %s, version: 1, team: t, source: events, features: {%s}}]"
            .formatted(
                view,
                IntStream.range(0, FEATURES).mapToObj(feature::formatted).collect(joining(","))));
    return IntStream.range(0, FEATURES).mapToObj(n -> view + "@v1:f" + n).toArray(String[]::new);
  }
}
