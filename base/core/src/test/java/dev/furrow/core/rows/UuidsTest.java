package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class UuidsTest {
  @Test
  void halvesAndSpellingAgreeWithTheJdk() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      UUID uuid = new UUID(random.nextLong() >> i % 64, random.nextLong() >> i % 61);
      byte[] text = uuid.toString().getBytes(US_ASCII);

      assertThat(Uuids.isCanonical(text, 0, text.length)).isTrue();
      assertThat(new UUID(Uuids.high(text, 0), Uuids.low(text, 0))).isEqualTo(uuid);
      assertThat(Uuids.spell(Uuids.high(text, 0), Uuids.low(text, 0))).isEqualTo(text);
    }
  }

  @Test
  void noOtherByteInAnyPlaceIsCanonical() {
    String uuid = "0f9a1b2c-3d4e-5f60-7182-93a4b5c6d7e8";
    for (int at = 0; at < uuid.length(); at++) {
      String allowed = uuid.charAt(at) == '-' ? "-" : "0123456789abcdef";
      for (int value = 0; value < 256; value++) {
        byte[] text = uuid.getBytes(US_ASCII);
        text[at] = (byte) value;
        assertThat(Uuids.isCanonical(text, 0, text.length)).isEqualTo(allowed.indexOf(value) >= 0);
      }
    }
  }
}
