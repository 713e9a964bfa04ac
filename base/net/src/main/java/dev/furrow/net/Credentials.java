package dev.furrow.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * What a node shows in TLS, and the authorities that it trusts.
 *
 * @param chain the node's own certificate, and then each one's issuer
 */
public record Credentials(
    PrivateKey key, List<X509Certificate> chain, List<X509Certificate> trusted) {
  public X509Certificate certificate() {
    return chain.getFirst();
  }

  /** When the first of the chain and its authority expires. */
  public Instant expiry() {
    Stream<Instant> authority =
        trusted.stream()
            .filter(issuer -> namesAsIssuer(chain.getLast(), issuer))
            .map(Credentials::expiryOf)
            .max(Comparator.naturalOrder())
            .stream();
    return Stream.concat(chain.stream().map(Credentials::expiryOf), authority)
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  public SslContext forClients() throws SSLException {
    return SslContextBuilder.forServer(key, chain).build();
  }

  SslContext forListener() throws SSLException {
    return SslContextBuilder.forServer(key, chain)
        .trustManager(trusted)
        .clientAuth(ClientAuth.REQUIRE)
        .build();
  }

  SslContext forCaller() throws SSLException {
    return SslContextBuilder.forClient()
        .endpointIdentificationAlgorithm("HTTPS")
        .keyManager(key, chain)
        .trustManager(trusted)
        .build();
  }

  static boolean namesAsIssuer(X509Certificate certificate, X509Certificate issuer) {
    return certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal());
  }

  static Instant expiryOf(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant();
  }
}
