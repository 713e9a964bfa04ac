package dev.furrow.net;

import dev.furrow.core.FurrowException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertPathBuilderException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x509.Extension;

/** Refuses certificates from outside with which nodes or their clients could not connect. */
final class CertificateChecks {
  private CertificateChecks() {}

  static void requireAuthorities(List<X509Certificate> authorities, Instant now) {
    for (X509Certificate authority : authorities) {
      requireCurrent(authority, now);
      if (authority.getBasicConstraints() < 0) {
        throw refusal(authority, "is not an authority's");
      }
      if (authorities.stream().noneMatch(other -> Credentials.namesAsIssuer(authority, other))) {
        throw refusal(authority, "is no root; add that of " + authority.getIssuerX500Principal());
      }
    }
  }

  static void requireUsable(Credentials credentials, String host, Instant now) {
    List<X509Certificate> chain = credentials.chain();
    X509Certificate own = credentials.certificate();
    chain.forEach(certificate -> requireCurrent(certificate, now));
    for (int i = 1; i < chain.size(); i++) {
      if (!Credentials.namesAsIssuer(chain.get(i - 1), chain.get(i))) {
        throw refusal(chain.get(i - 1), "is not followed by its issuer's; the node's comes first");
      }
    }
    if (!keyMatches(credentials)) {
      throw refusal(own, "is not for this key");
    }
    if (own.getExtensionValue(Extension.subjectAlternativeName.getId()) == null) {
      throw refusal(own, "needs " + host + " as a subject alternative name");
    }
    try {
      connectToItself(credentials, host);
    } catch (SSLException | DecoderException e) {
      Throwable cause = rootOf(e);
      throw cause instanceof CertPathBuilderException
          ? refusal(
              chain.getLast(),
              "is from %s, which is not trusted; append the rest of its chain, or first run `furrow certificates trust --ca FILE`"
                  .formatted(chain.getLast().getIssuerX500Principal()))
          : refusal(
              own, "can't serve a TLS server and client at " + host + ": " + cause.getMessage());
    }
  }

  /** A failed handshake says only here what was wrong with a certificate. */
  static Throwable rootOf(Throwable failure) {
    return failure.getCause() instanceof Throwable cause ? rootOf(cause) : failure;
  }

  /** Whether one of the authorities signed a certificate of the chain. */
  static boolean leadsTo(List<X509Certificate> chain, List<X509Certificate> authorities) {
    return chain.stream()
        .anyMatch(link -> authorities.stream().anyMatch(authority -> signed(authority, link)));
  }

  private static boolean signed(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  private static void requireCurrent(X509Certificate certificate, Instant now) {
    Instant start = certificate.getNotBefore().toInstant();
    if (now.isBefore(start)) {
      throw refusal(certificate, "is not valid until " + start);
    }
    if (now.isAfter(Credentials.expiryOf(certificate))) {
      throw refusal(certificate, "expired at " + Credentials.expiryOf(certificate));
    }
  }

  private static boolean keyMatches(Credentials credentials) {
    String algorithm =
        switch (credentials.key().getAlgorithm()) {
          case "RSA" -> "SHA256withRSA";
          case "EC" -> "SHA256withECDSA";
          default -> throw FurrowException.badInput("a node's key must be RSA or EC");
        };
    try {
      Signature signature = Signature.getInstance(algorithm);
      signature.initSign(credentials.key());
      byte[] signed = signature.sign();
      signature.initVerify(credentials.certificate().getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** A handshake in memory applies the very rules for chains, names and uses that peers will. */
  private static void connectToItself(Credentials credentials, String host) throws SSLException {
    ByteBufAllocator buffers = ByteBufAllocator.DEFAULT;
    var listener = new EmbeddedChannel(credentials.forListener().newHandler(buffers));
    var caller = new EmbeddedChannel(credentials.forCaller().newHandler(buffers, host, 0));
    try {
      while (!caller.outboundMessages().isEmpty()) {
        deliver(caller, listener);
        deliver(listener, caller);
      }
    } finally {
      for (EmbeddedChannel end : List.of(caller, listener)) {
        var _ = end.close();
        end.releaseOutbound();
      }
    }
  }

  private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
      to.writeInbound(bytes);
    }
  }

  private static FurrowException refusal(X509Certificate certificate, String fault) {
    return FurrowException.badInput(
        "the certificate '" + certificate.getSubjectX500Principal() + "' " + fault);
  }
}
