package dev.furrow.replication.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.FurrowException;
import dev.furrow.replication.CopyStatus.State;
import dev.furrow.store.Progress;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy that is {@code FAILING} takes its whole node out of the load balancer. */
class ApplierTest {
  private long millis;
  private Consumer<Object> succeed = _ -> {};
  private Consumer<Object> fail = _ -> {};
  private Applier applier;

  @BeforeEach
  @SuppressWarnings("unchecked")
  void beginCopying() {
    CopyStore store = standIn(CopyStore.class, (_, _, _) -> false);
    Environment environment =
        standIn(
            Environment.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "store" -> store;
                  case "journal" -> standIn(Journal.class, (_, _, _) -> 0L);
                  case "nowMillis" -> millis;
                  case "background" -> {
                    succeed = (Consumer<Object>) arguments[2];
                    fail = (Consumer<Object>) arguments[3];
                    yield null;
                  }
                  default -> null;
                });
    applier =
        new Applier(0, new ShardLog(0, environment), new PendingWrites(), environment, () -> {});
    applier.pursue(Progress.START, /* isLearner= */ false);
    succeed.accept(Progress.START);
    copyFrom("n2");
  }

  @Test
  void aDonorThatGoesAwayIsNoFaultOfThisDisk() {
    fail.accept(FurrowException.unavailable("n2 hung up"));
    assertThat(applier.state(Progress.START)).isNotEqualTo(State.FAILING);
    copyFrom("n3");
    assertThat(applier.state(Progress.START)).isEqualTo(State.RESTORING);
  }

  @Test
  void aFullDiskIsFailingUntilAJobSucceeds() {
    fail.accept(new IOException("No space left on device"));
    copyFrom("n3");
    assertThat(applier.state(Progress.START)).isEqualTo(State.FAILING);
    succeed.accept(Progress.START);
    assertThat(applier.state(Progress.START)).isEqualTo(State.CURRENT);
  }

  private void copyFrom(String peer) {
    millis += 1_000;
    applier.restoreFrom(peer);
    applier.pursue(Progress.START, /* isLearner= */ false);
  }

  private static <T> T standIn(Class<T> type, InvocationHandler answers) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
  }
}
