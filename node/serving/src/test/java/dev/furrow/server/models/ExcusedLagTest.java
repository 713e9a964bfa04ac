package dev.furrow.server.models;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Bytes;
import dev.furrow.core.Times;
import org.junit.jupiter.api.Test;

/** A part's copy judges its own lag, and the subject's copy goes by the verdict on the worst. */
class ExcusedLagTest {
  private static final Feeds.Lag STALLED = behind("shops", 20).excused();

  private static Feeds.Lag behind(String stream, int seconds) {
    long micros = seconds * Times.SECOND;
    return new Feeds.Lag(stream, micros, false, 0, stream, micros, 0);
  }

  @Test
  void theVerdictReachesTheSubjectsCopy() {
    Bytes.Writer out = new Bytes.Writer();
    STALLED.writeTo(out);

    Feeds.Lag received = Feeds.Lag.readFrom(new Bytes.Reader(out.toArray()));

    assertThat(behind("payments", 1).worse(received.ago(Times.DAY)).isExcused()).isTrue();
  }

  @Test
  void aStallExcusesNoFeedThatIsFurtherBehind() {
    Feeds.Lag dead = behind("payments", 600);

    assertThat(STALLED.worse(dead).isExcused()).isFalse();
    assertThat(dead.worse(STALLED).isExcused()).isFalse();
  }
}
