package dev.furrow.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.rows.Floats;
import dev.furrow.core.rows.RowBatch;
import java.io.ByteArrayOutputStream;
import java.sql.Date;
import java.sql.Timestamp;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.util.JsonGeneratorDelegate;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** What a request carries. The bytes are not copied, so leave them alone until the call ends. */
public record Body(String contentType, byte[] bytes) {
  static final Body EMPTY = new Body("application/json", new byte[0]);

  private static final Pattern ROWS_PATH =
      Pattern.compile("/v1/(sources|views|loads)/[^/]+/(events|rows)(\\?.*)?");

  private static final JsonMapper CALLS =
      Json.MAPPER
          .rebuild()
          .propertyNamingStrategy(new FieldNames())
          .enumNamingStrategy(Body::enumName)
          .disable(SerializationFeature.WRAP_EXCEPTIONS)
          .addModule(
              new SimpleModule()
                  .addSerializer(Timestamp.class, spelt(Timestamp::toInstant))
                  .addSerializer(Date.class, spelt(Date::toLocalDate)))
          .build();

  /** A null that is left out would read as a column that the writer lacks. */
  private static final JsonMapper ROWS =
      CALLS
          .rebuild()
          .changeDefaultPropertyInclusion(all -> all.withValueInclusion(JsonInclude.Include.ALWAYS))
          .build();

  /** Jackson's snake case would drop an underscore of a retraction's mark, or of Debezium's. */
  private static final class FieldNames extends PropertyNamingStrategies.SnakeCaseStrategy {
    private static final long serialVersionUID = 1;

    @Override
    protected String translate(String name) {
      return name.equals("_deleted") || name.startsWith("__") ? name : super.translate(name);
    }
  }

  /** Any value that Jackson can write, such as a record, a map, or a list of rows. */
  public static Body json(Object value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Floats floats = new Floats();
    try (JsonGenerator json = noting(floats, bytes)) {
      ROWS.writeValue(json, value);
    }
    Floats.Marked marked = floats.mark(bytes.toByteArray());
    return new Body("application/json" + marked.parameter(), marked.json());
  }

  private static JsonGenerator noting(Floats floats, ByteArrayOutputStream bytes) {
    return new JsonGeneratorDelegate(ROWS.createGenerator(bytes)) {
      @Override
      public JsonGenerator writeNumber(float value) {
        super.writeNumber(value);
        floats.note(streamWriteContext(), value, bytes.size() + streamWriteOutputBuffered());
        return this;
      }
    };
  }

  /** A request, without the fields that are not set. */
  static Body call(Object request) {
    return new Body("application/json", CALLS.writeValueAsBytes(request));
  }

  /** Only the path tells a single row from a request. */
  static Body forPath(String path, Object value) {
    return ROWS_PATH.matcher(path).matches() ? json(value) : call(value);
  }

  /**
   * The API spells Furrow's enums in lower case, and earlier clients sent callers' so too. Either
   * spelling would fail some caller's filters without a word.
   */
  private static String enumName(MapperConfig<?> config, AnnotatedClass type, String name) {
    String lower = EnumNamingStrategies.SNAKE_CASE.convertEnumToExternalName(config, type, name);
    if (!lower.equals(name) && !type.getName().startsWith("dev.furrow.")) {
      throw FurrowException.badInput(
          "%s is an enum, which could be sent as %s or as %s; send its name(), or give it a @JsonValue"
              .formatted(type.getName(), name, lower));
    }
    return lower;
  }

  /** Jackson would write JDBC's times as instants, to the millisecond. */
  private static <T> ValueSerializer<T> spelt(Function<T, Object> as) {
    return new ValueSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator json, SerializationContext context) {
        json.writeString(as.apply(value).toString());
      }
    };
  }

  public static Body jsonLines(byte[] lines) {
    return new Body("application/x-ndjson", lines);
  }

  /** The cheapest form for the cluster to read. */
  public static Body rows(RowBatch batch) {
    return new Body(RowBatch.MEDIA_TYPE, batch.encode());
  }

  /**
   * The same, from input that had no column for some fields. The cluster refuses it unless they are
   * optional.
   *
   * @param absent those fields' positions in the table
   */
  public static Body rows(RowBatch batch, Collection<Integer> absent) {
    return rows(batch, absent, List.of());
  }

  /**
   * The same, where some rows had fields that others left out.
   *
   * @param leftOut those fields' positions in the table
   */
  public static Body rows(RowBatch batch, Collection<Integer> absent, Collection<Integer> leftOut) {
    return new Body(
        RowBatch.MEDIA_TYPE
            + parameter(RowBatch.ABSENT, absent)
            + parameter(RowBatch.LEFT_OUT, leftOut),
        batch.encode());
  }

  private static String parameter(String name, Collection<Integer> fields) {
    String listed = fields.stream().map(String::valueOf).collect(joining(","));
    return fields.isEmpty() ? "" : "; %s=\"%s\"".formatted(name, listed);
  }
}
