package dev.furrow.cli;

import dev.furrow.core.Durations;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.files.Place;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads options as the rest of Furrow spells them. */
final class Converters {
  private static final Pattern SHORTEST_NUMBER =
      Pattern.compile("0|-?[1-9]\\d*|-?\\d+\\.\\d*[1-9]");

  private Converters() {}

  static CommandLine register(CommandLine parser) {
    return parser
        .registerConverter(Duration.class, of(Durations::parse))
        .registerConverter(Instant.class, of(text -> Times.instant(Times.parse(text))))
        .registerConverter(Place.class, of(Place::new))
        .registerConverter(JsonNode.class, Converters::scalar)
        .registerConverter(EntityKey.class, of(EntityKey::of));
  }

  private static <T> ITypeConverter<T> of(Function<String, T> parse) {
    return text -> {
      try {
        return parse.apply(text);
      } catch (FurrowException e) {
        throw new TypeConversionException(e.getMessage());
      }
    };
  }

  /** A share, as {@code 5%} or {@code 0.05}. */
  static final class Share implements ITypeConverter<Double> {
    @Override
    public Double convert(String text) {
      if (text.matches("\\d*\\.?\\d+%?")) {
        int places = text.endsWith("%") ? 2 : 0;
        double share = new BigDecimal(text.replace("%", "")).movePointLeft(places).doubleValue();
        if (share <= 1) {
          return share;
        }
      }
      throw new TypeConversionException("'" + text + "' is not a share such as 5% or 0.05");
    }
  }

  /** A model's version, as {@code 3} or {@code v3}. */
  static final class ModelVersion implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("v?\\d{1,9}")) {
        throw new TypeConversionException("'" + text + "' is not a version such as 3");
      }
      return Integer.valueOf(text.replace("v", ""));
    }
  }

  /**
   * A number, a boolean or a quoted string as in JSON; anything else is text as it stands. So is a
   * number whose spelling would be lost, such as 12E3: a numeric input reads text too.
   */
  private static JsonNode scalar(String text) {
    try {
      JsonNode value = Json.MAPPER.readTree(text);
      boolean losesSpelling = value.isNumber() && !SHORTEST_NUMBER.matcher(text).matches();
      return value.isValueNode() && !losesSpelling ? value : Json.MAPPER.stringNode(text);
    } catch (JacksonException e) {
      return Json.MAPPER.stringNode(text);
    }
  }
}
