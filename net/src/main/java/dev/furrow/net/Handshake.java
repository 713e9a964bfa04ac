package dev.furrow.net;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.security.MessageDigest;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each end sends its name and a fresh challenge, then signs both challenges with the cluster's
 * secret. The signature names the signer's side, so that it can't be reflected back.
 */
final class Handshake extends SimpleChannelInboundHandler<Frame> {
  /** Which end of the connection this is. */
  enum Side {
    CALLER,
    LISTENER
  }

  /** Raise it whenever an earlier release would misread a message, or decide an entry otherwise. */
  private static final int PROTOCOL_VERSION = 5;

  private static final int TIMEOUT_SECONDS = 5;

  private final LocalNode self;
  private final Side side;
  private final Consumer<String> onTrusted;
  private final String challenge = UUID.randomUUID().toString();
  private @Nullable String peer;
  private String peerChallenge = "";

  Handshake(LocalNode self, Side side, Consumer<String> onTrusted) {
    this.self = self;
    this.side = side;
    this.onTrusted = onTrusted;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The timer does nothing once the peer is trusted.
  public void channelActive(ChannelHandlerContext context) {
    Bytes.Writer hello = new Bytes.Writer().int8(PROTOCOL_VERSION);
    send(context, hello.string(self.name()).string(challenge).toArray());
    Runnable giveUp =
        () -> {
          if (!context.isRemoved()) {
            context.close();
          }
        };
    context.executor().schedule(giveUp, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame) {
    if (peer == null) {
      Bytes.Reader hello = new Bytes.Reader(frame.body());
      requireSameProtocol(hello.int8());
      peer = hello.string();
      peerChallenge = hello.string();
      send(context, signature(side, self.name(), challenge, peerChallenge));
      return;
    }
    Side peerSide = side == Side.CALLER ? Side.LISTENER : Side.CALLER;
    if (!MessageDigest.isEqual(frame.body(), signature(peerSide, peer, peerChallenge, challenge))) {
      throw new FurrowException(ErrorCode.UNAUTHENTICATED, "the peer is not of this cluster");
    }
    context.pipeline().get(Frame.Codec.class).trustPeer();
    context.pipeline().remove(this);
    onTrusted.accept(peer);
  }

  private static void requireSameProtocol(int version) {
    if (version != PROTOCOL_VERSION) {
      throw FurrowException.refused(
          "the peer speaks protocol %d and this release %d; stop every node, then start them all on one release"
              .formatted(version, PROTOCOL_VERSION));
    }
  }

  private byte[] signature(Side signer, String name, String own, String other) {
    return self.cluster().sign(String.join("\n", "peer", signer.name(), name, own, other));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
  private static void send(ChannelHandlerContext context, byte[] body) {
    context.writeAndFlush(new Frame(Frame.HANDSHAKE, Frame.NO_REPLY, body), context.voidPromise());
  }
}
