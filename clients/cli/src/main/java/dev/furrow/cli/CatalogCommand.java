package dev.furrow.cli;

import dev.furrow.core.FurrowException;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "catalog",
    description = "List the sources, views, gates and policies, or the features of one view.",
    footer = {"  furrow catalog", "  furrow catalog spend@v1"})
final class CatalogCommand extends Subcommand implements Runnable {
  @Parameters(arity = "0..1", paramLabel = "VIEW@vN", description = "Show this view's definition.")
  @Nullable String viewId;

  @Override
  public void run() {
    JsonNode catalog = client().get("/v1/catalog");
    if (viewId != null) {
      output()
          .result(
              annotated(
                  definition(catalog, viewId).asObject(),
                  catalog,
                  subject -> (subject + ":").startsWith(viewId + ":")));
      return;
    }
    ObjectNode shown =
        object(
            "sources",
                catalog
                    .path("tables")
                    .valueStream()
                    .filter(table -> table.path("kind").asString().equals("source"))
                    .map(CatalogCommand::source)
                    .toList(),
            "views", catalog.path("views").valueStream().map(CatalogCommand::view).toList(),
            "gates", catalog.path("gates").valueStream().map(CatalogCommand::gate).toList());
    if (!catalog.path("policies").isEmpty()) {
      shown
          .putArray("policies")
          .addAll(catalog.path("policies").valueStream().map(CatalogCommand::gate).toList());
    }
    JsonNode oidc = catalog.path("oidc");
    if (oidc.isObject()) {
      shown.set("oidc", object("issuer", oidc.get("issuer"), "audience", oidc.get("audience")));
      oidc.path("groups")
          .forEachEntry(
              (name, group) ->
                  shown
                      .withArrayProperty("groups")
                      .add(object("group", name).setAll(group.asObject())));
    }
    for (Map.Entry<String, JsonNode> rule : catalog.path("readers").properties()) {
      shown
          .withArrayProperty("restricted")
          .add(object("target", rule.getKey(), "readers", rule.getValue()));
    }
    output()
        .result(catalog, Layout.of(annotated(shown, catalog, subject -> !subject.contains(":"))));
  }

  private static ObjectNode annotated(
      ObjectNode shown, JsonNode catalog, Predicate<String> wanted) {
    catalog
        .path("retired")
        .valueStream()
        .filter(target -> wanted.test(target.asString()))
        .forEach(target -> shown.withArrayProperty("retired").add(target));
    catalog
        .path("descriptions")
        .propertyStream()
        .filter(said -> wanted.test(said.getKey()))
        .forEach(
            said -> shown.withObjectProperty("descriptions").set(said.getKey(), said.getValue()));
    return shown;
  }

  private static JsonNode definition(JsonNode catalog, String id) {
    return catalog
        .path("views")
        .valueStream()
        .map(view -> view.path("definition"))
        .filter(definition -> definition.path("id").asString().equals(id))
        .findFirst()
        .orElseThrow(
            () -> FurrowException.notFound("there is no view " + id + "; see: furrow catalog"));
  }

  private static JsonNode source(JsonNode table) {
    return object(
        "name", table.at("/schema/name"),
        "team", table.get("team"),
        "entity", table.at("/schema/entity_column"),
        "fields", table.at("/schema/fields").size(),
        "watermark", table.at("/stream/watermark").get("kind"),
        "topic", table.at("/stream/kafka").get("topic"));
  }

  private static JsonNode view(JsonNode view) {
    JsonNode definition = view.path("definition");
    JsonNode features = view.path("states");
    boolean stopped =
        view.path("pauses").valueStream().anyMatch(pause -> !pause.hasNonNull("resumed_at"));
    boolean published = features.valueStream().allMatch(state -> state.hasNonNull("published_at"));
    return object(
        "view", definition.get("id"),
        "kind", definition.get("kind"),
        "team", definition.get("team"),
        "entity", view.get("entity"),
        "features", features.size(),
        "state", stopped ? "stopped" : published ? "computing" : "backfilling",
        "source", definition.get("source"));
  }

  private static JsonNode gate(JsonNode gate) {
    JsonNode definition = gate.path("definition");
    return object(
        "name",
        definition.get("name"),
        "model",
        definition.get("model"),
        "team",
        definition.get("team"),
        "version",
        gate.get("version"),
        "checks",
        definition.path("checks").valueStream().map(CatalogCommand::checkName).toList());
  }

  private static String checkName(JsonNode check) {
    return check
        .path("name")
        .asString(check.path("metric").asString(check.path("kind").asString()));
  }
}
