package dev.furrow.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;
import org.junit.jupiter.api.Test;

class RareCodeTest {
  public static void main(String[] arguments) {
    for (int i = 0; i < 100_000; i++) {
      var _ = new Attributes.Name("name" + i);
    }
  }

  /** It rests on how the JVM treats a compilation that fails, which a later one may change. */
  @Test
  void rareCodeEndsWithTheFirstCompilerAndOtherCodeWithTheSecond() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(NodeJvm.options(4096, 4, List.of("-Xbatch", "-XX:+PrintCompilation")));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
        .containsPattern(" 1 +java.util.jar.Attributes\\$Name::hash ")
        .containsPattern(" 4 +java.lang.String::charAt ");
  }
}
