package dev.furrow.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "erase",
    description = {
      "Erase an entity's rows and decisions for good.",
      "Reads of its past get 410. It can't be undone, not even by a restore."
    },
    footer = "  furrow erase borrower_id 4711 --reason 'request 2027-031'")
final class EraseCommand extends Subcommand implements Runnable {
  @Parameters(index = "0", paramLabel = "TYPE", description = "The entity type.")
  String type;

  @Parameters(index = "1", paramLabel = "KEY", description = "The entity's key.")
  String key;

  @Option(names = "--reason", required = true, paramLabel = "TEXT", description = WHY)
  String reason;

  @Override
  public void run() {
    JsonNode done =
        client().post("/v1/erasures", object("entity_type", type, "entity", key, "reason", reason));
    output()
        .result(
            done,
            "Erased at %s. `furrow erasures` shows when no file holds its rows any longer."
                .formatted(done.path("accepted_at").asString()));
  }
}
