package dev.furrow.server.kafka.formats;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.RecordMember;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.UndeclaredNames;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Reads rows from records in the Confluent framing: a zero, the id of the writer's schema, then the
 * record. Not thread-safe.
 */
abstract class FramedRows {
  private static final int HEADER_BYTES = 5;
  private static final int MOST_REFUSALS = 1_000;
  private static final int MOST_UNDECLARED = 1_000;
  private static final int MOST_INNER_FIELDS = 200;
  private static final int LONGEST_DECIMAL = 64;

  /** A registry may be asked before it has heard of a new schema, so its refusals expire. */
  private static final long REFUSAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Fills the cells from what follows the id of one schema. */
  interface Filler {
    void read(byte[] bytes, int offset, int length) throws IOException;
  }

  /** Gives a record's {@linkplain RecordOutline outline}. */
  interface Outliner {
    JsonNode read(byte[] bytes, int offset, int length) throws IOException;
  }

  /** See {@link RecordFormat#columns}. */
  interface Speller {
    Map<String, String> read(byte[] bytes, int offset, int length, @Nullable String row)
        throws IOException;
  }

  record Layout(Filler filler, Outliner outliner, Speller speller) {}

  private record Refusal(FurrowException cause, long since) {}

  /** The fields that the last record named, if only as null. */
  final BitSet named = new BitSet();

  final Set<String> undeclared = new LinkedHashSet<>();

  /** Those of the last record's schema. */
  final List<String> undeclaredInRow = new ArrayList<>();

  final SchemaRegistry registry;
  private final String format;
  private final RowReader reader;
  private final Set<String> ignored;
  private RecordMember root;
  private final KeptSchemas layouts = new KeptSchemas();
  private final Map<Integer, Refusal> unusable = new HashMap<>();

  FramedRows(String format, RowReader reader, SchemaRegistry registry) {
    this.registry = registry;
    this.format = format;
    this.reader = reader;
    ignored = reader.schema().ignoredNames();
    root = reader.members();
  }

  /** Throws BAD_INPUT only if no record can be read by that id. */
  abstract Layout fetchLayout(int id, RecordMember record);

  /** Has it read the row that each record holds under a name. Call it before any record. */
  final void descendInto(String name) {
    root = root.within(name);
  }

  final JsonNode outline(byte[] bytes, int offset, int length) {
    Layout layout = layoutOf(bytes, offset, length);
    try {
      return layout.outliner().read(bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
    } catch (IOException | RuntimeException e) {
      throw mismatch();
    }
  }

  final Map<String, String> columns(byte[] bytes, int offset, int length, @Nullable String row) {
    Layout layout = layoutOf(bytes, offset, length);
    try {
      return layout.speller().read(bytes, offset + HEADER_BYTES, length - HEADER_BYTES, row);
    } catch (IOException | RuntimeException e) {
      throw mismatch();
    }
  }

  private Layout layoutOf(byte[] bytes, int offset, int length) {
    if (length < HEADER_BYTES || bytes[offset] != 0) {
      throw FurrowException.badInput(
          "the record does not start with its %s schema id".formatted(format));
    }
    return layout(ByteBuffer.wrap(bytes).getInt(offset + 1));
  }

  final Row read(byte[] bytes, int offset, int length) {
    Layout layout = layoutOf(bytes, offset, length);
    named.clear();
    undeclaredInRow.clear();
    reader.begin();
    try {
      layout.filler().read(bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
    } catch (FurrowException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      // There is no one exception for damage, and reading the same bytes again can't help.
      throw mismatch();
    }
    return reader.finish();
  }

  private Layout layout(int id) {
    Layout known = layouts.find(id);
    if (known != null) {
      return known;
    }
    Refusal refusal = unusable.get(id);
    if (refusal != null && System.nanoTime() - refusal.since() < REFUSAL_NANOS) {
      throw refusal.cause();
    }
    if (unusable.size() >= MOST_REFUSALS) {
      unusable.clear();
    }
    try {
      long bytesBefore = registry.fetchedBytes();
      Layout layout = fetchLayout(id, root);
      layouts.keep(id, layout, registry.fetchedBytes() - bytesBefore);
      return layout;
    } catch (FurrowException e) {
      if (e.code() == ErrorCode.BAD_INPUT) {
        unusable.put(id, new Refusal(e, System.nanoTime()));
      }
      throw e;
    }
  }

  /**
   * Notes a field of a schema that is not read. That outlasts the schema, since it may be the only
   * sign that a field is misspelt.
   *
   * @param members gives those of a field that is an object, by name
   * @return the names that count against each record with this field
   */
  final <F> List<String> noteUndeclared(String path, F field, Function<F, Map<String, F>> members) {
    if (path.startsWith(RecordMember.ENVELOPE)) {
      return List.of();
    }
    if (undeclared.size() < MOST_UNDECLARED && !ignored.contains(path)) {
      undeclared.add("%.200s".formatted(path));
    }
    List<String> names = new ArrayList<>(List.of(path));
    // A schema may be recursive, so each field is entered once, by its shortest path.
    Set<F> entered = Collections.newSetFromMap(new IdentityHashMap<>());
    Queue<Map.Entry<String, F>> waiting = new ArrayDeque<>(List.of(Map.entry(path, field)));
    while (entered.size() < MOST_INNER_FIELDS
        && waiting.poll() instanceof Map.Entry<String, F> outer) {
      members
          .apply(outer.getValue())
          .forEach(
              (name, inner) -> {
                String way = "%.200s.%s".formatted(outer.getKey(), name);
                if (entered.add(inner)) {
                  waiting.add(Map.entry(way, inner));
                  if (UndeclaredNames.OPERATIONS.contains(name)) {
                    names.add(way);
                  }
                }
              });
    }
    names.removeIf(ignored::contains);
    return names;
  }

  /** Notes the text of a field that is not read. */
  final void noteText(String path, String text) {
    if (!path.startsWith(RecordMember.ENVELOPE)
        && UndeclaredNames.sayingDelete(path, text) instanceof String sign) {
      undeclaredInRow.add(sign);
    }
  }

  /** The digits are a big-endian number in two's complement. */
  static void fillDecimal(Cell cell, byte[] digits, int scale) {
    if (digits.length > LONGEST_DECIMAL) {
      throw notADecimal(cell);
    }
    cell.number(new BigDecimal(new BigInteger(digits), scale));
  }

  static FurrowException notADecimal(Cell cell) {
    return cell.refusal("holds bytes that are not a decimal");
  }

  static FurrowException notAValue(Cell cell) {
    return cell.refusal("holds a record or a list, not a single value");
  }

  final FurrowException mismatch() {
    return FurrowException.badInput("the record does not match its %s schema".formatted(format));
  }
}
