package dev.furrow.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ObjectSizeTest {
  private final ObjectSize size = new ObjectSize();

  @Test
  void aBacklogGoesInObjectsThatTheLeaderWaitsFor() {
    assertThat(secondsAt(800_000)).allMatch(seconds -> seconds < 30);
    secondsAt(100_000_000);
    assertThat(size.limit()).isEqualTo(64 << 20);
    assertThat(secondsAt(50_000).stream().skip(1)).allMatch(seconds -> seconds < 30);
  }

  private List<Long> secondsAt(long bytesPerSecond) {
    return Stream.generate(
            () -> {
              Duration upload = Duration.ofMillis(1_000 * size.limit() / bytesPerSecond);
              size.note(size.limit(), upload);
              return upload.toSeconds();
            })
        .limit(6)
        .toList();
  }
}
