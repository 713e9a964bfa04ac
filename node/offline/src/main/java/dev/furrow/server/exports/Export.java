package dev.furrow.server.exports;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.http.Bodies;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that decides an export's rows.
 *
 * @param target a source, a stored view or {@link #DECISIONS}
 * @param from like {@code to}, an event time; {@link Times#NEVER} for no limit
 * @param versions whether to give every version that ever stood, and not only those of {@code asOf}
 */
record Export(
    String target, @Micros long asOf, @Micros long from, @Micros long to, boolean versions) {
  static final String DECISIONS = "decisions";

  // Up to 0.6.0 a source could take that name too. These tell the two apart.
  private static final String THE_LOG = "log:" + DECISIONS;
  private static final String THE_SOURCE = "source:" + DECISIONS;

  private static final List<Field> OF_DECISIONS =
      Stream.concat(
              Stream.of(
                  new Field("decision_id", FieldType.STRING),
                  new Field("entity", FieldType.STRING),
                  new Field("as_of", FieldType.TIMESTAMP)),
              Decision.TABLE.fields().stream())
          .toList();

  Export {
    Bodies.required(target, "target");
    if (from != Times.NEVER && from >= to) {
      throw FurrowException.badInput("from must be before to");
    }
  }

  /** Null for the decisions. */
  @Nullable Table tableIn(Catalog catalog) {
    if (catalog.findTable(target) == null
        && catalog.views().stream().anyMatch(view -> view.id().toString().equals(target))) {
      throw FurrowException.badInput(
          target
              + " stores no rows; export what it reads, or build a training set of its features");
    }
    if (target.equals(DECISIONS) && catalog.findTable(DECISIONS) != null) {
      throw FurrowException.refused(
          "a source has the name of the decision log; export %s or %s"
              .formatted(THE_LOG, THE_SOURCE));
    }
    return switch (target) {
      case DECISIONS, THE_LOG -> null;
      case THE_SOURCE -> catalog.table(DECISIONS);
      default -> catalog.table(target);
    };
  }

  /** The event times that it has. Throws GONE if it names any that a retention has ended. */
  TimeRange rangeIn(Catalog catalog) {
    if (!(tableIn(catalog) instanceof Table table)) {
      return new TimeRange(from == Times.NEVER ? Times.BEGINNING : from, to);
    }
    catalog.requireRetained(table.id(), from == Times.NEVER ? to - 1 : from);
    return new TimeRange(from == Times.NEVER ? catalog.horizon(table.id()) : from, to);
  }

  /** A nested field goes by its path, under which an import finds it. */
  List<Field> columnsIn(Catalog catalog) {
    List<Field> columns = new ArrayList<>();
    if (tableIn(catalog) instanceof Table table) {
      TableSchema schema = table.schema();
      BiConsumer<String, FieldType> add =
          (name, type) -> columns.add(new Field(String.join(".", schema.stepsTo(name)), type));
      schema.keyColumns().forEach(name -> add.accept(name, FieldType.STRING));
      if (schema.hasIds()) {
        add.accept(requireNonNull(schema.idColumn()), FieldType.STRING);
      }
      add.accept(schema.timeColumn(), FieldType.TIMESTAMP);
      schema.fields().forEach(field -> add.accept(field.name(), field.type()));
    } else {
      columns.addAll(OF_DECISIONS);
    }
    return columns;
  }
}
