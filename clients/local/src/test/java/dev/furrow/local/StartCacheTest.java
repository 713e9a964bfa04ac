package dev.furrow.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartCacheTest {
  @TempDir Path lib;
  private Path jar;
  private List<String> usual;
  private String option;

  @BeforeEach
  void create() throws IOException {
    jar = Files.writeString(lib.resolve("furrow-server.jar"), "old code");
    Files.writeString(lib.resolve("node.classpath"), "furrow-server.jar:other-1.2.jar\n");
    usual = List.of(Program.fromBuild(lib), "-Xmx1g", NodeJvm.VECTOR_MODULE);
    assertThat(StartCache.applyTo(usual)).isEqualTo(usual);
    option =
        StartCache.applyTo(List.of(Program.fromBuild(lib), "-XX:AOTMode=create")).stream()
            .filter(one -> one.startsWith("-XX:AOTCache="))
            .findAny()
            .orElseThrow();
    Path file = Path.of(option.split("=", 2)[1]);
    Files.createDirectories(file.getParent());
    Files.createFile(file);
  }

  @Test
  void aNodeUsesTheCacheThatWasCreatedAndStillGetsItsVectors() {
    assertThat(StartCache.applyTo(usual))
        .contains(option, "-Xmx1g", "-Dfurrow.loadVectors=true")
        .doesNotContain(NodeJvm.VECTOR_MODULE);
  }

  @Test
  void aCacheOfOtherCodeIsLeftAlone() throws IOException {
    Files.writeString(jar, "new code");

    assertThat(StartCache.applyTo(usual)).isEqualTo(usual);
  }

  @Test
  void soIsOneBesideWhichTheJvmWouldRefuseAnOperatorsOption() {
    List<String> options = List.of(Program.fromBuild(lib), "-Xshare:off");

    assertThat(StartCache.applyTo(options)).isEqualTo(options);
  }
}
