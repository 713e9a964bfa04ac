package dev.furrow.server.ingest;

import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.http.Request;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows of a request, as JSON Lines, a JSON array or a binary batch. */
public final class RowBodies {
  public static final int LIMIT = 16 << 20;

  private static final Pattern ABSENT = Pattern.compile(";\\s*absent=\"?([^\";]*)");
  private static final Pattern LEFT_OUT = Pattern.compile(";\\s*left_out=\"?([^\";]*)");

  /**
   * Valid rows.
   *
   * @param undeclared the names that were ignored
   * @param absent the table's fields that the writer had no column for
   * @param leftOut those, and the fields that only some rows named
   */
  public record Rows(
      RowBatch batch, List<String> undeclared, List<String> absent, List<String> leftOut) {
    public static Rows of(RowReader reader, Function<JsonRows, RowBatch> read) {
      JsonRows rows = new JsonRows(reader);
      return new Rows(
          read.apply(rows), List.copyOf(rows.undeclared()), rows.absent(), rows.leftOut());
    }
  }

  private RowBodies() {}

  /** Throws FORBIDDEN unless the request's token may write to the table. */
  public static void requireWriter(Request request, Table table) {
    request.actor().require(Role.WRITER, table.team(), table.name());
  }

  /** No fewer than the body's rows. In JSON, each takes an opening brace. */
  public static int mostRows(Request request) {
    if (isBinary(request)) {
      return RowBatch.sizeOf(request.body());
    }
    int braces = 0;
    for (byte next : request.body()) {
      braces += next == '{' ? 1 : 0;
    }
    return braces;
  }

  public static Rows read(Request request, RowReader reader) {
    if (isBinary(request)) {
      RowBatch batch = RowBatch.decode(request.body());
      RowChecks.requireValid(reader.schema(), batch);
      return new Rows(
          batch,
          List.of(),
          lacking(batch, request, reader.schema(), ABSENT),
          lacking(batch, request, reader.schema(), ABSENT, LEFT_OUT));
    }
    return Rows.of(reader, json -> json.readAll(request.body()));
  }

  /**
   * The fields whose positions the media type lists, and those added since the batch's schema was
   * read.
   */
  private static List<String> lacking(
      RowBatch batch, Request request, TableSchema schema, Pattern... parameters) {
    String type = String.valueOf(request.header("content-type"));
    Set<String> named =
        Stream.of(parameters)
            .flatMap(parameter -> parameter.matcher(type).results())
            .flatMap(found -> Stream.of(found.group(1).split(",")))
            .collect(Collectors.toSet());
    return IntStream.range(0, schema.fields().size())
        .filter(i -> i >= batch.fieldCount() || named.contains(Integer.toString(i)))
        .mapToObj(i -> schema.fields().get(i).name())
        .toList();
  }

  private static boolean isBinary(Request request) {
    return request.header("content-type") instanceof String type
        && type.startsWith(RowBatch.MEDIA_TYPE);
  }
}
