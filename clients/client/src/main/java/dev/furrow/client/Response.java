package dev.furrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FeatureNames;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.dataformat.cbor.CBORFactory;

/**
 * A node's answer, of any status.
 *
 * @param node who answered
 */
public record Response(URI node, int status, List<Map.Entry<String, String>> headers, byte[] body) {
  private static final CBORFactory CBOR_PARSERS = new CBORFactory();

  /** Newer servers may add fields; decimals keep their scale. */
  private static final ClassValue<ObjectReader> READERS =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return Json.MAPPER
              .readerFor(type)
              .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
        }
      };

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /** This response if it succeeded; else throws what the node reported. */
  public Response orThrow() {
    if (!succeeded()) {
      throw error();
    }
    return this;
  }

  public @Nullable String header(String name) {
    for (Map.Entry<String, String> header : headers) {
      if (header.getKey().equalsIgnoreCase(name)) {
        return header.getValue();
      }
    }
    return null;
  }

  public String text() {
    return new String(body, UTF_8);
  }

  public JsonNode json() {
    return Json.MAPPER.readTree(body);
  }

  public <T> T as(Class<T> type) {
    ObjectReader reader = READERS.get(type);
    if (!FeatureNames.CBOR.equals(header("content-type"))) {
      return reader.readValue(body);
    }
    try (JsonParser parser = CBOR_PARSERS.createParser(ObjectReadContext.empty(), body)) {
      return reader.readValue(parser);
    }
  }

  /** Whether the node refused it for getting too many, and not for anything in the request. */
  boolean wasShed() {
    return status == ErrorCode.OVERLOADED.httpStatus() && header("furrow-shed") != null;
  }

  FurrowException error() {
    FurrowException error = describedError();
    return "later".equals(header("furrow-retry")) ? error.onEveryNode() : error;
  }

  private FurrowException describedError() {
    JsonNode error = errorBody();
    String code = error.path("code").asString("");
    return new FurrowException(
        Arrays.stream(ErrorCode.values())
            .filter(known -> known.code().equals(code))
            .findFirst()
            .orElseGet(this::codeOfStatus),
        error.path("message").asString(node + " answered with HTTP status " + status),
        error.path("reasons").valueStream().map(reason -> reason.asString("")).toList());
  }

  /** A proxy's error page is not JSON, and then only the status is known. */
  private JsonNode errorBody() {
    try {
      JsonNode error = json().path("error");
      // The Open Inference Protocol's errors are one text, which Furrow starts with the code.
      String[] parts = error.isString() ? error.asString().split(": ", 2) : new String[0];
      return parts.length < 2
          ? error
          : Json.MAPPER.createObjectNode().put("code", parts[0]).put("message", parts[1]);
    } catch (JacksonException e) {
      return Json.MAPPER.missingNode();
    }
  }

  private ErrorCode codeOfStatus() {
    if (status >= 500) {
      return ErrorCode.OUTCOME_UNKNOWN;
    }
    return Arrays.stream(ErrorCode.values())
        .filter(known -> known.httpStatus() == status)
        .findFirst()
        .orElse(ErrorCode.INTERNAL);
  }
}
