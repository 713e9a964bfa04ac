package dev.furrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.rows.TimeRules;
import org.junit.jupiter.api.Test;

class FileOptionsTest {
  @Test
  void aUnitSaysWhetherItCountsInTheTablesZone() {
    TimeRules tokyo = new TimeRules("Asia/Tokyo", null, null);
    FileOptions options = new FileOptions();

    options.timeUnit = "ms";
    assertThat(options.timeRules(new TimeRules("UTC", null, null)).unit()).isEqualTo("ms");
    assertThatThrownBy(() -> options.timeRules(tokyo))
        .hasMessageContainingAll("utc_ms", "local_ms");

    options.timeUnit = "local_ms";
    assertThat(options.timeRules(tokyo).countsLocally()).isTrue();
  }
}
