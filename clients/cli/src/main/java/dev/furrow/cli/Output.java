package dev.furrow.cli;

import static java.util.stream.Collectors.joining;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.io.Console;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Where a command's words go. Results go to standard output, for people or as one JSON value;
 * notes, progress and errors go to standard error.
 */
final class Output {
  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean json;
  private UnaryOperator<String> renaming = text -> text;
  private JsonNode lastResult = Json.MAPPER.missingNode();

  Output(PrintWriter out, PrintWriter err, boolean json) {
    this.out = out;
    this.err = err;
    this.json = json;
  }

  /** Has notes and errors name files as the user did. */
  void renameBy(UnaryOperator<String> names) {
    renaming = names;
  }

  /** Shows a value as labelled lines and tables. */
  void result(JsonNode value) {
    result(value, Layout.of(value));
  }

  /** Shows people the given text instead of the value. */
  void result(JsonNode value, String text) {
    lastResult = value;
    out.println(json ? Json.MAPPER.writeValueAsString(value) : Layout.printable(text));
  }

  JsonNode lastResult() {
    return lastResult;
  }

  /** Part of a long result, which standard error takes when the result must be JSON. */
  void narrate(String text) {
    (json ? err : out).println(Layout.printable(text));
  }

  void note(String text) {
    err.println(Layout.printable(renaming.apply(text)));
  }

  @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again away from a terminal.
  Progress progress(String label, long total) {
    Console console = System.console();
    return new Progress(console != null && console.isTerminal() ? err : null, label, total);
  }

  void error(FurrowException failure) {
    note("furrow: " + withReasonsListed(failure));
    if (failure.code() == ErrorCode.INTERNAL && failure.getCause() != null) {
      failure.getCause().printStackTrace(err);
    }
    if (json) {
      ObjectNode error =
          Subcommand.object(
              "code", failure.code().code(),
              "message", renaming.apply(String.valueOf(failure.getMessage())),
              "reasons", failure.reasons().isEmpty() ? null : failure.reasons());
      result(Subcommand.object("error", error), "");
    }
  }

  /** The cluster runs its reasons together into the message; people read them better as a list. */
  private static String withReasonsListed(FurrowException failure) {
    List<String> reasons = failure.reasons();
    String list = reasons.stream().map(reason -> "\n  - " + reason).collect(joining());
    return reasons.isEmpty()
        ? failure.getMessage()
        : failure.getMessage().replace(" " + String.join("; ", reasons), list);
  }
}
