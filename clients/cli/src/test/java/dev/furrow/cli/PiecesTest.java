package dev.furrow.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.client.FurrowClient;
import dev.furrow.core.Json;
import dev.furrow.testing.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PiecesTest {
  @Test
  @Timeout(60)
  void anErrorOnTheReadingThreadEndsTheWait() {
    try (FurrowClient client = FurrowClient.connect("http://127.0.0.1:" + TestPorts.claim(), "x")) {
      Pieces pieces = new Pieces(client, "/rows", _ -> Json.MAPPER.createObjectNode());
      pieces.askFor(
          _ -> {
            throw new OutOfMemoryError("no room for the labels");
          });

      assertThatThrownBy(pieces::next).hasMessageContaining("no room for the labels");
    }
  }
}
