package dev.furrow.acceptance.manual;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.acceptance.Cli;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** One bash, which keeps its variables and jobs from command to command. */
final class Terminal implements AutoCloseable {
  private static final Duration COMMAND_LIMIT = Duration.ofMinutes(5);
  private static final Duration SOON = Duration.ofMinutes(1);

  private final Process bash;
  private final Path output;

  Terminal(Cli settings, Path output) throws IOException {
    this.bash = settings.through(Path.of("bash")).command().redirectErrorStream(true).start();
    this.output = output;
  }

  /** Fails unless the command ends and prints as its page says. */
  void type(Page.Command command) throws IOException {
    if (command.mayBeRepeated()) {
      await().pollInSameThread().atMost(SOON).untilAsserted(() -> typeOnce(command));
    } else {
      typeOnce(command);
    }
  }

  private void typeOnce(Page.Command command) throws IOException {
    Writer keys = bash.outputWriter(UTF_8);
    keys.write("{ %s\n} >'%s' 2>&1 </dev/null; echo $?\n".formatted(command.line(), output));
    keys.flush();
    await(command.line()).atMost(COMMAND_LIMIT).until(bash.inputReader(UTF_8)::ready);
    int exitCode = Integer.parseInt(bash.inputReader(UTF_8).readLine());
    String printed = Files.readString(output);
    assertThat(command.accepts(exitCode, printed))
        .withFailMessage(
            "The page shows:%n$ %s%n%s%nBut it exited with %d and printed:%n%s",
            command.line(), command.shown(), exitCode, printed)
        .isTrue();
  }

  @Override
  public void close() {
    bash.descendants().forEach(ProcessHandle::destroyForcibly);
    bash.destroyForcibly();
  }
}
