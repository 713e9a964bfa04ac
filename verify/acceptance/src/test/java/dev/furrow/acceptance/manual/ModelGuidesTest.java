package dev.furrow.acceptance.manual;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModelGuidesTest extends FromFirstModel {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "models",
        "gates",
        "promotion",
        "monitors",
        "portfolios",
        "decisions",
        "erasure",
        "console"
      })
  void theExampleRunsAsShown(String guide) throws IOException {
    newcomer.follow(guide);
  }

  @ParameterizedTest
  @ValueSource(strings = {"python", "lake"})
  void theExampleRunsWithTheClientInstalled(String guide) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(folder -> Files.exists(Path.of(folder, "micromamba"))),
        "needs micromamba");
    // That script starts in the checkout, where an example must not leave its files.
    String python =
        "$ PYTHONPATH='%1$s/python/src' '%1$s/scripts/python' sh -c 'cd \"$0\" && exec python \"$@\"' \"$PWD\" "
            .formatted(Page.CHECKOUT);
    newcomer.follow(guide, Map.of("$ python ", python));
  }
}
