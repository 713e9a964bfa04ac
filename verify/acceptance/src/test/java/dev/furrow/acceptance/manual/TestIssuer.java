package dev.furrow.acceptance.manual;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.furrow.core.Json;
import dev.furrow.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/** As much of an OpenID Connect issuer as a node sees. The console's tests use Keycloak. */
final class TestIssuer implements AutoCloseable {
  final String url;
  private final HttpServer server;
  private final ECKey key = new ECKeyGenerator(Curve.P_256).generate();

  TestIssuer() throws IOException, JOSEException {
    int port = TestPorts.claim();
    url = "http://127.0.0.1:" + port;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    serve("/.well-known", Json.bytes(Map.of("issuer", url, "jwks_uri", url + "/keys")));
    serve("/keys", Json.bytes(new JWKSet(key).toJSONObject()));
    server.start();
  }

  String jwt(String person, String group) throws JOSEException {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .issuer(url)
            .audience("furrow")
            .subject("1")
            .claim("preferred_username", person)
            .claim("groups", List.of(group))
            .claim("exp", Instant.now().getEpochSecond() + 3600)
            .build();
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    jwt.sign(new ECDSASigner(key));
    return jwt.serialize();
  }

  private void serve(String path, byte[] body) {
    server.createContext(
        path,
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
