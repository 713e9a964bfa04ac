package dev.furrow.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.catalog.Catalog;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinsTest {
  private static final List<FeatureRef> FEATURES = List.of(FeatureRef.parse("spend@v1:total"));

  private long now;
  private final Pins pins = new Pins(() -> Catalog.EMPTY, () -> now);

  @Test
  void onlyAWholeFetchAfterTheAnnouncementPreparesACopyAndOnlyWhileThePinLasts() {
    pins.prepare(0, () -> {});
    pins.prepare(1, () -> pins.expect(FEATURES));
    Runnable failing =
        () -> {
          throw FurrowException.unavailable("the archive is away");
        };
    assertThatThrownBy(() -> pins.prepare(2, failing)).hasMessageContaining("away");
    pins.prepare(3, () -> {});
    assertThat(pins.expect(FEATURES)).containsExactly(3);

    now += 2 * Times.DAY;
    assertThat(pins.expect(FEATURES)).isEmpty();
  }
}
