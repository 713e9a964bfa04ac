package dev.furrow.server.http;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.registry.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A whole HTTP answer. */
public record Response(int status, String contentType, byte[] body, Map<String, String> headers) {
  public static final String JSON = "application/json";
  private static final String RETRY = "furrow-retry";

  /** The registry tags its results with their type, which users have no need of. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NONE)
  private interface Untagged {}

  private static final JsonMapper MAPPER =
      Json.MAPPER.rebuild().addMixIn(Result.class, Untagged.class).build();

  private record Problem(String code, String message, @Nullable List<String> reasons) {}

  public static Response of(String contentType, byte[] body) {
    return new Response(200, contentType, body, Map.of());
  }

  public static Response json(Object value) {
    return of(JSON, MAPPER.writeValueAsBytes(value));
  }

  /** Says that fewer requests would cure the refusal, so that a client sends fewer. */
  Response asShed() {
    Map<String, String> all = new HashMap<>(headers);
    all.put("furrow-shed", "true");
    return new Response(status, contentType, body, all);
  }

  public static Response error(FurrowException failure) {
    Problem problem =
        new Problem(
            failure.code().code(),
            failure.getMessage(),
            failure.reasons().isEmpty() ? null : failure.reasons());
    String retry = failure.anotherNodeMayDoBetter() ? "elsewhere" : "later";
    Map<String, String> headers =
        switch (failure.code()) {
          case UNAUTHENTICATED -> Map.of("www-authenticate", "Bearer");
          case OVERLOADED -> Map.of("retry-after", "1", RETRY, retry);
          case STALE, UNAVAILABLE, OUTCOME_UNKNOWN -> Map.of(RETRY, retry);
          default -> Map.of();
        };
    return new Response(
        failure.code().httpStatus(), JSON, Json.bytes(Map.of("error", problem)), headers);
  }
}
