package dev.furrow.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.store.pacing.Background;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchServerTest {
  private static final int ENTRIES = 40;
  private static final int BYTES = 1 << 18;

  private record Slot(long sequence, int size) implements Journal.Slot {
    @Override
    public byte[] read() {
      return new byte[size];
    }
  }

  private ShardLog log;
  private FetchServer server;
  private long millis;

  @BeforeEach
  @SuppressWarnings("unchecked")
  void logEntriesThatWereAccepted() {
    Environment environment =
        standIn(
            Environment.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "journal" -> standIn(Journal.class, (_, _, _) -> 0L);
                  case "nowMillis" -> millis;
                  case "background" -> {
                    ((Consumer<Object>) arguments[2]).accept(((Callable<?>) arguments[1]).call());
                    yield null;
                  }
                  default -> null;
                });
    log = new ShardLog(0, environment);
    server = new FetchServer(0, log, environment);
    for (long position = 1; position <= ENTRIES; position++) {
      log.recover(0, position, new Slot(position, BYTES));
    }
    log.recover(new Cut(0, 0, ENTRIES, 1), ENTRIES + 1);
  }

  @Test
  void aCopyThatIsFarBehindIsSuppliedAsUpkeepButOneThatMissedLittleAtOnce() {
    assertThat(upkeepOfFetchAfter(1)).isEqualTo(1 << 20);
    assertThat(upkeepOfFetchAfter(ENTRIES - 2)).isZero();
  }

  @Test
  void nothingIsHeldBackWhileTheShardsWritesWait() {
    log.recover(0, ENTRIES + 1, new Slot(ENTRIES + 2, BYTES));
    assertThat(upkeepOfFetchAfter(1)).isPositive();

    millis += 1_000;

    assertThat(upkeepOfFetchAfter(5)).isZero();
  }

  private long upkeepOfFetchAfter(long position) {
    var _ = Background.UPKEEP.disk().takeUsed();
    server.serve("n2", new Message.Fetch(0, position, Long.MAX_VALUE, ENTRIES), 0);
    return Background.UPKEEP.disk().takeUsed();
  }

  private static <T> T standIn(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
