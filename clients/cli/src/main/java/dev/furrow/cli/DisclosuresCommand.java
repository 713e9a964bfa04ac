package dev.furrow.cli;

import dev.furrow.core.EntityKey;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "disclosures",
    description = "Show who was given values that `readers` restricts, newest first.",
    footer = {
      "  furrow disclosures --entity 42",
      "  furrow disclosures --target applicants@v1 --team cards"
    })
final class DisclosuresCommand extends Subcommand implements Runnable {
  private static final int PAGE = 10_000;

  @Option(names = "--target", description = "Only of this source, or view as NAME@vN.")
  @Nullable String target;

  @Option(names = "--entity", description = "Only of this key.")
  @Nullable EntityKey entity;

  @Option(names = "--team", description = "Only to this team.")
  @Nullable String team;

  @Option(names = "--caller", paramLabel = "NAME", description = "Only to this token.")
  @Nullable String caller;

  @Option(names = "--from", paramLabel = "TIME", description = "Only from this time on.")
  @Nullable Instant from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only before this time.")
  @Nullable Instant to;

  @Option(names = "--limit", paramLabel = "N", description = "At most this many. Default: 100.")
  int limit = 100;

  @Override
  public void run() {
    ObjectNode search =
        object(
            "target", target, "entity", entity, "team", team, "caller", caller, "from", from, "to",
            to);
    ObjectNode all = object();
    ArrayNode found = all.putArray("disclosures");
    JsonNode next;
    do {
      JsonNode page =
          client()
              .post(
                  "/v1/disclosures/search",
                  search.put("limit", Math.min(PAGE, limit - found.size())));
      found.addAll(page.path("disclosures").values());
      next = page.get("next");
      search.set("cursor", next);
    } while (next != null && found.size() < limit);
    ArrayNode shown = found.deepCopy();
    shown.forEach(entry -> entry.asObject().remove("id"));
    output().result(all, Layout.table(shown));
    if (next != null) {
      output().note("There may be more. Narrow the search, or raise --limit.");
    }
  }
}
