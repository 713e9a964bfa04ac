package dev.furrow.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDecoderTest {
  private static final String POST = "POST / HTTP/1.1\r\n";
  private static final String CHUNKED = POST + "Transfer-Encoding: chunked\r\n\r\n";
  private static final String SOUND =
      "POST /v1/read?a=%20 HTTP/1.1\r\nAUTHORIZATION:\t Bearer x \r\nContent-Length: 5\r\n\r\nhello\r\n"
          + (CHUNKED + "3;a=\"b\"\r\nabc\r\n0A\r\n0123\r\n6789\r\n0\r\nSum: 1\r\n\r\n")
          + "GET /ready HTTP/1.0\r\nEmpty:\r\nConnection: te, Keep-Alive\r\n\r\n"
          + "HEAD / HTTP/1.1\r\nConnection: close\r\n\r\n";

  private record Seen(
      String method, String uri, @Nullable String authorization, boolean keepsAlive, String body) {}

  private record Outcome(List<Seen> requests, boolean isMalformed) {}

  @Test
  void readsRequestsOfEveryFramingHoweverTheyAreCut() {
    for (int size = 1; size <= SOUND.length(); size++) {
      int piece = size;
      assertThat(decode(SOUND, () -> piece))
          .isEqualTo(
              new Outcome(
                  List.of(
                      new Seen("POST", "/v1/read?a=%20", "Bearer x", true, "hello"),
                      new Seen("POST", "/", null, true, "abc0123\r\n6789"),
                      new Seen("GET", "/ready", null, true, ""),
                      new Seen("HEAD", "/", null, false, "")),
                  false));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\u0016\u0003\u0001",
        "SSH-2.0-OpenSSH\r\n",
        "GET / HTTP/1.1\n",
        "GET  / HTTP/1.1\r\n",
        "PRI * HTTP/2.0\r\n",
        POST + "Content-Length: 1\r\nContent-Length: 1\r\n",
        POST + "Content-Length: +1\r\n",
        POST + "Content-Length: 1, 1\r\n",
        POST + "Content-Length: 18446744073709551617\r\n",
        POST + "Content-Length : 1\r\n",
        POST + "A: b\r\n Content-Length: 1\r\n",
        POST + "A: b\rContent-Length: 1\r\n",
        POST + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n",
        POST + "Transfer-Encoding: gzip, chunked\r\n",
        "POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n",
        CHUNKED + "-1\r\n",
        CHUNKED + "10000000000000001\r\n",
        CHUNKED + "1;a=\"\r\n",
        CHUNKED + "1\r\nab\r\n",
        CHUNKED + "1\r\naB: c\r\n",
        CHUNKED + "0\r\nGET / HTTP/1.1\r\n"
      })
  void refusesWhatAProxyMightReadOtherwiseWithoutWaitingForMore(String text) {
    assertThat(decode(text, text::length)).isEqualTo(new Outcome(List.of(), true));
  }

  @ParameterizedTest
  @ValueSource(strings = {POST, POST + "Content-Type: application/json\r\n", "POST / HTTP/1.0\r\n"})
  void aPostWithoutALengthIsRefusedWheneverItsBodyComes(String head) {
    String text = head + "\r\n{\"dry_run\":true}";
    for (int size = 1; size <= text.length(); size++) {
      int piece = size;
      assertThat(decode(text, () -> piece)).isEqualTo(new Outcome(List.of(), true));
    }
  }

  @Test
  void boundsHeadsAndTrailers() {
    String most = "GET / HTTP/1.1\r\n" + "a: b\r\n".repeat(Head.MOST_HEADERS);
    assertThat(decode(most + "\r\n", () -> 500).requests()).hasSize(1);
    for (String endless :
        List.of(
            most + "a: b\r\n",
            "a".repeat(Head.MOST_BYTES),
            CHUNKED + "1;" + "a".repeat(Head.MOST_BYTES),
            CHUNKED + "0\r\n" + "a: b\r\n".repeat(Head.MOST_BYTES / 5))) {
      assertThat(decode(endless, () -> 500).isMalformed()).isTrue();
    }
  }

  @Test
  void damagedRequestsAreRefusedOrReadAsNettyReadsThem() {
    Random random = new Random(33);
    String telling = "\r\n \t:;,\"01aF\0";
    int compared = 0;
    for (int round = 0; round < 30_000; round++) {
      StringBuilder damaged = new StringBuilder(SOUND);
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        int at = random.nextInt(damaged.length());
        char letter =
            random.nextBoolean()
                ? telling.charAt(random.nextInt(telling.length()))
                : (char) random.nextInt(256);
        damaged.replace(at, at + random.nextInt(3), random.nextInt(4) == 0 ? "" : "" + letter);
      }
      String text = damaged.toString();
      Outcome ours = decode(text, text::length);
      assertThat(decode(text, () -> 1 + random.nextInt(40))).as(text).isEqualTo(ours);
      List<Seen> theirs = decodeWithNetty(text);
      int both = Math.min(ours.requests().size(), theirs.size());
      assertThat(ours.requests().subList(0, both)).as(text).isEqualTo(theirs.subList(0, both));
      compared += both;
    }
    assertThat(compared).isGreaterThan(30_000);
  }

  private static Outcome decode(String text, IntSupplier pieces) {
    RequestDecoder decoder = new RequestDecoder();
    List<Seen> seen = new ArrayList<>();
    StringBuilder body = new StringBuilder();
    Head head = Head.NONE;
    try {
      for (int at = 0, end; at < text.length(); at = end) {
        end = Math.min(text.length(), at + pieces.getAsInt());
        decoder.add(bytesOf(text.substring(at, end)));
        while (true) {
          Head next = decoder.isInBody() ? head : decoder.readHead();
          head = next == null ? head : next;
          if (next == null
              || !decoder.readBody(
                  (bytes, from, length) -> body.append(bytes.toString(from, length, ISO_8859_1)))) {
            break;
          }
          String token = head.header("Authorization");
          seen.add(new Seen(head.method, head.uri, token, head.keepsAlive(), body.toString()));
          body.setLength(0);
        }
      }
      return new Outcome(seen, false);
    } catch (Head.Malformed _) {
      return new Outcome(seen, true);
    } finally {
      decoder.release();
    }
  }

  private static List<Seen> decodeWithNetty(String text) {
    EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
    channel.writeInbound(bytesOf(text));
    List<Seen> seen = new ArrayList<>();
    StringBuilder body = new StringBuilder();
    HttpRequest head = null;
    while (channel.readInbound() instanceof HttpObject part && part.decoderResult().isSuccess()) {
      head = part instanceof HttpRequest next ? next : Objects.requireNonNull(head);
      if (part instanceof HttpContent content) {
        body.append(content.content().toString(ISO_8859_1));
        content.release();
      }
      if (part instanceof LastHttpContent) {
        seen.add(
            new Seen(
                head.method().name(),
                head.uri(),
                head.headers().get("authorization"),
                HttpUtil.isKeepAlive(head),
                body.toString()));
        body.setLength(0);
      }
    }
    channel.finishAndReleaseAll();
    return seen;
  }

  private static ByteBuf bytesOf(String text) {
    return Unpooled.copiedBuffer(text, ISO_8859_1);
  }
}
