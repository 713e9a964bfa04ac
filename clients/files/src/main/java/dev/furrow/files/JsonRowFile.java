package dev.furrow.files;

import dev.furrow.core.Field;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.FlatColumns;
import dev.furrow.core.rows.JsonPlaces;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Rows from JSON objects, one after another or in an array, under the rules of the HTTP API. */
final class JsonRowFile extends RowFile {
  private final JsonObjects objects;
  private final JsonRows rows;

  private final Runnable fillFromPartition = this::fillFromPartition;
  private final BitSet inFolders = new BitSet();
  private final BitSet inRow = new BitSet();
  private final BitSet inAnyRow = new BitSet();

  JsonRowFile(InputFile file, RowReader reader, CsvOptions options) throws IOException {
    super(file, reader, options);
    if (file.size() == 0) {
      throw FurrowException.badInput("the file is empty");
    }
    Map<String, Boolean> everNamed = new HashMap<>();
    Predicate<String> hasColumn = name -> everNamed.computeIfAbsent(name, this::isEverNamed);
    FlatColumns folders = Binding.folders(file, reader).requireWholePaths(hasColumn.negate());
    useFoldersWhereAbsent(folders, hasColumn);
    rows = new JsonRows(reader);
    List<Field> fields = reader.schema().fields();
    for (int field = 0; field < fields.size(); field++) {
      String name = fields.get(field).name();
      inFolders.set(
          field, file.partitionColumn(folders.nameOf(name)) != null && !hasColumn.test(name));
    }
    objects = open();
  }

  private JsonObjects open() throws IOException {
    JsonPlaces places = new JsonPlaces(reader);
    return new JsonObjects(file, nulls, place -> Nulls.Target.of(places.cellAt(place)));
  }

  /** JSON may leave out its nulls, so only the whole file shows that a column is absent. */
  private boolean isEverNamed(String column) {
    try (JsonObjects all = open()) {
      return all.findMember(reader.schema().stepsTo(column));
    } catch (JacksonException | FurrowException e) {
      return true; // The reading itself gets there, and names the line.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  @Nullable Row read() {
    JsonParser parser = objects.parser();
    try {
      if (!objects.advance()) {
        return null;
      }
      Row row = rows.read(parser, fillFromPartition);
      inRow.clear();
      inRow.or(inFolders);
      inRow.or(rows.named());
      inAnyRow.or(inRow);
      return row;
    } catch (JacksonException e) {
      throw JsonObjects.explain(e);
    } catch (FurrowException e) {
      throw parser.hasToken(JsonToken.VALUE_STRING) && parser.hasStringCharacters()
          ? Nulls.withAdvice(e, parser.getString())
          : e;
    }
  }

  @Override
  String position() {
    return objects.position();
  }

  @Override
  public long bytesRead() {
    return objects.bytesRead();
  }

  @Override
  public Set<String> ignoredColumns() {
    return rows.undeclared();
  }

  @Override
  public Collection<String> undeclaredInRow() {
    return unreadFolders.isEmpty()
        ? rows.undeclaredInRow()
        : Stream.concat(rows.undeclaredInRow().stream(), undeclaredInFolders().stream()).toList();
  }

  @Override
  public List<String> absentFields() {
    List<Field> fields = reader.schema().fields();
    // By name, since labels may read one column twice: as an input and as a key.
    List<String> named = inAnyRow.stream().mapToObj(field -> fields.get(field).name()).toList();
    return fields.stream()
        .map(Field::name)
        .filter(Predicate.not(Set.copyOf(named)::contains))
        .toList();
  }

  @Override
  public BitSet named() {
    return inRow;
  }

  @Override
  public void close() {
    objects.close();
  }
}
