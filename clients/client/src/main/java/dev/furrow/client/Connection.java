package dev.furrow.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/** An HTTP/1.1 connection that carries one run of exchanges at a time, pipelined in one write. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach exceptionCaught or channelInactive.
final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final AsciiString TIMEOUT = AsciiString.cached("furrow-timeout");
  private static final AsciiString REQUEST_ID = AsciiString.cached("furrow-request-id");

  private final Pool pool;
  private final Channel channel;
  private final Endpoint node;
  private final AsciiString host;
  private final AsciiString authorization;
  private final Queue<Exchange> unanswered = new ArrayDeque<>();

  /** Ids count up from a random start, so that no other connection's answer has the right one. */
  private long oldestId = ThreadLocalRandom.current().nextLong();

  Connection(Pool pool, Channel channel, Endpoint node, AsciiString authorization) {
    this.pool = pool;
    this.channel = channel;
    this.node = node;
    this.host = AsciiString.of(node.url.getAuthority());
    this.authorization = authorization;
  }

  void send(List<Exchange> run) {
    for (Exchange exchange : run) {
      if (exchange.wanted()) {
        write(exchange);
      }
    }
    if (!unanswered.isEmpty()) {
      channel.flush();
    } else if (channel.isActive()) {
      pool.release(this);
    }
  }

  private void write(Exchange exchange) {
    FullHttpRequest request;
    try {
      request = encode(exchange);
    } catch (RuntimeException | Error e) {
      exchange.failed(e);
      return;
    }
    unanswered.add(exchange);
    exchange.sent(channel::close);
    channel.write(request, channel.voidPromise());
  }

  private FullHttpRequest encode(Exchange exchange) {
    Request request = exchange.request();
    byte[] body = request.body().bytes();
    FullHttpRequest http =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.path(),
            Unpooled.wrappedBuffer(body));
    http.headers()
        .add(HttpHeaderNames.HOST, host)
        .add(HttpHeaderNames.AUTHORIZATION, authorization)
        .add(HttpHeaderNames.CONTENT_TYPE, request.body().contentType())
        .add(REQUEST_ID, Long.toHexString(oldestId + unanswered.size()))
        .add(TIMEOUT, Math.max(1, NANOSECONDS.toMillis(exchange.nanosLeft())))
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    if (request.accept() != null) {
      http.headers().add(HttpHeaderNames.ACCEPT, request.accept());
    }
    if (request.idempotencyKey() != null) {
      http.headers().add(IDEMPOTENCY_KEY, request.idempotencyKey());
    }
    exchange.headers().forEach(http.headers()::add);
    return http;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse http) {
    if (unanswered.isEmpty() || http.decoderResult().isFailure()) {
      fail(new IOException("its answer was not HTTP, or was cut short"));
      return;
    }
    // A proxy's own answers have none.
    String id = http.headers().get(REQUEST_ID);
    if (id != null && !id.equals(Long.toHexString(oldestId))) {
      fail(new IOException("its answer was to another request"));
      return;
    }
    int status = http.status().code();
    Response response =
        new Response(
            node.url, status, http.headers().entries(), ByteBufUtil.getBytes(http.content()));
    // Only now, since a failure of that copy must still find the exchange waiting.
    oldestId++;
    Exchange exchange = unanswered.remove();
    try {
      node.answered(status);
      if (!HttpUtil.isKeepAlive(http)) {
        channel.close();
      } else if (unanswered.isEmpty()) {
        pool.release(this);
      }
    } finally {
      exchange.answered(response);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(new IOException("it closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause);
  }

  private void fail(Throwable cause) {
    List<Exchange> stranded = List.copyOf(unanswered);
    unanswered.clear();
    pool.forget(this);
    channel.close();
    stranded.forEach(exchange -> exchange.failed(cause));
  }
}
