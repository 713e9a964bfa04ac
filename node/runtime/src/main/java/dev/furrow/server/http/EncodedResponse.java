package dev.furrow.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.furrow.core.FeatureNames;
import dev.furrow.net.SocketWriter;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;

/** An answer as it goes to its client. */
final class EncodedResponse {
  /** Comes back with the answer, so that a caller can tell that the answer is its own. */
  private static final String REQUEST_ID = "furrow-request-id";

  private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1);
  private static final int OK = 200;
  private static final String JSON_START = start(OK, Response.JSON);
  private static final String CBOR_START = start(OK, FeatureNames.CBOR);

  private final byte[] head;
  private final byte[] body;

  private EncodedResponse(byte[] head, byte[] body) {
    this.head = head;
    this.body = body;
  }

  static ByteBuffer goAhead() {
    return SocketWriter.begin(CONTINUE.length).put(CONTINUE);
  }

  static EncodedResponse of(Response response, Head request, boolean keepAlive) {
    StringBuilder text = new StringBuilder(128);
    text.append(startOf(response));
    text.append(response.body().length);
    if (keepAlive == request.isHttp10) {
      text.append("\r\nconnection: ").append(keepAlive ? "keep-alive" : "close");
    }
    if (request.header(REQUEST_ID) instanceof String id) {
      addHeader(REQUEST_ID, id, text);
    }
    if (!response.headers().isEmpty()) {
      response.headers().forEach((name, value) -> addHeader(name, value, text));
    }
    return new EncodedResponse(
        text.append("\r\n\r\n").toString().getBytes(ISO_8859_1),
        request.method.equals("HEAD") ? new byte[0] : response.body());
  }

  private static String startOf(Response response) {
    String type = response.contentType();
    if (response.status() == OK && type.equals(Response.JSON)) {
      return JSON_START;
    }
    return response.status() == OK && type.equals(FeatureNames.CBOR)
        ? CBOR_START
        : start(response.status(), type);
  }

  private static String start(int status, String contentType) {
    return ("HTTP/1.1 " + status + " " + HttpResponseStatus.valueOf(status).reasonPhrase())
        + ("\r\ncontent-type: " + contentType + "\r\ncontent-length: ");
  }

  private static void addHeader(String name, String value, StringBuilder text) {
    if (HttpHeaderValidationUtil.validateValidHeaderValue(value) >= 0) {
      throw new IllegalArgumentException("the header " + name + " has a forbidden character");
    }
    text.append("\r\n").append(name).append(": ").append(value);
  }

  int length() {
    return head.length + body.length;
  }

  /** Writes as much as fits of what follows the first bytes, and returns how far that got. */
  int writeTo(ByteBuffer piece, int first) {
    int end = first + Math.min(piece.remaining(), length() - first);
    if (first < head.length) {
      piece.put(head, first, Math.min(end, head.length) - first);
    }
    if (end > head.length) {
      int from = Math.max(first, head.length);
      piece.put(body, from - head.length, end - from);
    }
    return end;
  }
}
