package dev.furrow.core.rows;

import dev.furrow.core.FlatJson;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.sym.PropertyNameMatcher;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.core.util.Named;
import tools.jackson.databind.JsonNode;

/** Reads rows from JSON, token by token and with no object per value. Not thread-safe. */
public final class JsonRows {
  private static final int MAX_UNDECLARED = 32;
  private static final int MAX_UNDECLARED_IN_ROW = 1_000;
  private static final int MAX_SHOWN_NAME = 100;
  private static final String GIVEN_TWICE = "is given twice";

  /** Each Kafka record has a parser of its own, and a shared pool of buffers slows that down. */
  private static final TokenStreamFactory FACTORY =
      Json.MAPPER
          .tokenStreamFactory()
          .rebuild()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .build();

  private final RowReader reader;
  private final Cell[] cells;

  /** The members that paths lead into. Their names are numbered after those of the cells. */
  private final RecordMember[] objects;

  private final PropertyNameMatcher matcher;
  private final FlatJson flat;
  private final Set<String> undeclared = new LinkedHashSet<>();

  private final Set<String> ignored;
  private final List<String> undeclaredInRow = new ArrayList<>();

  /** Per cell, the last row that gave it a value. */
  private final long[] givenIn;

  /** Per cell, the place of its field, or a negative number. */
  private final int[] fieldOfCell;

  /** By field. */
  private final BitSet namedByRow = new BitSet();

  /** Per cell, what takes its whole numbers, if the record's schema says what they count. */
  private final @Nullable LongConsumer[] typed;

  /** Whether the names that are noted are those of the last message that {@link #flat} split. */
  private boolean namesAreFlat;

  private int checkedRows;

  private long rowsBegun;
  private boolean hasTypedNumbers;

  public JsonRows(RowReader reader) {
    this.reader = reader;
    ignored = reader.schema().ignoredNames();
    Collection<RecordMember> members = reader.members().members();
    List<String> names =
        members.stream()
            .sorted(Comparator.comparing(member -> member.cell() == null))
            .map(RecordMember::path)
            .toList();
    cells =
        members.stream().flatMap(member -> Stream.ofNullable(member.cell())).toArray(Cell[]::new);
    objects = members.stream().filter(member -> member.cell() == null).toArray(RecordMember[]::new);
    givenIn = new long[names.size()];
    typed = new LongConsumer[cells.length];
    fieldOfCell = Stream.of(cells).mapToInt(reader::fieldOf).toArray();
    matcher = FACTORY.constructNameMatcher(names.stream().map(Named::fromString).toList(), false);
    flat = new FlatJson(names);
  }

  /** From now on, a cell's whole numbers go to what {@code meaning} gives for it, if anything. */
  public void typeNumbers(Function<Cell, @Nullable LongConsumer> meaning) {
    Arrays.setAll(typed, index -> meaning.apply(cells[index]));
    hasTypedNumbers = Stream.of(typed).anyMatch(Objects::nonNull);
  }

  /** Reads JSON Lines or an array of objects. An error names the row, counting from 1. */
  public RowBatch readAll(byte[] json) {
    return readAll(json, names -> {});
  }

  /** The same, and gives {@code check} the {@link #named} fields of each row but deletions. */
  public RowBatch readAll(byte[] json, Consumer<BitSet> check) {
    RowBatch.Builder rows = RowBatch.builder(reader.schema());
    int fields = reader.schema().fields().size();
    int lastLine = readFlatLines(json, rows, check);
    try (JsonParser parser = parser(json, lastLine, json.length - lastLine)) {
      JsonToken token = parser.nextToken();
      boolean array = token == JsonToken.START_ARRAY;
      if (rows.size() > 0) {
        parser.skipChildren();
      }
      if (array || rows.size() > 0) {
        token = parser.nextToken();
      }
      for (; token != null && token != JsonToken.END_ARRAY; token = parser.nextToken()) {
        RowCodec.checkSize(rows.size() + 1, fields);
        rows.add(checked(read(parser), check));
      }
      if (array && parser.nextToken() != null) {
        throw FurrowException.badInput("nothing may follow the array of rows");
      }
      return rows.build();
    } catch (JacksonException e) {
      throw RowChecks.inRow(rows.size(), malformed(e));
    } catch (FurrowException e) {
      throw RowChecks.inRow(rows.size(), e);
    }
  }

  /**
   * Reads lines for as long as each is one flat object. Returns where the last of those starts, so
   * that Jackson meets the rest as it would have.
   */
  private int readFlatLines(byte[] json, RowBatch.Builder rows, Consumer<BitSet> check) {
    int fields = reader.schema().fields().size();
    int lastLine = 0;
    try {
      for (int from = 0; objects.length == 0 && from < json.length; ) {
        int end = Words.indexOf(json, from, (byte) '\n');
        if (!flat.split(json, from, end - from)) {
          break;
        }
        fillFlat();
        RowCodec.checkSize(rows.size() + 1, fields);
        rows.add(checked(finished(), check));
        lastLine = from;
        from = end + 1;
      }
      return lastLine;
    } catch (FurrowException e) {
      throw RowChecks.inRow(rows.size(), e);
    }
  }

  /** Reads parsed objects. Spelling them out again could take far more room than they came in. */
  public RowBatch readAll(Iterable<? extends JsonNode> objects) {
    return readAll(objects, names -> {});
  }

  public RowBatch readAll(Iterable<? extends JsonNode> objects, Consumer<BitSet> check) {
    RowBatch.Builder rows = RowBatch.builder(reader.schema());
    int fields = reader.schema().fields().size();
    for (JsonNode object : objects) {
      try (JsonParser parser = object.traverse(ObjectReadContext.empty())) {
        RowCodec.checkSize(rows.size() + 1, fields);
        parser.nextToken();
        rows.add(checked(read(parser), check));
      } catch (FurrowException e) {
        throw RowChecks.inRow(rows.size(), e);
      }
    }
    return rows.build();
  }

  /** Reads columns as objects with those members are read. */
  public RowBatch readAll(ColumnValues columns, Consumer<BitSet> check) {
    RowCodec.checkSize(columns.size(), reader.schema().fields().size());
    List<String> names = columns.names();
    if (objects.length > 0 || Set.copyOf(names).size() < names.size()) {
      throw FurrowException.badInput(
          objects.length > 0
              ? "a table with nested fields takes no columns; send JSON"
              : "a column " + GIVEN_TWICE);
    }
    int[] indexes = names.stream().mapToInt(matcher::matchName).toArray();
    int[] declared =
        IntStream.range(0, indexes.length).filter(column -> indexes[column] >= 0).toArray();
    forgetNames();
    for (int column = 0; column < indexes.length; column++) {
      if (indexes[column] >= 0) {
        noteNamed(indexes[column]);
      } else {
        noteUndeclared(names.get(column));
      }
    }
    int[] unread =
        IntStream.range(0, indexes.length).filter(column -> indexes[column] < 0).toArray();
    int byName = undeclaredInRow.size();
    RowBatch.Builder rows = RowBatch.builder(reader.schema());
    try {
      for (int row = 0; row < columns.size(); row++) {
        reader.begin();
        while (undeclaredInRow.size() > byName) {
          undeclaredInRow.remove(undeclaredInRow.size() - 1);
        }
        for (int column : unread) {
          String word = columns.wordAt(column, row);
          if (word != null) {
            noteText(names.get(column), word);
          }
        }
        for (int column : declared) {
          columns.put(column, row, cells[indexes[column]]);
        }
        rows.add(checked(finished(), check));
      }
    } catch (FurrowException e) {
      throw RowChecks.inRow(rows.size(), e);
    }
    return rows.build();
  }

  private Row finished() {
    Row row = reader.finish();
    if (reader.isDeletedUpstream() && !namedByRow.isEmpty()) {
      reader.requireRealEntity();
    }
    return row;
  }

  private Row checked(Row row, Consumer<BitSet> check) {
    if (!reader.isDeletion()) {
      check.accept(namedByRow);
    }
    checkedRows++;
    return row;
  }

  /** How many rows came before the one that is being checked, with deletions. */
  public int checkedRows() {
    return checkedRows;
  }

  /** Reads exactly one object, such as a Kafka record or a line of a file. */
  public Row readOne(byte[] json, int offset, int length) {
    if (objects.length > 0 || hasTypedNumbers || !flat.split(json, offset, length)) {
      return readAny(json, offset, length);
    }
    fillFlat();
    return reader.finish();
  }

  private void fillFlat() {
    reader.begin();
    if (flat.hasNewNames() || !namesAreFlat) {
      noteFlatNames();
    }
    byte[] json = flat.bytes();
    for (int member = 0; member < flat.size(); member++) {
      int index = flat.index(member);
      if (index < 0) {
        if (flat.kind(member) == FlatJson.Kind.TEXT
            && UndeclaredNames.maySayDelete(flat.length(member), json[flat.start(member)])) {
          noteText(flat.name(member), flat.text(member));
        }
        continue;
      }
      FlatJson.Kind kind = flat.kind(member);
      if (kind == FlatJson.Kind.TEXT) {
        cells[index].utf8(json, flat.start(member), flat.length(member));
      } else if (kind == FlatJson.Kind.NUMBER) {
        cells[index].numeral(json, flat.start(member), flat.length(member));
      } else if (kind != FlatJson.Kind.NULL) {
        assert kind != FlatJson.Kind.OBJECT : "this splitter has no inner one";
        cells[index].bool(kind == FlatJson.Kind.TRUE);
      }
    }
  }

  private void noteFlatNames() {
    forgetNames();
    for (int member = 0; member < flat.size(); member++) {
      if (flat.index(member) < 0) {
        noteUndeclared(flat.name(member));
      } else {
        noteNamed(flat.index(member));
      }
    }
    namesAreFlat = true;
  }

  private void forgetNames() {
    namedByRow.clear();
    undeclaredInRow.clear();
    namesAreFlat = false;
  }

  private Row readAny(byte[] json, int offset, int length) {
    reader.begin();
    try (JsonParser parser = parser(json, offset, length)) {
      parser.nextToken();
      Row row = read(parser);
      if (parser.nextToken() != null) {
        throw FurrowException.badInput("nothing may follow the row's object");
      }
      return row;
    } catch (JacksonException e) {
      throw malformed(e);
    }
  }

  /**
   * The first few names that were read and ignored, since the table neither declares nor lists
   * them.
   */
  public Set<String> undeclared() {
    return Collections.unmodifiableSet(undeclared);
  }

  /** The fields that the last object named, if only as null. It changes with the next. */
  public BitSet named() {
    return namedByRow;
  }

  /** The names that were ignored in the last object. It changes with the next. */
  public List<String> undeclaredInRow() {
    return undeclaredInRow;
  }

  private void noteNamed(int cell) {
    if (fieldOfCell[cell] >= 0) {
      namedByRow.set(fieldOfCell[cell]);
    }
  }

  private JsonParser parser(byte[] json, int offset, int length) {
    return FACTORY.createParser(ObjectReadContext.empty(), json, offset, length);
  }

  private Row read(JsonParser parser) {
    return read(parser, () -> {});
  }

  /** Reads the object that the parser is at, over the values that {@code defaults} gives first. */
  public Row read(JsonParser parser, Runnable defaults) {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw FurrowException.badInput("a row is a JSON object");
    }
    reader.begin();
    defaults.run();
    rowsBegun++;
    forgetNames();
    while (true) {
      int index = nextName(parser);
      if (index >= 0) {
        if (givenIn[index] == rowsBegun) {
          throw RowChecks.inField(parser.currentName(), GIVEN_TWICE);
        }
        givenIn[index] = rowsBegun;
        if (index < cells.length) {
          noteNamed(index);
          fill(cells[index], typed[index], parser);
        } else {
          readNested(objects[index - cells.length], parser);
        }
      } else if (index == PropertyNameMatcher.MATCH_UNKNOWN_NAME) {
        skipUndeclared(parser.currentName(), parser);
      } else if (index == PropertyNameMatcher.MATCH_END_OBJECT) {
        return finished();
      } else {
        throw FurrowException.badInput("the JSON ends early");
      }
    }
  }

  private void readNested(RecordMember object, JsonParser parser) {
    JsonToken token = parser.nextToken();
    if (token == JsonToken.VALUE_NULL) {
      namedByRow.or(object.fields());
      return;
    }
    if (token != JsonToken.START_OBJECT) {
      throw object.notAnObject();
    }
    Set<RecordMember> given = new HashSet<>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      RecordMember member = object.get(name);
      if (member == null) {
        skipUndeclared(object.pathTo(name), parser);
      } else if (!given.add(member)) {
        throw member.refusal(GIVEN_TWICE);
      } else if (member.cell() != null) {
        namedByRow.or(member.fields());
        fill(member.cell(), parser);
      } else {
        readNested(member, parser);
      }
    }
  }

  private int nextName(JsonParser parser) {
    try {
      return parser.nextNameMatch(matcher);
    } catch (JacksonException e) {
      // Jackson reads a number or literal together with its name.
      String near = parser.streamReadContext().currentName();
      String cause = malformed(e).getMessage();
      throw near == null ? malformed(e) : RowChecks.inField(shortened(near), cause);
    }
  }

  private static String shortened(String name) {
    return name.length() > MAX_SHOWN_NAME ? name.substring(0, MAX_SHOWN_NAME) : name;
  }

  /** Gives a cell the value of the member whose name the parser is at. */
  public static void fill(Cell cell, JsonParser parser) {
    fill(cell, null, parser);
  }

  private static void fill(Cell cell, @Nullable LongConsumer typed, JsonParser parser) {
    try {
      JsonToken token = parser.nextToken();
      if (typed != null && token == JsonToken.VALUE_NUMBER_INT) {
        fillTyped(cell, typed, parser.getLongValue());
        return;
      }
      switch (token) {
        case VALUE_STRING ->
            cell.text(
                parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
        case VALUE_NUMBER_FLOAT -> fillFloat(cell, parser);
        case VALUE_NUMBER_INT ->
            cell.numeral(
                parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
        case VALUE_TRUE -> cell.bool(true);
        case VALUE_FALSE -> cell.bool(false);
        case VALUE_NULL -> {}
        default -> throw cell.refusal("holds an object or an array, not a single value");
      }
    } catch (JacksonException e) {
      throw cell.refusal(malformed(e).getMessage());
    }
  }

  private static void fillTyped(Cell cell, LongConsumer typed, long count) {
    try {
      typed.accept(count);
    } catch (DateTimeException | ArithmeticException e) {
      throw cell.refusal("is outside the years 1 to 9999");
    }
  }

  /** A parsed 1.5e1 spells itself 15, and would no longer show that it has been a double. */
  private static void fillFloat(Cell cell, JsonParser parser) {
    char[] text = parser.getStringCharacters();
    int start = parser.getStringOffset();
    int length = parser.getStringLength();
    for (int at = start + length - 1; at > start; at--) {
      if (text[at] < '0' || text[at] > '9') {
        cell.numeral(text, start, length);
        return;
      }
    }
    cell.numeral((parser.getString() + ".0").toCharArray(), 0, length + 2);
  }

  private void skipUndeclared(String path, JsonParser parser) {
    noteUndeclared(path);
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      findOperations(path, shortened(path), parser);
    } else if (parser.currentToken() == JsonToken.VALUE_STRING) {
      noteText(path, parser.getString());
    } else {
      parser.skipChildren();
    }
  }

  private void noteText(String name, String text) {
    String sign = ignored.contains(name) ? null : UndeclaredNames.sayingDelete(name, text);
    if (sign != null) {
      noteInRow(sign);
      // The next row may have the same names and another text.
      namesAreFlat = false;
    }
  }

  /** Skips an object. An operation in a list is that of an item, and not the row's. */
  private void findOperations(String outermost, String path, JsonParser parser) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (UndeclaredNames.OPERATIONS.contains(name)) {
        noteInRow(path + "." + name);
      }
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        findOperations(outermost, shortened(path + "." + name), parser);
      } else if (parser.currentToken() == JsonToken.VALUE_STRING && !ignored.contains(outermost)) {
        noteText(outermost, parser.getString());
      } else {
        parser.skipChildren();
      }
    }
  }

  private void noteInRow(String name) {
    if (undeclaredInRow.size() < MAX_UNDECLARED_IN_ROW
        || (undeclaredInRow.size() < 2 * MAX_UNDECLARED_IN_ROW
            && UndeclaredNames.mayMarkDeletion(name))) {
      undeclaredInRow.add(name);
    }
  }

  private void noteUndeclared(String name) {
    noteInRow(name);
    if (undeclared.size() < MAX_UNDECLARED && !ignored.contains(name)) {
      undeclared.add(shortened(name));
    }
  }

  /** A parser's complaint, worded for the writer of the JSON. */
  public static FurrowException malformed(JacksonException e) {
    String withoutAdviceForProgrammers = e.getOriginalMessage().replaceFirst(": enable `.*", "");
    return FurrowException.badInput("not valid JSON: " + withoutAdviceForProgrammers);
  }
}
