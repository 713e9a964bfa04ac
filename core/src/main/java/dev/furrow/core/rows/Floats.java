package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.FurrowException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The largest 32-bit float of each column of some JSON rows. JSON hides that a number was one, and
 * only the table's types say whether it is too coarse, so the media type lists them.
 */
public final class Floats {
  public static final String PARAMETER = "float32";

  /** Leaves room for a request's other headers. The smallest floats are left out first. */
  private static final int MAX_CHARS = 4096;

  private final Map<String, Float> largest = new HashMap<>();

  public void note(String column, float value) {
    if (Float.isFinite(value)) {
      largest.merge(column, Math.abs(value), Math::max);
    }
  }

  /** What to append to the media type. */
  public String parameter() {
    StringJoiner list = new StringJoiner(",", "; " + PARAMETER + "=\"", "\"").setEmptyValue("");
    List<String> entries =
        largest.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .map(entry -> URLEncoder.encode(entry.getKey(), UTF_8) + ":" + entry.getValue())
            .toList();
    for (String entry : entries) {
      if (list.length() + entry.length() <= MAX_CHARS) {
        list.add(entry);
      }
    }
    return list.toString();
  }

  /** What a request's field {@code float32} lists, or null if no input is a float. */
  public static @Nullable List<String> namesIn(@Nullable Map<String, ?> inputs) {
    List<String> names =
        inputs == null
            ? List.of()
            : inputs.keySet().stream().filter(name -> inputs.get(name) instanceof Float).toList();
    return names.isEmpty() ? null : names;
  }

  /** Refuses an entry of such a list as a file's float would be refused. */
  public static void requireIntact(String entry, RowReader reader) {
    int colon = entry.indexOf(':');
    try {
      Cell cell = reader.cell(URLDecoder.decode(entry.substring(0, colon), UTF_8));
      if (cell != null) {
        cell.requireIntact(Float.parseFloat(entry.substring(colon + 1)));
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw FurrowException.badInput("the media type's " + PARAMETER + " must list NAME:NUMBER");
    }
  }
}
