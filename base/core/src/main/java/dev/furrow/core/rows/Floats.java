package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;

/**
 * The 32-bit floats of some JSON rows. JSON hides that a number was one, and only the table's types
 * say whether it is too coarse, so the media type lists each column's largest, under its path's
 * names with slashes between them. Where a header can't hold that list, a tab follows each float,
 * which leaves the JSON's meaning alone.
 */
public final class Floats {
  public static final String PARAMETER = "float32";

  /** Stands in for the list. */
  private static final String TABBED = "tabbed";

  /** Leaves room for a request's other headers. */
  private static final int MAX_CHARS = 4096;

  /** The JSON to send, and what to append to its media type. */
  public record Marked(String parameter, byte[] json) {}

  private final Map<List<String>, Float> largest = new HashMap<>();
  private final BitSet ends = new BitSet();

  /** Takes a float whose digits end just before byte {@code end} of the JSON. */
  public void note(TokenStreamContext place, float value, int end) {
    List<String> steps = JsonPlaces.stepsTo(place);
    if (Float.isFinite(value) && !steps.isEmpty()) {
      largest.merge(steps, Math.abs(value), Math::max);
      ends.set(end);
    }
  }

  /** Takes the JSON whose floats were noted. */
  public Marked mark(byte[] json) {
    StringJoiner list = new StringJoiner(",", "; " + PARAMETER + "=\"", "\"").setEmptyValue("");
    largest.forEach(
        (steps, value) ->
            list.add(
                steps.stream()
                        .map(step -> URLEncoder.encode(step, UTF_8))
                        .collect(Collectors.joining("/"))
                    + ":"
                    + value));
    if (list.length() <= MAX_CHARS) {
      return new Marked(list.toString(), json);
    }
    ByteBuffer tabbed = ByteBuffer.allocate(json.length + ends.cardinality());
    for (int at = 0; at < json.length; at++) {
      if (ends.get(at)) {
        tabbed.put((byte) '\t');
      }
      tabbed.put(json[at]);
    }
    return new Marked("; " + PARAMETER + "=" + TABBED, tabbed.array());
  }

  /** What a request's field {@code float32} lists, or null if no input is a float. */
  public static @Nullable List<String> namesIn(@Nullable Map<String, ?> inputs) {
    List<String> names =
        inputs == null
            ? List.of()
            : inputs.keySet().stream().filter(name -> inputs.get(name) instanceof Float).toList();
    return names.isEmpty() ? null : names;
  }

  /** Refuses what the parameter's entries name, as a file's float would be refused. */
  public static void requireIntact(List<String> entries, byte[] json, RowReader reader) {
    if (entries.isEmpty()) {
      return;
    }
    JsonPlaces places = new JsonPlaces(reader);
    if (entries.equals(List.of(TABBED))) {
      requireTabbedIntact(json, places);
    } else {
      entries.forEach(entry -> requireIntact(entry, places));
    }
  }

  private static void requireTabbedIntact(byte[] json, JsonPlaces places) {
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        Cell cell =
            token == JsonToken.VALUE_NUMBER_FLOAT
                ? places.cellAt(parser.streamReadContext())
                : null;
        if (cell != null) {
          long end = parser.currentTokenLocation().getByteOffset() + parser.getStringLength();
          if (end < json.length && json[(int) end] == '\t') {
            cell.requireIntact(parser.getFloatValue());
          }
        }
      }
    } catch (JacksonException e) {
      throw JsonRows.malformed(e);
    }
  }

  private static void requireIntact(String entry, JsonPlaces places) {
    int colon = entry.indexOf(':');
    try {
      Cell cell =
          places.cellAt(
              Stream.of(entry.substring(0, colon).split("/", -1))
                  .map(step -> URLDecoder.decode(step, UTF_8))
                  .toList());
      if (cell != null) {
        cell.requireIntact(Float.parseFloat(entry.substring(colon + 1)));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw FurrowException.badInput("the media type's " + PARAMETER + " must list NAME:NUMBER");
    }
  }
}
