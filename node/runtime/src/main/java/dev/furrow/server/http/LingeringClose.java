package dev.furrow.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection in stages (RFC 9112, 9.6). Closing with input unread sends a reset, which
 * takes the last answer from a caller that is still sending.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails, the timer closes the channel.
final class LingeringClose extends ChannelInboundHandlerAdapter {
  private static final int LONGEST_SECONDS = 10;

  private LingeringClose() {}

  static void begin(Channel channel) {
    channel.pipeline().addFirst(new LingeringClose());
    channel.config().setAutoRead(true);
    Future<?> timer =
        channel.eventLoop().schedule(() -> channel.close(), LONGEST_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object unwanted) {
    ReferenceCountUtil.release(unwanted);
  }
}
