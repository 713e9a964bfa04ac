package dev.furrow.files;

import dev.furrow.core.Json;
import dev.furrow.core.rows.JsonRows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonParserDelegate;

/** The values of a JSON file, one after another or in an array. */
final class JsonObjects implements AutoCloseable {
  /** Python writes a missing number as a bare NaN. */
  private static final JsonFactory FACTORY =
      Json.MAPPER
          .tokenStreamFactory()
          .rebuild()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();

  /** Shows NaN, and the options' spellings of null, as nulls. */
  private static final class WithNulls extends JsonParserDelegate {
    private final Nulls nulls;
    private final Function<TokenStreamContext, Nulls.Target> targets;

    WithNulls(JsonParser parser, Nulls nulls, Function<TokenStreamContext, Nulls.Target> targets) {
      super(parser);
      this.nulls = nulls;
      this.targets = targets;
    }

    @Override
    public JsonToken nextToken() {
      JsonToken token = super.nextToken();
      return token != null && standsForNull(token) ? JsonToken.VALUE_NULL : token;
    }

    /** It makes a string of the token only if that could matter. */
    private boolean standsForNull(JsonToken token) {
      if (token.isNumeric()) {
        return (isNaN() || !nulls.numbers().isEmpty())
            && nulls.hasNumber(getString(), targetOf(token));
      }
      if (token != JsonToken.VALUE_STRING) {
        return false;
      }
      Nulls.Target target = targetOf(token);
      return (target != Nulls.Target.TEXT || !nulls.texts().isEmpty())
          && nulls.has(getString(), target);
    }

    /** A fraction that no number field takes, as in a label file, is a double. */
    private Nulls.Target targetOf(JsonToken token) {
      Nulls.Target target = targets.apply(streamReadContext());
      return target == Nulls.Target.TEXT && token == JsonToken.VALUE_NUMBER_FLOAT
          ? Nulls.Target.DOUBLE
          : target;
    }
  }

  private final TextInput input;
  private final JsonParser parser;

  /**
   * @param targets by place, what its column makes of a text
   */
  JsonObjects(InputFile file, Nulls nulls, Function<TokenStreamContext, Nulls.Target> targets)
      throws IOException {
    input = TextInput.open(file);
    try {
      parser =
          new WithNulls(
              FACTORY.createParser(ObjectReadContext.empty(), input.bytes()), nulls, targets);
    } catch (JacksonException e) {
      input.bytes().close();
      throw explain(e);
    }
  }

  JsonParser parser() {
    return parser;
  }

  /** Moves the parser to the start of the next value; false at the end. */
  boolean advance() {
    JsonToken token = parser.nextToken();
    while (token == JsonToken.END_ARRAY || (token == JsonToken.START_ARRAY && isOutermost())) {
      token = parser.nextToken();
    }
    return token != null;
  }

  /** Reads on until a row has a member at those steps, or a null on the way; false if none does. */
  boolean findMember(List<String> steps) {
    while (advance()) {
      if (objectHas(steps)) {
        return true;
      }
    }
    return false;
  }

  private boolean objectHas(List<String> steps) {
    for (String name; (name = parser.nextName()) != null; parser.skipChildren()) {
      boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
      if (name.equals(steps.getFirst())
          && (steps.size() == 1 || !isObject || objectHas(steps.subList(1, steps.size())))) {
        return true;
      }
    }
    return false;
  }

  long bytesRead() {
    return input.position();
  }

  String position() {
    return "line " + parser.currentLocation().getLineNr();
  }

  static RuntimeException explain(JacksonException failure) {
    return failure.getCause() instanceof IOException unreadable
        ? new UncheckedIOException(unreadable)
        : JsonRows.malformed(failure);
  }

  private boolean isOutermost() {
    return parser.streamReadContext().getParent().inRoot();
  }

  @Override
  public void close() {
    parser.close();
  }
}
