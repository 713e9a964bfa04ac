package dev.furrow.server.ingest;

import static java.util.Objects.requireNonNull;

import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.FurrowException;
import dev.furrow.core.LoadState;
import dev.furrow.core.rows.Floats;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.Omissible;
import dev.furrow.core.rows.RollCall;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.server.http.ArrowBody;
import dev.furrow.server.http.Request;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a request, as JSON Lines, a JSON array or a binary batch. */
public final class RowBodies {

  private static final String KNOWN_FIELDS = "known_fields";
  private static final Pattern PARAMETER = Pattern.compile(";\\s*(\\w+)=\"?([^\";]*)");

  /**
   * Valid rows.
   *
   * @param undeclared the first few names that were ignored
   * @param named the fields that some row has named
   * @param omitted for each {@link Omissible#presumed} field, the rows that left it out
   */
  public record Rows(
      RowBatch batch, List<String> undeclared, BitSet named, Map<Integer, BitSet> omitted) {
    public static Rows of(
        RowReader reader,
        Omissible omissible,
        BiFunction<JsonRows, Consumer<BitSet>, RowBatch> read) {
      JsonRows rows = new JsonRows(reader);
      RollCall call = new RollCall(reader.schema(), omissible);
      Map<Integer, BitSet> omitted = noneOmitted(reader.schema(), omissible);
      Consumer<BitSet> check = named -> call.check(named, rows.undeclaredInRow());
      BitSet watched = new BitSet();
      omitted.keySet().forEach(watched::set);
      BitSet lacking = new BitSet();
      Consumer<BitSet> note =
          named -> {
            lacking.or(watched);
            lacking.andNot(named);
            for (int field = -1; (field = lacking.nextSetBit(field + 1)) >= 0; ) {
              requireNonNull(omitted.get(field)).set(rows.checkedRows());
            }
          };
      RowBatch batch = read.apply(rows, omitted.isEmpty() ? check : check.andThen(note));
      return new Rows(batch, List.copyOf(rows.undeclared()), call.named(), omitted);
    }

    /**
     * The fields to look up for these rows. For a load, those are only the ones that none of them
     * names.
     *
     * @param kind null for all that any row has left out
     */
    public List<Integer> leftOut(LoadState.@Nullable Kind kind) {
      return omitted.entrySet().stream()
          .filter(by -> !by.getValue().isEmpty())
          .map(Map.Entry::getKey)
          .filter(field -> kind == null || kind == LoadState.Kind.PATCH || !named.get(field))
          .toList();
    }

    List<Integer> omittedBy(int row) {
      return omitted.entrySet().stream()
          .filter(by -> by.getValue().get(row))
          .map(Map.Entry::getKey)
          .toList();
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
    if (isArrow(request)) {
      return ArrowBody.of(request.body()).size();
    }
    int braces = 0;
    for (byte next : request.body()) {
      braces += next == '{' ? 1 : 0;
    }
    return braces;
  }

  public static Rows read(Request request, RowReader reader, Omissible omissible) {
    return read(request, reader, omissible, reader.schema().fields().size());
  }

  /**
   * The same for a batch.
   *
   * @param covered for how many of the table's first fields the rows will count
   */
  public static Rows read(Request request, RowReader reader, Omissible omissible, int covered) {
    if (isBinary(request)) {
      RowBatch batch = RowBatch.decode(request.body());
      TableSchema schema = reader.schema();
      RowChecks.requireValid(schema, batch);
      RollCall call = new RollCall(schema, omissible);
      BitSet named = namedBy(request, batch, call);
      BitSet lacked = call.absent();
      lacked.or(call.sparse());
      Map<Integer, BitSet> omitted = noneOmitted(schema, omissible);
      // A batch does not say which of such a field's nulls were meant.
      omitted.replaceAll((field, none) -> lacked.get(field) ? nullsOf(batch, field) : none);
      return new Rows(batch, List.of(), named, omitted);
    }
    Rows rows = readByNames(request, reader, omissible);
    requireKnown(request, reader.schema(), rows.named().get(0, covered));
    return rows;
  }

  private static Rows readByNames(Request request, RowReader reader, Omissible omissible) {
    if (isArrow(request)) {
      return Rows.of(
          reader, omissible, (rows, check) -> rows.readAll(ArrowBody.of(request.body()), check));
    }
    Floats.requireIntact(entriesOf(request, Floats.PARAMETER).toList(), request.body(), reader);
    return Rows.of(reader, omissible, (json, check) -> json.readAll(request.body(), check));
  }

  /** A writer that says how many fields it knew of has sent only the names of other columns. */
  private static void requireKnown(Request request, TableSchema schema, BitSet named) {
    for (String known : entriesOf(request, KNOWN_FIELDS).map(String::strip).toList()) {
      if (!known.matches("\\d{1,9}")) {
        throw FurrowException.badInput(KNOWN_FIELDS + " must be a count");
      }
      int added = named.nextSetBit(Integer.parseInt(known));
      if (added >= 0) {
        throw FurrowException.refused(
            "%s gained the field '%s' while this call ran, so its values were not sent; send the rows again"
                .formatted(schema.name(), schema.fields().get(added).name()));
      }
    }
  }

  private static Map<Integer, BitSet> noneOmitted(TableSchema schema, Omissible omissible) {
    Map<Integer, BitSet> omitted = new TreeMap<>();
    omissible.presumed().forEach(name -> omitted.put(schema.indexOf(name), new BitSet()));
    return omitted;
  }

  private static BitSet nullsOf(RowBatch batch, int field) {
    BitSet rows = new BitSet();
    for (int row = 0; row < batch.size(); row++) {
      rows.set(
          row,
          !batch.isRetraction(row) && (field >= batch.fieldCount() || batch.isNull(field, row)));
    }
    return rows;
  }

  /**
   * A batch has only nulls, so its media type lists the fields that no row named, and those that
   * only some did. It lacks any that were added since its writer read the schema.
   */
  private static BitSet namedBy(Request request, RowBatch batch, RollCall call) {
    if (!IntStream.range(0, batch.size()).allMatch(batch::isRetraction)) {
      BitSet named = new BitSet();
      named.set(0, batch.fieldCount());
      for (String parameter : List.of(RowBatch.ABSENT, RowBatch.LEFT_OUT)) {
        Set<String> listed =
            entriesOf(request, parameter).map(String::strip).collect(Collectors.toSet());
        IntStream.range(0, batch.fieldCount())
            .filter(field -> listed.contains(Integer.toString(field)))
            .forEach(named::clear);
        call.check(named, List.of());
      }
    }
    return call.named();
  }

  /** What a parameter of the media type lists. */
  private static Stream<String> entriesOf(Request request, String parameter) {
    return PARAMETER
        .matcher(String.valueOf(request.header("content-type")))
        .results()
        .filter(found -> parameter.equals(found.group(1)))
        .flatMap(found -> Stream.of(found.group(2).split(",")));
  }

  private static boolean isArrow(Request request) {
    return request.header("content-type") instanceof String type
        && type.startsWith(ArrowBody.MEDIA_TYPE);
  }

  private static boolean isBinary(Request request) {
    return request.header("content-type") instanceof String type
        && type.startsWith(RowBatch.MEDIA_TYPE);
  }
}
