package dev.furrow.net;

import dev.furrow.core.Bursts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the frames that a connection gets in one turn of its loop, in order and with one system
 * call. It is made once the peer is trusted.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class FrameWriter {
  private final Channel channel;
  private final SocketWriter socket;
  private final List<Frame> waiting = new ArrayList<>();
  private final Runnable flush = this::flush;
  private int waitingBytes;
  private boolean isFlushDue;

  /** Takes the place in the pipeline of the frames' codec. */
  FrameWriter(ChannelHandlerContext codec) {
    channel = codec.channel();
    socket = new SocketWriter(codec);
  }

  boolean isWritable() {
    return channel.isWritable();
  }

  void close() {
    sendWaiting();
    channel.close();
  }

  /** Any thread may call it. */
  void write(Frame frame) {
    if (!channel.eventLoop().inEventLoop()) {
      channel.eventLoop().execute(() -> write(frame));
      return;
    }
    if (frame.bytes() > SocketWriter.MOST_BYTES - waitingBytes) {
      sendWaiting();
    }
    if (frame.bytes() > SocketWriter.MOST_BYTES) {
      sendInPieces(frame);
      return;
    }
    waiting.add(frame);
    waitingBytes += frame.bytes();
    if (!isFlushDue) {
      isFlushDue = true;
      channel.eventLoop().execute(flush);
    }
  }

  private void flush() {
    isFlushDue = false;
    sendWaiting();
  }

  private void sendWaiting() {
    if (waiting.isEmpty()) {
      return;
    }
    ByteBuffer message = SocketWriter.begin(waitingBytes);
    waiting.forEach(frame -> frame.writeTo(message));
    waiting.clear();
    waitingBytes = 0;
    send(message);
  }

  /** Each piece is encrypted and sent while it is in the processor's cache. */
  private void sendInPieces(Frame frame) {
    byte[] body = frame.body();
    for (int sent = 0; sent < body.length; ) {
      ByteBuffer piece = SocketWriter.begin(SocketWriter.MOST_BYTES);
      if (sent == 0) {
        frame.writeHeaderTo(piece);
      }
      int length = Math.min(piece.remaining(), body.length - sent);
      send(piece.put(body, sent, length));
      sent += length;
      giveWayUnlessServing();
    }
  }

  private static void giveWayUnlessServing() {
    if (Crew.Member.ofThisThread() == null) {
      Bursts.giveWay();
    }
  }

  private void send(ByteBuffer message) {
    // The descriptor of a closed channel may already be another's.
    if (channel.isActive() && socket.send(message) instanceof ChannelFuture rest) {
      rest.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }
}
