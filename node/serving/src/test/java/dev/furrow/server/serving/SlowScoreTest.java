package dev.furrow.server.serving;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Times;
import dev.furrow.server.models.Feeds;
import dev.furrow.store.ShardStore;
import dev.furrow.timeline.Timeline;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** A score whose instant has aged blames the copy only if the copy is behind. */
class SlowScoreTest {
  private static final long NOW = 100 * Times.DAY;

  private final Timeline timeline =
      stub(
          Timeline.class,
          (_, method, arguments) ->
              method.getName().equals("time") ? NOW : (NOW - (long) arguments[0]) * 1_000);

  @Test
  void aScoreThatOutlastsItsInstantSaysSo() {
    assertThatThrownBy(() -> Instants.requireStillFresh(timeline, copyAt(ago(0)), ago(6)))
        .hasMessageContaining("took too long")
        .hasMessageNotContaining("acknowledged writes");
    assertThat(Instants.explainAge(timeline, copyAt(ago(0)), ago(4))).contains("took too long");
  }

  @Test
  void aCopyThatIsBehindIsStillBlamed() {
    assertThatThrownBy(() -> Instants.requireStillFresh(timeline, copyAt(ago(6)), ago(6)))
        .hasMessageContaining("lack acknowledged writes");
    assertThat(Instants.explainAge(timeline, copyAt(ago(3)), ago(4)))
        .isEqualTo("this copy is 3s behind");
  }

  @Test
  void aLookupThatWaitedOnACurrentCopyDoesNotBlameIt() {
    assertThat(Reading.stale(timeline, Feeds.Lag.NONE, copyAt(ago(0)), ago(6)))
        .hasMessageContaining("took too long");
    assertThat(Reading.stale(timeline, Feeds.Lag.NONE, copyAt(ago(6)), ago(6)))
        .hasMessageContaining("not known to be current");
  }

  private static long ago(int seconds) {
    return NOW - seconds * Times.SECOND;
  }

  private static ShardStore copyAt(long readableAt) {
    return stub(ShardStore.class, (_, _, _) -> readableAt);
  }

  private static <T> T stub(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
