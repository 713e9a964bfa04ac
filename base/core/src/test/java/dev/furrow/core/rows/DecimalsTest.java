package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class DecimalsTest {
  private static final String CHARACTERS = "00011234567899..-/:+e \u00ae\u00b9\u0000";
  private static final Pattern PLAIN = Pattern.compile("-?(\\d+\\.?\\d*|\\.\\d+)");

  @Test
  void plainTextHasTheValueThatBigDecimalGivesIt() {
    Random random = new Random(1);
    int plain = 0;
    for (int i = 0; i < 200_000; i++) {
      byte[] bytes = new byte[12];
      for (int at = 0; at < bytes.length; at++) {
        bytes[at] =
            (byte)
                CHARACTERS.charAt(random.nextInt(random.nextInt(4) > 0 ? 15 : CHARACTERS.length()));
      }
      int offset = random.nextInt(6);
      int length = random.nextInt(bytes.length - offset + 1);
      int scale = random.nextInt(7);
      String text = new String(bytes, offset, length, ISO_8859_1);
      boolean isPlain =
          PLAIN.matcher(text).matches()
              && new BigDecimal(text).stripTrailingZeros().scale() <= scale;
      long found = Decimals.plain(bytes, offset, length, scale);
      // Only a point without a whole digit before it may be left to the general path.
      if (found != Decimals.NOT_PLAIN || (isPlain && !text.matches("-?\\..*"))) {
        assertThat(isPlain).as(text).isTrue();
        assertThat(found)
            .as(text)
            .isEqualTo(new BigDecimal(text).movePointRight(scale).longValueExact());
        plain++;
      }
    }
    assertThat(plain).isGreaterThan(50_000);
  }
}
