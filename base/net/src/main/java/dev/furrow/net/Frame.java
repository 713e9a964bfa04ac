package dev.furrow.net;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.LagCause;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageCodec;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One message on a connection between nodes.
 *
 * @param type a {@link MessageType}'s id, or one of the constants here
 * @param call pairs a reply with its call
 */
record Frame(int type, long call, byte[] body) {
  static final int HANDSHAKE = 0;
  static final int REPLY = 254;
  static final int FAILURE = 255;
  static final long NO_REPLY = 0;

  private static final int HEADER_BYTES = Integer.BYTES + 1 + Long.BYTES;

  private record Failure(
      ErrorCode code,
      String message,
      List<String> reasons,
      boolean tryAnother,
      @Nullable LagCause lagCause) {}

  static Frame failure(long call, FurrowException failure) {
    return new Frame(
        FAILURE,
        call,
        Json.bytes(
            new Failure(
                failure.code(),
                failure.getMessage(),
                failure.reasons(),
                failure.anotherNodeMayDoBetter(),
                failure.lagCause())));
  }

  FurrowException asFailure() {
    Failure failure = Json.read(body, Failure.class);
    FurrowException thrown =
        failure.lagCause() instanceof LagCause cause
            ? FurrowException.stale(cause, failure.message())
            : new FurrowException(failure.code(), failure.message(), failure.reasons());
    return failure.tryAnother() ? thrown : thrown.onEveryNode();
  }

  /** Its size on the connection. */
  int bytes() {
    return HEADER_BYTES + body.length;
  }

  void writeTo(ByteBuffer out) {
    writeHeaderTo(out).put(body);
  }

  ByteBuffer writeHeaderTo(ByteBuffer out) {
    return out.putInt(body.length).put((byte) type).putLong(call);
  }

  /** Length, type, call, body. Until the peer has proved itself, only small frames pass. */
  static final class Codec extends ByteToMessageCodec<Frame> {
    private int maxBodyBytes = 1_024;

    /** Its bytes go to its body as they come, so that Netty need not gather them first. */
    private @Nullable Frame arriving;

    private int arrivedBytes;

    void trustPeer() {
      maxBodyBytes = Transport.MAX_BODY_BYTES;
    }

    @Override
    protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
      int end = out.ensureWritable(frame.bytes()).writerIndex() + frame.bytes();
      frame.writeTo(out.nioBuffer(out.writerIndex(), frame.bytes()));
      out.writerIndex(end);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (arriving == null && in.readableBytes() >= HEADER_BYTES) {
        arriving = readHeader(in);
        arrivedBytes = 0;
      }
      if (arriving instanceof Frame frame) {
        int length = Math.min(in.readableBytes(), frame.body.length - arrivedBytes);
        in.readBytes(frame.body, arrivedBytes, length);
        arrivedBytes += length;
        if (arrivedBytes == frame.body.length) {
          arriving = null;
          out.add(frame);
        }
      }
    }

    private Frame readHeader(ByteBuf in) {
      int length = in.readInt();
      if (length < 0 || length > maxBodyBytes) {
        in.skipBytes(in.readableBytes());
        throw FurrowException.badInput("a frame of " + length + " bytes is over the limit");
      }
      return new Frame(in.readUnsignedByte(), in.readLong(), new byte[length]);
    }
  }
}
