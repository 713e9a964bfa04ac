package dev.furrow.catalog.parse;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads what {@code format: debezium} adds to a table's definition. */
final class ConnectorParser {
  static final String FORMAT = "debezium";

  private static final List<String> OWN_KEYS =
      List.of("encoding", "connector", "table", "heartbeat_topic");

  private ConnectorParser() {}

  static boolean isDeclared(Element table) {
    return table
        .optional("kafka")
        .flatMap(kafka -> kafka.optional("format"))
        .filter(format -> format.text().equals(FORMAT))
        .isPresent();
  }

  /** Null for a table of any other format. */
  static @Nullable Connector parse(Element table, KafkaSettings.Format encoding) {
    Element kafka = table.required("kafka");
    if (!isDeclared(table)) {
      refuse(kafka, OWN_KEYS, "only for `format: debezium`; remove it");
      return null;
    }
    String needless = "`format: debezium` reads whole changes, and needs no such line; remove it";
    refuse(table, List.of("fixed_entity", "whole_deletions"), needless);
    refuse(kafka, List.of("keyed_by_row"), needless);
    refuse(
        kafka,
        List.of("keyed_by_entity", "partitioner", "max_lateness"),
        "not for `format: debezium`, whose changes may be of any entity and time; remove it");
    if (kafka.optional("start_from").orElse(null) instanceof Element start
        && !start.text().equals("earliest")) {
      throw start.error("`format: debezium` needs the topic from its snapshot on; remove this");
    }
    if (table.optional("watermark").orElse(null) instanceof Element rule
        && !(rule.isText() && rule.text().equals("caught_up"))) {
      throw rule.error("`format: debezium` goes by the connector's heartbeats; remove this");
    }
    Element settings =
        kafka
            .optional("connector")
            .orElseThrow(
                () ->
                    kafka.error(
                        "`format: debezium` needs `connector`, with the settings of the Debezium connector"));
    ConnectorChecks.check(settings, encoding);
    String name = text(settings.required("topic.prefix"));
    return new Connector(
        name,
        kafka.optional("table").map(ConnectorParser::text).orElseGet(() -> tableOf(kafka, name)),
        kafka
            .optional("heartbeat_topic")
            .map(ConnectorParser::text)
            .orElseGet(() -> messagesOf(settings, name)),
        text(
            settings
                .optional("notification.sink.topic.name")
                .orElseThrow(
                    () ->
                        settings.error(
                            "only its notifications show a snapshot, so the connector needs `notification.enabled.channels: sink` and `notification.sink.topic.name: %s.notifications`"
                                .formatted(name)))),
        ConnectorChecks.readsBinlog(settings) ? name : null,
        table.optional("features").isPresent() ? viewIdOf(table) : null,
        Times.NEVER,
        0,
        null);
  }

  private static String viewIdOf(Element view) {
    return TableParser.column(
        view.optional("id")
            .orElseThrow(
                () ->
                    view.error(
                        "a view with `format: debezium` needs `id`, the column of the table's primary key; name the entity's column if no two rows share an entity and a time")));
  }

  private static String tableOf(Element kafka, String prefix) {
    String topic = text(kafka.required("topic"));
    if (!topic.startsWith(prefix + ".")) {
      throw kafka.error(
          "the topic's name does not start with `%s.`, so say which table it has, as in `table: public.payments`"
              .formatted(prefix));
    }
    return topic.substring(prefix.length() + 1);
  }

  private static String messagesOf(Element settings, String name) {
    Element query = settings.required("heartbeat.action.query");
    if (!query.text().toLowerCase(Locale.ROOT).contains("furrow.heartbeat(")) {
      throw query.error(
          "name the topic of the table that this changes, as in `heartbeat_topic: %s.shop.heartbeat` under `kafka`"
              .formatted(name));
    }
    return name + ".message";
  }

  private static String text(Element value) {
    return value.text(DefinitionParser.MAX_TEXT);
  }

  private static void refuse(Element parent, List<String> keys, String why) {
    for (String key : keys) {
      if (parent.optional(key).isPresent()) {
        throw parent.required(key).error(why);
      }
    }
  }
}
