package dev.furrow.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class SocketWriterTest {
  private final Credentials keys = Authority.generate(UUID.randomUUID()).certify("127.0.0.1");
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();
  private final CompletableFuture<ChannelHandlerContext> greeted = new CompletableFuture<>();

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = {"JDK", "OPENSSL"})
  void messagesArriveWholeAndInOrderHoweverOftenTheSocketFills(SslProvider provider)
      throws Exception {
    assumeThat(Epoll.isAvailable() && System.getProperty("os.arch").equals("amd64")).isTrue();
    SslContext tls =
        provider == null
            ? null
            : SslContextBuilder.forServer(keys.key(), keys.chain()).sslProvider(provider).build();
    try (EventLoops loops = new EventLoops("test", 1);
        Socket caller = connect(loops.listen("127.0.0.1", 0, one -> setUp(one, tls)), tls)) {
      caller.getOutputStream().write(1);
      ChannelHandlerContext context = greeted.get(1, TimeUnit.MINUTES);
      SocketWriter writer = new SocketWriter(context);

      for (int round = 0; round < 5; round++) {
        CompletableFuture<Boolean> hasLeft = new CompletableFuture<>();
        InputStream in = caller.getInputStream();
        byte[] first =
            context.executor().submit(() -> overfill(writer, in, hasLeft)).get(1, TimeUnit.MINUTES);
        byte[] all = written.toByteArray();
        byte[] rest = in.readNBytes(all.length - first.length);

        assertThat(ByteBuffer.allocate(all.length).put(first).put(rest).array()).isEqualTo(all);
        assertThat(hasLeft.get(1, TimeUnit.MINUTES)).isTrue();
        written.reset();
      }
    }
  }

  /**
   * Writes until the socket is full, and reads some, so that a last message could overtake what
   * waits. Returns what it read.
   */
  private byte[] overfill(SocketWriter writer, InputStream in, CompletableFuture<Boolean> hasLeft)
      throws IOException {
    assertThat(send(writer, 100)).as("what waits of a first message").isNull();
    ChannelFuture rest = null;
    while (rest == null || rest.isDone()) {
      rest = send(writer, random.nextBoolean() ? SocketWriter.MOST_BYTES : random.nextInt(40_000));
    }
    byte[] first = in.readNBytes(written.size() / 2);
    var _ = send(writer, 100).addListener(last -> hasLeft.complete(last.isSuccess()));
    return first;
  }

  private ChannelFuture send(SocketWriter writer, int length) {
    byte[] message = new byte[length];
    random.nextBytes(message);
    written.writeBytes(message);
    return writer.send(SocketWriter.begin(length).put(message));
  }

  private void setUp(Channel channel, SslContext tls) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object greeting) {
                ReferenceCountUtil.release(greeting);
                greeted.complete(context);
              }
            });
  }

  private Socket connect(Channel listener, SslContext tls) throws Exception {
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    if (tls == null) {
      return new Socket(InetAddress.getLoopbackAddress(), port);
    }
    SslContext own =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(keys.trusted())
            .build();
    return ((JdkSslContext) own).context().getSocketFactory().createSocket("127.0.0.1", port);
  }
}
