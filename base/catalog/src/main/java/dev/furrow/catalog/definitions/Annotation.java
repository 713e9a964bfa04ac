package dev.furrow.catalog.definitions;

/**
 * What is said of a table, view, feature or model without changing its meaning.
 *
 * @param subject a source's name, {@code view@vN}, either with {@code :} and a column's name, or
 *     {@code model NAME}
 * @param team whose share of the catalog it takes
 */
public record Annotation(String subject, String team, String description, boolean retired) {
  public static String ofModel(String name) {
    return "model " + name;
  }
}
