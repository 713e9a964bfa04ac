package dev.furrow.catalog.parse;

import dev.furrow.catalog.definitions.Connector;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.core.rows.TableSchema;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;

/**
 * Refuses a connector whose lists leave out a table, or leave out or alter a column that it reads.
 */
final class ConnectorScope {
  private static final Pattern LIST =
      Pattern.compile(
          "(?:database|schema|table|column)\\.(?:in|ex)clude\\.list|column\\.(?:mask|truncate)\\..*");

  /** A comma between two expressions is neither escaped nor in a count such as {1,3}. */
  private static final Pattern COMMA = Pattern.compile("(?<!\\\\),(?!\\d{0,9}\\})");

  private static final int LONGEST_EXPRESSION = 10_000;

  /** Real lists of thousands of tables take a hundredth of this. */
  private static final int MOST_STEPS = 20_000_000;

  private int stepsLeft = MOST_STEPS;

  private ConnectorScope() {}

  static boolean looksAt(String key) {
    return LIST.matcher(key).matches();
  }

  static void check(
      Element settings, TableSchema schema, KafkaSettings kafka, Connector connector) {
    List<String> names = List.of(connector.table().split("\\.", -1));
    ConnectorScope scope = new ConnectorScope();
    for (var setting : settings.entries().entrySet()) {
      String key = setting.getKey();
      Element list = setting.getValue();
      // Only MySQL and MariaDB name a table by its database, and they have no schemas.
      boolean applies = !key.startsWith(connector.schemaChanges() == null ? "database" : "schema");
      if (!looksAt(key) || !applies || list.isNull() || list.text().isBlank()) {
        continue;
      }
      if (names.size() < 2) {
        throw list.error("give `table` with its schema, so that this list can be checked");
      }
      String owner = names.get(names.size() - 2);
      String table = owner + "." + names.getLast();
      List<String> read =
          key.startsWith("column")
              ? columnsOf(schema, kafka, connector, !key.contains(".include."))
                  .map(one -> table + "." + one)
                  .toList()
              : List.of(key.startsWith("table") ? table : owner);
      List<Pattern> patterns = patternsOf(list);
      for (String name : read) {
        if (scope.matches(patterns, name, list) != key.contains(".include.")) {
          throw list.error(
              "with this the connector drops or alters the changes of %.200s; mend it in the connector, have that take a snapshot, and then mend it here"
                  .formatted(name));
        }
      }
    }
  }

  /** A list that must have a renamed column may have it under either name. */
  private static Stream<String> columnsOf(
      TableSchema schema, KafkaSettings kafka, Connector connector, boolean withRenamed) {
    Stream<String> own =
        Stream.concat(schema.columns(), Stream.ofNullable(connector.viewId()))
            .filter(column -> withRenamed || !kafka.renamed().containsValue(column))
            .map(column -> schema.stepsTo(column).getFirst());
    return withRenamed ? Stream.concat(own, kafka.renamed().keySet().stream()) : own;
  }

  private static List<Pattern> patternsOf(Element list) {
    List<String> texts = COMMA.splitAsStream(list.text()).map(String::strip).toList();
    if (texts.stream().anyMatch(text -> text.length() > LONGEST_EXPRESSION)) {
      throw list.error("each expression may have %d characters".formatted(LONGEST_EXPRESSION));
    }
    try {
      return texts.stream().map(text -> Pattern.compile(text, Pattern.CASE_INSENSITIVE)).toList();
    } catch (PatternSyntaxException e) {
      throw list.error("this is no list of regular expressions: " + e.getDescription());
    }
  }

  /** A team writes the expressions, and some take time that doubles with each character. */
  private boolean matches(List<Pattern> patterns, String name, Element list) {
    CharSequence counted =
        new CharSequence() {
          @Override
          public char charAt(int index) {
            if (--stepsLeft < 0) {
              throw list.error("these expressions take too long to match");
            }
            return name.charAt(index);
          }

          @Override
          public int length() {
            return name.length();
          }

          @Override
          public CharSequence subSequence(int start, int end) {
            return name.subSequence(start, end);
          }

          @Override
          public String toString() {
            return name;
          }
        };
    return patterns.stream().anyMatch(pattern -> pattern.matcher(counted).matches());
  }
}
