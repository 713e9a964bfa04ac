package dev.furrow.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Json;
import dev.furrow.local.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Runs the real command line, in a process of its own, in a scratch folder. */
public final class Cli {
  private static final long LIMIT_MINUTES = 10;

  private final Path dir;
  private final List<String> launcher;
  private final Map<String, String> environment;

  public record Result(int exitCode, String out, String err) {}

  private Cli(Path dir, List<String> launcher, Map<String, String> environment) {
    this.dir = dir;
    this.launcher = launcher;
    this.environment = environment;
  }

  public static Cli in(Path dir) {
    List<String> quickStart =
        new ArrayList<>(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    Path archive = Path.of(System.getProperty("furrow.lib"), "cli.jsa");
    if (Files.exists(archive)) {
      quickStart.add("-XX:SharedArchiveFile=" + archive);
      quickStart.add("-Xlog:cds*=off,aot*=off");
    }
    return new Cli(
        dir,
        Program.CLI.command(quickStart, "dev.furrow.cli.Main", List.of()),
        Map.of("XDG_STATE_HOME", dir.resolve("state").toString()));
  }

  /** The same, started by a {@code furrow} script. */
  public Cli through(Path script) {
    return new Cli(dir, List.of(script.toString()), environment);
  }

  public Cli with(String variable, String value) {
    Map<String, String> changed = new HashMap<>(environment);
    changed.put(variable, value);
    return new Cli(dir, launcher, changed);
  }

  /** Writes a file that commands can then name relatively. */
  public Path write(String name, String text) {
    try {
      Path file = dir.resolve(name);
      Files.createDirectories(file.getParent());
      return Files.writeString(file, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a command that must succeed, with {@code --json}. */
  public JsonNode json(Object... arguments) {
    return Json.MAPPER.readTree(
        text(Stream.concat(Arrays.stream(arguments), Stream.of("--json")).toArray()));
  }

  /** Runs a command that must succeed, and returns its standard output. */
  public String text(Object... arguments) {
    Result result = run(arguments);
    assertThat(result.exitCode()).as("%s: %s", Arrays.toString(arguments), result).isZero();
    return result.out();
  }

  /** Runs a command that must fail, and returns its standard error. */
  public String refusal(Object... arguments) {
    Result result = run(arguments);
    assertThat(result.exitCode()).as("%s: %s", Arrays.toString(arguments), result).isNotZero();
    return result.err();
  }

  public Result run(Object... arguments) {
    try {
      Path out = Files.createTempFile(dir, "cli", ".out");
      Path err = Files.createTempFile(dir, "cli", ".err");
      Process process =
          command(arguments).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
      if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
        process.destroy();
        throw new AssertionError(Arrays.toString(arguments) + " hangs: " + Files.readString(err));
      }
      return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  /** The command, not yet started, for tests that interrupt it. */
  public ProcessBuilder command(Object... arguments) {
    List<String> words =
        Stream.concat(launcher.stream(), Arrays.stream(arguments).map(String::valueOf)).toList();
    ProcessBuilder builder = new ProcessBuilder(words).directory(dir.toFile());
    builder.environment().keySet().removeAll(List.of("FURROW_URL", "FURROW_TOKEN"));
    builder.environment().putAll(environment);
    return builder;
  }
}
