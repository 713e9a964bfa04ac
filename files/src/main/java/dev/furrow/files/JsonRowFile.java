package dev.furrow.files;

import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.JsonRows;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Rows from JSON objects, one after another or in an array, under the rules of the HTTP API. */
final class JsonRowFile extends RowFile {
  private final JsonObjects objects;
  private final JsonRows rows;
  private final Runnable fillFromPartition = this::fillFromPartition;

  JsonRowFile(InputFile file, RowReader reader, CsvOptions options) throws IOException {
    super(file, reader, options);
    if (file.size() == 0) {
      throw FurrowException.badInput("the file is empty");
    }
    useFoldersWhereAbsent(this::hasColumn);
    rows = new JsonRows(reader);
    objects = new JsonObjects(file, options);
  }

  /** JSON may leave out its nulls, so only the whole file shows that a column is absent. */
  private boolean hasColumn(String name) {
    try (JsonObjects all = new JsonObjects(file, options)) {
      return all.anyNames(name);
    } catch (JacksonException e) {
      return false; // The reading itself gets there, and names the line.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  @Nullable Row read() {
    JsonParser parser = objects.parser();
    try {
      return objects.advance() ? rows.read(parser, fillFromPartition) : null;
    } catch (JacksonException e) {
      throw JsonObjects.explain(e);
    } catch (FurrowException e) {
      throw parser.hasToken(JsonToken.VALUE_STRING) && parser.hasStringCharacters()
          ? CsvOptions.withAdvice(e, parser.getString())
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
  public List<String> absentFields() {
    return rows.absent().stream().filter(name -> file.partitionColumn(name) == null).toList();
  }

  @Override
  public void close() {
    objects.close();
  }
}
