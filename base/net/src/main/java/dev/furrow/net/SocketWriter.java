package dev.furrow.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a message and hands it to the socket, in buffers that all of a loop's connections share.
 * Netty's queues and promises take only what can't leave at once, since a message finds each of
 * them out of the processor's caches. Use it on the channel's loop, once TLS has been agreed.
 */
public final class SocketWriter {
  public static final int MOST_BYTES = 64 << 10;

  /** The JDK's engine wants room for a whole record, however little is left to encrypt. */
  private static final int SEALED_BYTES = MOST_BYTES + (20 << 10);

  private record Buffers(ByteBuffer plain, ByteBuffer sealed) {}

  private static final FastThreadLocal<Buffers> OF_LOOP =
      new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
          return new Buffers(
              ByteBuffer.allocateDirect(MOST_BYTES), ByteBuffer.allocateDirect(SEALED_BYTES));
        }
      };

  private final Channel channel;
  private final ChannelHandlerContext context;

  /** Where bytes go that are encrypted already, or need not be. */
  private final ChannelHandlerContext belowTls;

  private final @Nullable SSLEngine tls;
  private final @Nullable Socket socket;
  private final long roomWhenIdle;

  /** For a channel that has nothing to send yet, and no other outbound handler than TLS. */
  public SocketWriter(ChannelHandlerContext context) {
    this.context = context;
    channel = context.channel();
    SslHandler handler = context.pipeline().get(SslHandler.class);
    tls = handler == null ? null : handler.engine();
    belowTls = handler == null ? context : context.pipeline().context(handler);
    socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket own ? own : null;
    roomWhenIdle = channel.config().getWriteBufferHighWaterMark() + 1L;
  }

  /**
   * Room for a message, which must be {@linkplain #send sent} before this thread begins another.
   */
  public static ByteBuffer begin(int bytes) {
    return OF_LOOP.get().plain().clear().limit(bytes);
  }

  /**
   * Sends the bytes before the position. Returns null if all have left, and else when they will.
   */
  public @Nullable ChannelFuture send(ByteBuffer message) {
    message.flip();
    if (socket == null || channel.bytesBeforeUnwritable() != roomWhenIdle) {
      return queue(context, message);
    }
    try {
      ByteBuffer wire = tls == null ? message : seal(tls, message);
      if (wire.hasRemaining()) {
        wire.position(socket.send(wire, 0, wire.limit()));
      }
      ChannelFuture rest = wire.hasRemaining() ? queue(belowTls, wire) : null;
      return message.hasRemaining() ? queue(context, message) : rest;
    } catch (IOException e) {
      return channel.newFailedFuture(e);
    }
  }

  /**
   * An engine that is closing or renewing its keys may leave some, for its handler to deal with.
   */
  private static ByteBuffer seal(SSLEngine tls, ByteBuffer message) throws IOException {
    ByteBuffer sealed = OF_LOOP.get().sealed().clear();
    while (message.hasRemaining()) {
      SSLEngineResult result = tls.wrap(message, sealed);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        break;
      }
    }
    return sealed.flip();
  }

  private static ChannelFuture queue(ChannelHandlerContext from, ByteBuffer bytes) {
    ByteBuf copy = from.alloc().ioBuffer(bytes.remaining());
    return from.writeAndFlush(copy.writeBytes(bytes));
  }
}
