package dev.furrow.acceptance.manual;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The guides of one class share the first model's cluster, as a reader's would. Each is named in a
 * {@code ValueSource}, where {@link ManualTest} looks for it.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class FromFirstModel {
  Newcomer newcomer;

  @BeforeAll
  void buildFirstModel(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    newcomer = new Newcomer(dir);
    newcomer.buildFirstModel();
  }

  @AfterAll
  void stopClusters() throws IOException {
    newcomer.close();
  }
}
