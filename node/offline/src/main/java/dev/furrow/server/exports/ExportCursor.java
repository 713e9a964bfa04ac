package dev.furrow.server.exports;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Where in a range of hashes an export goes on. It names no shard, so it outlasts a split.
 *
 * @param within the entity with the hash {@code first} that the last page ended in, if any
 * @param time that entity's event time at which to go on
 * @param given how many of its rows at that time earlier pages have
 */
record ExportCursor(long first, long last, @Nullable EntityKey within, long time, long given) {
  static ExportCursor from(long first, long last) {
    return new ExportCursor(first, last, null, 0, 0);
  }

  String encode() {
    return Base64.getUrlEncoder().encodeToString(Json.bytes(this));
  }

  static ExportCursor decode(String text) {
    try {
      if (Json.read(Base64.getUrlDecoder().decode(text), ExportCursor.class)
              instanceof ExportCursor cursor
          && Long.compareUnsigned(cursor.first, cursor.last) <= 0) {
        return cursor;
      }
    } catch (IllegalArgumentException | JacksonException _) {
      // As for any other text that is no cursor.
    }
    throw FurrowException.badInput(
        "cursor must be one of the export's, or the Furrow-Next of a page");
  }
}
