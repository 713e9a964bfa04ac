package dev.furrow.acceptance.manual;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.acceptance.Owner;
import dev.furrow.acceptance.TestCluster;
import dev.furrow.client.FurrowClient;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowSignOnTest {
  @RegisterExtension static final TestCluster CLUSTER = TestCluster.ofNodes(1);

  @Test
  void aRequestThatOutlastsTheIssuersKeysWaitsForNewOnes() throws Exception {
    try (TestIssuer issuer = new TestIssuer();
        FurrowClient admin = Owner.of(CLUSTER).client();
        Socket socket =
            new Socket(InetAddress.getLoopbackAddress(), CLUSTER.nodes().node("n1").port())) {
      new Owner(admin)
          .apply(
              "oidc: {issuer: '%s', audience: furrow, groups: {/risk: {team: risk, roles: [reader]}}}"
                  .formatted(issuer.url));
      String start =
          "POST /v1/decisions/search HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{";
      socket.getOutputStream().write(start.formatted(issuer.jwt("ann", "/risk")).getBytes(UTF_8));
      Thread.sleep(Duration.ofSeconds(65));
      socket.getOutputStream().write('}');

      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8)).endsWith(" 200");
    }
  }
}
