package dev.furrow.files;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.arrow.c.ArrowArrayStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBResultSet;
import org.jspecify.annotations.Nullable;

/**
 * A private DuckDB database in a scratch folder. It spills to disk past a fixed memory limit, and
 * never fetches an extension.
 */
final class Duck implements AutoCloseable {
  private static final String MEMORY_LIMIT = "2GB";

  /** A column and its DuckDB type. */
  record Column(String name, String type) {}

  private final Path scratch;
  private final DuckDBConnection connection;
  private final Thread cleanUpOnInterrupt;
  private int links;

  Duck() {
    try {
      scratch = Files.createTempDirectory("furrow-").toAbsolutePath();
      Properties settings = new Properties();
      settings.setProperty("autoinstall_known_extensions", "false");
      settings.setProperty("autoload_known_extensions", "false");
      settings.setProperty("memory_limit", MEMORY_LIMIT);
      settings.setProperty("temp_directory", scratch.resolve("spill").toString());
      // With more, the calling thread spins for as long as another works or waits for the cluster.
      settings.setProperty("threads", "1");
      settings.setProperty("jdbc_stream_results", "true");
      connection =
          DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (SQLException e) {
      throw FurrowException.of(e);
    }
    cleanUpOnInterrupt = new Thread(() -> Folders.delete(scratch));
    Runtime.getRuntime().addShutdownHook(cleanUpOnInterrupt);
    execute("SET TimeZone = 'UTC'");
  }

  static String literal(Object text) {
    return "'" + text.toString().replace("'", "''") + "'";
  }

  static String identifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /**
   * A literal that names exactly this file. DuckDB takes a path for a pattern or a URL even when it
   * is quoted, so it gets a plainly named link instead.
   */
  String source(Path file) {
    try {
      Path link = scratch.resolve("file" + links++ + (Format.isCompressed(file) ? ".gz" : ""));
      return literal(Files.createSymbolicLink(link, file.toAbsolutePath()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A place for a file that ends with this database. */
  Path scratchFile(String name) {
    return scratch.resolve(name);
  }

  void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw refusal(e);
    }
  }

  /** Names a stream, which one query may then read. */
  void register(String name, ArrowArrayStream stream) {
    connection.registerArrowStream(name, stream);
  }

  long count(String relation) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT count(*) FROM " + relation)) {
      result.next();
      return result.getLong(1);
    } catch (SQLException e) {
      throw refusal(e);
    }
  }

  /** For small results: each row is a map from column to value. */
  void forEachRow(String query, Consumer<Map<String, @Nullable Object>> action) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      ResultSetMetaData columns = result.getMetaData();
      while (result.next()) {
        Map<String, @Nullable Object> row = new LinkedHashMap<>();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          row.put(columns.getColumnLabel(column), result.getObject(column));
        }
        action.accept(row);
      }
    } catch (SQLException e) {
      throw refusal(e);
    }
  }

  List<Column> columns(String relation) {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("DESCRIBE SELECT * FROM " + relation)) {
      List<Column> columns = new ArrayList<>();
      while (result.next()) {
        columns.add(new Column(result.getString("column_name"), result.getString("column_type")));
      }
      return columns;
    } catch (SQLException e) {
      throw refusal(e);
    }
  }

  /** Streams a query's result. Close it before this database. */
  ArrowReader stream(String sql, BufferAllocator memory, int batchRows) throws SQLException {
    ResultSet result = connection.prepareStatement(sql).executeQuery();
    return (ArrowReader) result.unwrap(DuckDBResultSet.class).arrowExportStream(memory, batchRows);
  }

  DuckDBAppender appender(String table) throws SQLException {
    return connection.createAppender(table);
  }

  /** DuckDB's first line, without the scratch paths that the user never named. */
  FurrowException refusal(SQLException failure) {
    String message =
        String.valueOf(failure.getMessage())
            .lines()
            .filter(line -> !line.contains("pending query result"))
            .findFirst()
            .orElse("");
    return FurrowException.badInput(
        message.replaceAll(" ?['\"]?" + Pattern.quote(scratch.toString()) + "/[\\w.]*['\"]?", ""));
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException e) {
      throw FurrowException.of(e);
    } finally {
      Runtime.getRuntime().removeShutdownHook(cleanUpOnInterrupt);
      Folders.delete(scratch);
    }
  }
}
