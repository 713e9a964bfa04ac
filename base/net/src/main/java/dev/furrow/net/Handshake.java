package dev.furrow.net;

import dev.furrow.core.Bytes;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Level;
import dev.furrow.net.MessageType.Lane;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Each end sends its name and a fresh challenge, then signs both challenges with the cluster's
 * secret. The signature names the signer's side, so that it can't be reflected back. It also covers
 * the signer's certificate, so that another holder of a trusted one can't relay it.
 *
 * <p>The caller also names its lane, and the listener moves the connection to a loop of that lane
 * before it signs. Until then the caller sends no message, so none is under way during the move.
 */
final class Handshake extends SimpleChannelInboundHandler<Frame> {
  /** Which end of the connection this is. */
  private enum Side {
    CALLER,
    LISTENER
  }

  /** Releases up to 0.3.0 sent a lower one. Since then, {@link Level} says what may be sent. */
  private static final int PROTOCOL_VERSION = 7;

  private static final int TIMEOUT_SECONDS = 5;

  private final LocalNode self;
  private final Side side;
  private final Track track;
  private final @Nullable Function<Track, EventLoop> loops;
  private final Consumer<String> onTrusted;
  private final String challenge = UUID.randomUUID().toString();
  private @Nullable String peer;
  private String peerChallenge = "";

  private Handshake(
      LocalNode self,
      Side side,
      Track track,
      @Nullable Function<Track, EventLoop> loops,
      Consumer<String> onTrusted) {
    this.self = self;
    this.side = side;
    this.track = track;
    this.loops = loops;
    this.onTrusted = onTrusted;
  }

  static Handshake ofCaller(LocalNode self, Track track, Consumer<String> onTrusted) {
    return new Handshake(self, Side.CALLER, track, null, onTrusted);
  }

  /** Every connection is accepted as if it were of the control lane. */
  static Handshake ofListener(
      LocalNode self, Function<Track, EventLoop> loops, Consumer<String> onTrusted) {
    return new Handshake(self, Side.LISTENER, new Track(Lane.CONTROL, 0), loops, onTrusted);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The timer does nothing once the peer is trusted.
  public void channelActive(ChannelHandlerContext context) {
    Bytes.Writer hello = new Bytes.Writer().int8(PROTOCOL_VERSION);
    hello.varint(Level.OLDEST_RUN.number()).varint(Level.NEWEST.number());
    send(
        context.channel(),
        hello
            .string(self.name())
            .string(challenge)
            .string(track.lane().name())
            .varint(track.number())
            .toArray());
    Runnable giveUp =
        () -> {
          if (!context.isRemoved()) {
            context.close();
          }
        };
    context.executor().schedule(giveUp, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Frame frame)
      throws CertificateEncodingException, SSLPeerUnverifiedException {
    if (peer == null) {
      Bytes.Reader hello = new Bytes.Reader(frame.body());
      requireCommonLevel(hello);
      peer = hello.string();
      peerChallenge = hello.string();
      byte[] signature =
          signature(
              side,
              self.name(),
              challenge,
              peerChallenge,
              self.credentials() instanceof Credentials own ? own.certificate() : null);
      Channel channel = context.channel();
      EventLoop loop =
          loops == null
              ? channel.eventLoop()
              : loops.apply(new Track(Lane.valueOf(hello.string()), hello.count()));
      EventLoops.move(channel, loop, () -> send(channel, signature));
      return;
    }
    Side peerSide = side == Side.CALLER ? Side.LISTENER : Side.CALLER;
    SslHandler tls = context.pipeline().get(SslHandler.class);
    Certificate shown = tls == null ? null : tls.engine().getSession().getPeerCertificates()[0];
    if (!MessageDigest.isEqual(
        frame.body(), signature(peerSide, peer, peerChallenge, challenge, shown))) {
      throw new FurrowException(ErrorCode.UNAUTHENTICATED, "the peer is not of this cluster");
    }
    context.pipeline().get(Frame.Codec.class).trustPeer();
    context.pipeline().remove(this);
    onTrusted.accept(peer);
  }

  private static void requireCommonLevel(Bytes.Reader hello) {
    if (hello.int8() != PROTOCOL_VERSION) {
      throw FurrowException.refused(
          "the peer runs release 0.3.0 or an earlier one; stop every node, then start them all on this release");
    }
    int oldest = hello.count();
    int newest = hello.count();
    if (oldest > Level.NEWEST.number() || newest < Level.OLDEST_RUN.number()) {
      throw FurrowException.refused(
          "the peer runs at levels %d to %d, and this release at %d to %d; upgrade through a release that has a level of each"
              .formatted(oldest, newest, Level.OLDEST_RUN.number(), Level.NEWEST.number()));
    }
  }

  private byte[] signature(
      Side signer, String name, String own, String other, @Nullable Certificate certificate)
      throws CertificateEncodingException {
    String shown =
        certificate == null ? "" : "\n" + HexFormat.of().formatHex(certificate.getEncoded());
    return self.cluster().sign(String.join("\n", "peer", signer.name(), name, own, other) + shown);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write reaches exceptionCaught.
  private static void send(Channel channel, byte[] body) {
    channel.writeAndFlush(new Frame(Frame.HANDSHAKE, Frame.NO_REPLY, body), channel.voidPromise());
  }
}
