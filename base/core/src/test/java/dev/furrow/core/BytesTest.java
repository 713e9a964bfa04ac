package dev.furrow.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BytesTest {
  private static byte[] filled(int value, int length) {
    return Bytes.written(16, out -> IntStream.range(0, length).forEach(i -> out.int8(value)));
  }

  @Test
  void writesThatOverlapOrFollowEachOtherShareNoBytes() {
    List<byte[]> all =
        IntStream.range(0, 100).parallel().mapToObj(i -> filled(i, 1 + i * i * 60)).toList();
    for (int i = 0; i < all.size(); i++) {
      byte[] expected = new byte[1 + i * i * 60];
      Arrays.fill(expected, (byte) i);
      assertThat(all.get(i)).isEqualTo(expected);
    }
    assertThat(Bytes.written(0, out -> out.int8(7).sized(filled(9, 2)).int8(8)))
        .containsExactly(7, 2, 9, 9, 8);
  }

  @Test
  void aWriteThatFailsLeavesNothingForTheNext() {
    for (int i = 0; i < 10; i++) {
      assertThatThrownBy(() -> Bytes.written(8, out -> out.int8(1).raw(new byte[1], 0, 2)))
          .isInstanceOf(IndexOutOfBoundsException.class);
      assertThat(filled(3, 1)).containsExactly(3);
    }
  }
}
