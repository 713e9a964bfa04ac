package dev.furrow.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Has the node program create a cluster's identity, or change its certificates. */
public final class ClusterInit {
  private ClusterInit() {}

  /** Takes the options of {@code furrow init}, and returns the first administrator's token. */
  public static String run(List<String> options) {
    return run(List.of(), options);
  }

  /** With the nodes' system properties, which may say how to reach the archive. */
  static String run(List<String> properties, List<String> options) {
    return ask(properties, List.of("init"), options).required("token").asString();
  }

  /** Takes a step and the options of {@code furrow certificates}. */
  public static JsonNode certificates(String step, List<String> options) {
    return ask(List.of(), List.of("certificates", step), options);
  }

  private static JsonNode ask(List<String> properties, List<String> words, List<String> options) {
    List<String> arguments = Stream.concat(words.stream(), options.stream()).toList();
    List<String> command = new ArrayList<>(NodeJvm.toolCommand(arguments));
    command.addAll(1, properties);
    try {
      Process init = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(init.getInputStream().readAllBytes(), UTF_8).strip();
      if (init.onExit().join().exitValue() != 0) {
        throw FurrowException.badInput(output.replaceFirst("(?m)^error: ", ""));
      }
      // The JVM's own notices come first.
      return Json.MAPPER.readTree(output.lines().toList().getLast());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
