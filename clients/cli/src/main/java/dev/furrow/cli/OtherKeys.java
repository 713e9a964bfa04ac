package dev.furrow.cli;

import dev.furrow.core.Entities;
import dev.furrow.core.EntityKey;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The keys that a request gives beside that of its subject. */
final class OtherKeys {
  @Option(
      names = {"--entity", "--entities"},
      paramLabel = "TYPE=KEY",
      description = "The key of another entity type; null or nothing for none. Repeat it for more.")
  @Nullable Map<String, JsonNode> given;

  @Nullable Entities entities() {
    if (given == null) {
      return null;
    }
    SortedMap<String, @Nullable EntityKey> keys = new TreeMap<>();
    given.forEach(
        (type, key) ->
            keys.put(
                type,
                key.isNull() || key.asString().isEmpty() ? null : EntityKey.of(key.asString())));
    return new Entities(keys);
  }
}
