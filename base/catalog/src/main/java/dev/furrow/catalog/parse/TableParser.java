package dev.furrow.catalog.parse;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaProperties;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.core.CompositeKey;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.KeyField;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TimeRules;
import dev.furrow.core.rows.UndeclaredNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what sources and stored views have in common: columns, and a stream. */
final class TableParser {
  static final List<String> STREAM_KEYS =
      List.of("kafka", "complete_from", "watermark", "fixed_entity");

  private static final List<String> COLUMN_KEYS =
      List.of(
          "entity",
          "time",
          "time_zone",
          "time_unit",
          "time_format",
          "max_future",
          "optional",
          "ignore",
          "whole_deletions");
  private static final Set<String> RESERVED_COLUMNS = Set.of("_deleted", "available_at");
  private static final int MAX_COLUMN_NAME = 128;
  private static final int MAX_IGNORED_NAME = 256;
  private static final List<String> FORMATS =
      List.of("json", "avro", "protobuf", ConnectorParser.FORMAT);

  private static final Pattern PATH = Pattern.compile("(?!\\$\\.)[^.\\[]+(\\.[^.\\[]+){0,7}");
  private static final Pattern CREDENTIALS_IN_URL = Pattern.compile("//[^/]*@");

  private TableParser() {}

  /** The given keys, and those that every table takes. */
  static List<String> keys(String... own) {
    return Stream.of(List.of(own), COLUMN_KEYS, STREAM_KEYS).flatMap(List::stream).toList();
  }

  static String column(Element name) {
    return name.text(MAX_COLUMN_NAME);
  }

  /** The entity, id or time, written as its name or as {@code {name, path}}. */
  static String placedColumn(Element column) {
    return column(besidePath(column, "name", "path"));
  }

  /** The column itself, or what it has under the first of the keys that it may have. */
  private static Element besidePath(Element column, String... keys) {
    return hasKeys(column) ? column.allowing(keys).required(keys[0]) : column;
  }

  static boolean hasKeys(Element column) {
    return !column.isText() && !column.isList() && !column.isNull();
  }

  private static Map<String, String> paths(Element table, Map<String, Element> fields) {
    Map<String, Element> columns = new LinkedHashMap<>(fields);
    Stream.of("entity", "id", "time")
        .flatMap(key -> table.optional(key).stream())
        .flatMap(given -> given.isList() ? given.items().stream() : Stream.of(given))
        .forEach(column -> columns.put(placedColumn(column), column));
    Map<String, String> paths = new HashMap<>();
    columns.forEach(
        (name, column) -> {
          if (hasKeys(column)) {
            column.optional("path").ifPresent(path -> paths.put(name, path(path)));
          }
        });
    return paths;
  }

  private static String path(Element path) {
    String text = path.text(DefinitionParser.MAX_TEXT);
    if (!PATH.matcher(text).matches()) {
      throw path.error(
          "a path is 1 to 8 names with dots between them, as in merchant.mcc, and leads into no list");
    }
    return text;
  }

  /** The schema's id is 0, since only the registry gives one. */
  static TableSchema schema(
      Element table, String name, @Nullable String idColumn, Map<String, Element> declaredFields) {
    List<String> key = key(table.required("entity"));
    String time = placedColumn(table.required("time"));
    if (key.contains(time)
        || key.stream().anyMatch(part -> part.equals(idColumn))
        || time.equals(idColumn)) {
      throw table.error("entity, id and time must be different columns");
    }
    if (declaredFields.size() > DefinitionParser.MAX_COLUMNS) {
      throw table.error("a table has at most " + DefinitionParser.MAX_COLUMNS + " fields");
    }
    List<Field> fields = new ArrayList<>();
    declaredFields.forEach(
        (field, type) -> {
          if (field.isBlank() || field.length() > MAX_COLUMN_NAME) {
            throw type.error("a field's name has 1 to " + MAX_COLUMN_NAME + " characters");
          }
          if (key.contains(field)
              || field.equals(time)
              || field.equals(idColumn)
              || RESERVED_COLUMNS.contains(field)) {
            throw type.error("this column has another use, so it can't be a field");
          }
          fields.add(field(field, type));
        });
    // Each rule is tried alone, so that an error names its line.
    String zone =
        table.orNull("time_zone", rule -> rule.as(text -> new TimeRules(text, null, null).zone()));
    String unit =
        table.orNull("time_unit", rule -> rule.as(text -> new TimeRules(null, text, null).unit()));
    String format =
        table.orNull(
            "time_format", rule -> rule.as(text -> new TimeRules(null, null, text).format()));
    Duration maxFuture =
        table.optional("max_future").map(Element::duration).orElse(TableSchema.DEFAULT_MAX_FUTURE);
    return new TableSchema(
            0,
            name,
            CompositeKey.typeOf(key),
            idColumn,
            time,
            fields,
            new TimeRules(zone, unit, format),
            maxFuture,
            table.orNull("optional", TableParser::optional),
            key.size() > 1 ? key : null,
            null,
            table.orNull("whole_deletions", Element::flag),
            table.orNull("ignore", TableParser::ignored))
        .withPaths(paths(table, declaredFields));
  }

  private static Field field(String name, Element given) {
    FieldType type =
        besidePath(given, "type", "path", "description", "key_of").as(FieldType::parse);
    String keyOf = hasKeys(given) ? given.orNull("key_of", TableParser::column) : null;
    if (keyOf != null && !KeyField.canHoldKeys(type)) {
      throw given.error("a key is a string or a number, so a " + type + " takes no key_of");
    }
    return new Field(name, type, keyOf);
  }

  private static List<String> key(Element entity) {
    List<String> columns =
        (entity.isList() ? entity.items() : List.of(entity))
            .stream().map(TableParser::placedColumn).toList();
    if (columns.isEmpty()
        || columns.size() > CompositeKey.MAX_PARTS
        || Set.copyOf(columns).size() < columns.size()) {
      throw entity.error("a key has 1 to " + CompositeKey.MAX_PARTS + " different columns");
    }
    return columns;
  }

  private static List<String> optional(Element fields) {
    if (fields.isText() && !fields.text().equals(TableSchema.EVERY_FIELD)) {
      throw fields.error("expected a list of fields, or \"*\" for all");
    }
    return (fields.isText() ? List.of(fields) : fields.items())
        .stream().map(TableParser::column).distinct().toList();
  }

  private static List<String> ignored(Element names) {
    if (names.isText() && !names.text().equals(TableSchema.EVERY_FIELD)) {
      throw names.error("expected a list of names, or \"*\" for all");
    }
    List<Element> listed = names.isText() ? List.of(names) : names.items();
    if (listed.size() > UndeclaredNames.MOST_IGNORED) {
      throw names.error(
          "takes at most %d names; \"*\" stands for all".formatted(UndeclaredNames.MOST_IGNORED));
    }
    return listed.stream().map(name -> name.text(MAX_IGNORED_NAME)).distinct().toList();
  }

  static StreamSettings stream(Element table, TableSchema schema) {
    KafkaSettings kafka = table.orNull("kafka", _ -> kafka(table));
    long completeFrom = table.optional("complete_from").map(Element::time).orElse(Times.NEVER);
    if (kafka != null && kafka.connector() instanceof Connector connector) {
      ConnectorScope.check(table.required("kafka").required("connector"), schema, kafka, connector);
      return new StreamSettings(kafka, completeFrom, Watermark.CAUGHT_UP);
    }
    Element watermark =
        table
            .optional("watermark")
            .orElseThrow(
                () ->
                    table.error(
                        "'watermark' is required: event_time for a busy stream, caught_up for a quiet one, or {producers: [...]}; or write `feed: batch` if only loads feed it"));

    if (kafka != null && kafka.keyedByEntity() && key(table.required("entity")).size() > 1) {
      throw table
          .required("kafka")
          .required(kafka.hasRanges() ? "partitioner" : "keyed_by_entity")
          .error("not for a composite key, which is no record's key; remove it");
    }
    return new StreamSettings(kafka, completeFrom, watermark(watermark))
        .withFixedEntity(table.orNull("fixed_entity", Element::flag));
  }

  private static Watermark watermark(Element watermark) {
    if (watermark.isText()) {
      return watermark.oneOf(List.of("event_time", "caught_up")).equals("event_time")
          ? Watermark.EVENT_TIME
          : Watermark.CAUGHT_UP;
    }
    List<String> producers =
        watermark.allowing("producers").required("producers").items().stream()
            .map(Element::name)
            .distinct()
            .toList();
    if (producers.isEmpty() || producers.size() > Watermark.MAX_PRODUCERS) {
      throw watermark.error("name 1 to " + Watermark.MAX_PRODUCERS + " producers");
    }
    return new Watermark(Watermark.Kind.PRODUCERS, producers);
  }

  private static KafkaSettings kafka(Element table) {
    Element kafka = table.required("kafka");
    kafka.allowing(
        "brokers",
        "topic",
        "properties",
        "format",
        "encoding",
        "connector",
        "table",
        "heartbeat_topic",
        "schema_registry",
        "start_from",
        "keyed_by_entity",
        "keyed_by_row",
        "partitioner",
        "skip_without_key",
        "max_lateness",
        "renamed",
        "optional",
        "required");
    Element brokers = kafka.required("brokers");
    String addresses =
        (brokers.isList() ? brokers.items() : List.of(brokers))
            .stream()
                .map(broker -> broker.text(DefinitionParser.MAX_TEXT))
                .collect(Collectors.joining(","));
    if (addresses.isEmpty()) {
      throw brokers.error("name at least one broker");
    }
    Map<String, String> properties = new HashMap<>();
    kafka.entriesOf("properties").forEach((key, value) -> properties.put(key, value.text()));
    kafka
        .optional("properties")
        .ifPresent(all -> all.locating(() -> KafkaProperties.checked(properties)));
    kafka.optional("format").ifPresent(choice -> choice.oneOf(FORMATS));
    KafkaSettings.Format format =
        kafka
            .optional(ConnectorParser.isDeclared(table) ? "encoding" : "format")
            .map(choice -> choice.oneOf(KafkaSettings.Format.class))
            .orElse(KafkaSettings.Format.JSON);
    if (format != KafkaSettings.Format.JSON) {
      kafka.required("schema_registry");
    }
    Map<String, String> renamed = new HashMap<>();
    kafka.entriesOf("renamed").forEach((name, field) -> renamed.put(name, column(field)));
    List<String> optional = kafka.optional("optional").map(TableParser::optional).orElse(List.of());
    for (Element field : kafka.itemsOf("required")) {
      if (column(field).equals(TableSchema.EVERY_FIELD)) {
        throw field.error("name the fields; all that are not optional are required anyway");
      }
      if (optional.contains(column(field))) {
        throw field.error("'" + column(field) + "' can't be both required and optional");
      }
    }
    // Off by default, since producers must use that partitioner. On, a reader writes only to its
    // own
    // shards, so a node's cost does not grow with the cluster. Turn it on for a busy topic from 6
    // nodes on. See journal/aligned-partitions.md.
    KafkaSettings.Partitioner partitioner =
        kafka.orNull("partitioner", choice -> choice.oneOf(KafkaSettings.Partitioner.class));
    Boolean isKeyed = kafka.orNull("keyed_by_entity", Element::flag);
    if (partitioner != null && Boolean.FALSE.equals(isKeyed)) {
      throw kafka.required("keyed_by_entity").error("a `partitioner` keys by entity; remove this");
    }
    return new KafkaSettings(
        addresses,
        kafka.required("topic").text(DefinitionParser.MAX_TEXT),
        properties,
        format,
        kafka.orNull("schema_registry", TableParser::registryUrl),
        kafka.optional("start_from").map(TableParser::startFrom).orElse("earliest"),
        // Off by default, since only the producer knows how it partitions. On, a lagging partition
        // holds up only its own entities; that gain was not measured. Turn it on if each entity
        // keeps to one partition. See journal/bugs/019-added-partitions-hid-lag.md.
        partitioner != null || Boolean.TRUE.equals(isKeyed),
        kafka.orNull("keyed_by_row", Element::flag),
        partitioner,
        // Off by default: a record that has lost its key would go unnoticed, where a reject is
        // counted. Turn it on if some records rightly have none. See journal/entities.md.
        kafka.optional("skip_without_key").map(Element::flag).orElse(false),
        kafka.orNull("max_lateness", Element::positiveDuration),
        renamed,
        optional,
        kafka.itemsOf("required").stream().map(TableParser::column).toList(),
        ConnectorParser.parse(table, format));
  }

  private static String registryUrl(Element url) {
    String text = url.text(DefinitionParser.MAX_TEXT);
    if (CREDENTIALS_IN_URL.matcher(text).find()) {
      throw url.error("give credentials in `properties`, as references to secrets, not in the URL");
    }
    return text;
  }

  private static String startFrom(Element start) {
    return start.text().matches("\\d.*")
        ? Times.format(start.time())
        : start.oneOf(List.of("earliest", "latest"));
  }
}
