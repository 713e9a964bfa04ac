package dev.furrow.server.serving;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Json;
import dev.furrow.server.http.Bodies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlainScoresTest {
  private static final List<String> NAMES =
      List.of(
          "entities",
          "entities",
          "alias",
          "reference",
          "include_features",
          "durable",
          "batch",
          "inputs",
          "entity");
  private static final List<String> TYPES = List.of("card", "shop", "device", "", "a}b");
  private static final List<String> VALUES =
      List.of(
          "7",
          "-7",
          "0",
          "-0",
          "7.0",
          "7.5",
          "1e3",
          "-0.0",
          "0.100",
          "100.0",
          "2147483648",
          "-2147483648",
          "9223372036854775807",
          "007",
          "9".repeat(30),
          "\"7.0\"",
          "\"x\"",
          "\"\"",
          "\"}\"",
          "\"{\"",
          "\"" + "k".repeat(257) + "\"",
          "null",
          "true",
          "false",
          "false",
          "{}",
          "[1]");
  private static final String DAMAGE = "{}\",: \\0-.\0";

  private final Random random = new Random(59);
  private final PlainScores reader = new PlainScores();

  @Test
  void whateverItReadsJacksonReadsAlike() {
    int withOtherKeys = 0;
    int withInputs = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      StringBuilder text = new StringBuilder(body());
      if (random.nextInt(3) == 0) {
        int at = random.nextInt(text.length());
        text.replace(
            at, at + random.nextInt(2), "" + DAMAGE.charAt(random.nextInt(DAMAGE.length())));
      }
      byte[] body = text.toString().getBytes(UTF_8);
      if (reader.read(body) instanceof ScoreRequest read) {
        assertThat(read).as("%s", text).isEqualTo(Bodies.read(body, ScoreRequest.class));
        // Decimals that differ only in their zeros may pass for equal.
        assertThat(read).hasToString(Bodies.read(body, ScoreRequest.class).toString());
        withInputs += read.inputs() == null ? 0 : 1;
        withOtherKeys += read.entities() == null ? 0 : 1;
      }
    }
    assertThat(List.of(withOtherKeys, withInputs)).allMatch(count -> count > 100);
  }

  @Test
  void itGoesOnReadingHoweverManyNamesTheTeamsUse() {
    int read = 0;
    for (int input = 0; input < 1_000; input++) {
      byte[] body =
          "{\"entity\":1,\"inputs\":{\"x%d\":1,\"y\":2}}".formatted(input).getBytes(UTF_8);
      if (reader.read(body) instanceof ScoreRequest request) {
        assertThat(request).isEqualTo(Bodies.read(body, ScoreRequest.class));
        read++;
      }
    }
    assertThat(read).isGreaterThan(990);
  }

  @Test
  void otherKeysAreLoggedAsJacksonWouldReadThem() {
    Map<String, EntityKey> keys =
        new HashMap<>(Map.of("a\"\\\n", EntityKey.of("é\"\t😀"), "b", EntityKey.of(7)));
    keys.put("none", null);

    for (Entities given : List.of(Entities.join(null, keys), Entities.NONE)) {
      assertThat(Entities.of(Json.MAPPER.readTree(given.toJson()))).isEqualTo(given);
    }
  }

  private String body() {
    Stream<String> others =
        Stream.generate(() -> member(pick(NAMES), random.nextBoolean() ? object() : pick(VALUES)))
            .limit(random.nextInt(3));
    return Stream.concat(Stream.of(member("entity", pick(VALUES))), others)
        .collect(Collectors.joining(",", "{", "}"));
  }

  private String object() {
    return Stream.generate(() -> member(pick(TYPES), pick(VALUES)))
        .limit(1 + random.nextInt(3))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private String member(String name, String value) {
    return '"' + name + (random.nextBoolean() ? "\":" : "\": ") + value;
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
