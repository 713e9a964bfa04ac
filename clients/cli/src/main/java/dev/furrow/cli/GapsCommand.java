package dev.furrow.cli;

import static java.util.stream.Collectors.joining;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "gaps",
    description = "List the event times for which streams lack rows, and settle them.",
    footer = {
      "  furrow gaps list account_events",
      "  furrow gaps accept 3 --reason \"The ledger has no copy of that hour\""
    })
final class GapsCommand extends Subcommand implements Runnable {
  static final class Settlement {
    @Parameters(paramLabel = "ID")
    long id;

    @Option(names = "--reason", required = true, paramLabel = "TEXT", description = WHY)
    String reason;
  }

  /** A table, and then what to do about each gap that still matters. */
  static String describe(JsonNode gaps) {
    return Layout.table(gaps, "id", "target", "status", "cause", "from", "to", "detail", "author")
        + gaps.valueStream()
            .filter(gap -> gap.has("way_on"))
            .map(gap -> "\nGap %s: %s.".formatted(gap.path("id"), gap.path("way_on").asString()))
            .collect(joining());
  }

  @Override
  public void run() {
    list(null);
  }

  @Command(name = "list", description = "List gaps with their causes, newest first.")
  void list(
      @Parameters(arity = "0..1", paramLabel = "TARGET", description = "Only this target's.")
          @Nullable String target) {
    JsonNode listing = client().get(query("/v1/gaps", "target", target));
    output().result(listing, describe(listing.path("gaps")));
  }

  @Command(
      name = "accept",
      description = "Do without a gap's rows. Answers across it say degraded.")
  void accept(@Mixin Settlement gap) {
    settle(gap, "accept", "Accepted gap %d. Answers across it are degraded.");
  }

  @Command(name = "reopen", description = "Take an acceptance back.")
  void reopen(@Mixin Settlement gap) {
    settle(gap, "reopen", "Gap %d is no longer accepted.");
  }

  @Command(name = "close", description = "Say that all of a gap's rows have been streamed again.")
  void close(@Mixin Settlement gap) {
    settle(gap, "close", "Closed gap %d.");
  }

  private void settle(Settlement gap, String action, String done) {
    String path = "/v1/gaps/" + gap.id + "/" + action;
    JsonNode answer = client().post(path, object("reason", gap.reason));
    output().result(answer, done.formatted(gap.id));
    answer.path("warnings").forEach(warning -> output().note("Warning: " + warning.asString()));
  }
}
