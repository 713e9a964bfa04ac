package dev.furrow.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void portsLieOutsideTheRangeForOutgoingConnectionsUnlessThatIsAllOfThem() {
    for (int i = 0; i < 20; i++) {
      assertThat(Ports.freeRange(2, "15000\t32767")).isGreaterThan(32_767);
      assertThat(Ports.freeRange(2, "32768\t60999")).isLessThan(32_767);
    }
    assertThat(Ports.areFree(Ports.freeRange(2, "1024\t65535"), 2)).isTrue();
    assertThat(Ports.areFree(Ports.freeRange(2), 2)).isTrue();
  }
}
