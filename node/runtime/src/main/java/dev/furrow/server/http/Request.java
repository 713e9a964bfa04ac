package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.FurrowException;
import dev.furrow.server.scheduling.Ticket;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A whole HTTP request that passed its route's access rule.
 *
 * @param parameters the path's segments that stand where the route has braces
 * @param memory the room for whatever the body is parsed into
 * @param mayPredateAThaw whether it may have waited in this node while that was frozen
 * @param serial random, to tell it from other requests
 */
public record Request(
    Actor actor,
    String uri,
    Map<String, String> parameters,
    Function<String, @Nullable String> headers,
    byte[] body,
    JsonMemory.Share memory,
    Ticket ticket,
    BooleanSupplier mayPredateAThaw,
    int serial) {
  private static final int MAX_KEY_LENGTH = 200;

  public String parameter(String name) {
    return Bodies.required(parameters.get(name), name);
  }

  public int intParameter(String name) {
    return wholeNumber(parameter(name), name);
  }

  public @Nullable String query(String name) {
    List<String> values = new QueryStringDecoder(uri).parameters().get(name);
    return values == null ? null : values.getLast();
  }

  public int intQuery(String name, int fallback) {
    String text = query(name);
    return text == null ? fallback : wholeNumber(text, name);
  }

  public @Nullable String header(String name) {
    return headers.apply(name);
  }

  public @Nullable String idempotencyKey() {
    String key = header("idempotency-key");
    if (key != null && key.isBlank()) {
      throw FurrowException.badInput(
          "Idempotency-Key is empty; give each change a key of its own, or leave the header out");
    }
    if (key != null && key.length() > MAX_KEY_LENGTH) {
      throw FurrowException.badInput("Idempotency-Key is over " + MAX_KEY_LENGTH + " characters");
    }
    return key;
  }

  /** The body as a record; unknown fields are refused. */
  public <T> T json(Class<T> type) {
    memory.cover(body);
    return Bodies.read(body, type);
  }

  private static int wholeNumber(String text, String name) {
    if (!text.matches("\\d{1,9}")) {
      throw FurrowException.badInput(
          name + " must be a whole number of at most nine digits, not '" + text + "'");
    }
    return Integer.parseInt(text);
  }
}
