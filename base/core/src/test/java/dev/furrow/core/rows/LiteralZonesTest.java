package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Times;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiteralZonesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          yyyyMMdd'T'HHmmss'Z'         | 20260105T120000Z            | 12
          yyyy-MM-dd HH:mm:ss'.000Z'   | 2026-01-05 12:00:00.000Z    | 12
          dd.MM.yyyy HH:mm '(UTC)'     | 05.01.2026 12:00 (UTC)      | 12
          dd.MM.yyyy HH:mm 'GMT+1'     | 05.01.2026 12:00 GMT+1      | 11
          yyyy-MM-dd'T'HH:mm:ss+00:00  | 2026-01-05T12:00:00+00:00   | 12
          yyyy-MM-dd HH:mm:ss '-0500'  | 2026-01-05 12:00:00 -0500   | 17
          yyyy-MM-dd'T'HH:mm['Z']      | 2026-01-05T12:00Z           | 12
          yyyy-MM-dd'T'HH:mm['Z']      | 2026-01-05T12:00            | 18
          yyyy-MM-dd'T00:00:00+00:00'  | 2026-01-05T00:00:00+00:00   | 00
          yyyy-MM-dd-HH-mm-00          | 2026-01-05-12-00-00         | 18
          dd.MM.yyyy 'Zeit' HH:mm      | 05.01.2026 Zeit 12:00       | 18
          """)
  void aZoneCountsEvenWhereTheFormatHasItAsText(String format, String text, String hour) {
    TimeReader times = new TimeReader(new TimeRules("America/Chicago", null, format));

    assertThat(Times.format(times.read(text.getBytes(UTF_8), 0, text.length())))
        .startsWith("2026-01-05T" + hour + ":00");
  }
}
