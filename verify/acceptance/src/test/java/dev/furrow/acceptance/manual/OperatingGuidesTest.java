package dev.furrow.acceptance.manual;

import com.nimbusds.jose.JOSEException;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatingGuidesTest extends FromFirstModel {
  @ParameterizedTest
  @ValueSource(
      strings = {"install", "access", "certificates", "backup", "archive", "splits", "operations"})
  void theExampleRunsAsShown(String guide) throws IOException {
    newcomer.follow(guide);
  }

  @ParameterizedTest
  @ValueSource(strings = "sign-on")
  void theExampleRunsWithAnIssuer(String guide) throws IOException, JOSEException {
    try (TestIssuer issuer = new TestIssuer()) {
      String jwt = issuer.jwt("ann", "/cards-modellers");
      newcomer.follow(
          guide, Map.of("https://login.example.com/realms/bank", issuer.url, "$JWT", jwt));
    }
  }
}
