package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.Change;
import dev.furrow.catalog.Purge;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Field;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A field is declared a key after the instant that a restore or a recovery goes back to. */
class LaterKeyFieldsTest {
  private static final String SOURCES =
      """
      sources:
        - {name: draws, team: risk, entity: borrower, id: id, time: at, feed: batch}
        - {name: sales, team: risk, entity: shop, id: id, time: at, feed: batch, fields: {payer: %s}}""";

  private final Harness origin = new Harness();
  private final Harness older = new Harness();

  @BeforeEach
  void purgeAndDeclare() {
    for (Harness each : List.of(origin, older)) {
      each.apply(SOURCES.formatted("string"));
      each.run(Command.Erase.of(each.catalog().cluster(), "borrower", EntityKey.of(1), "asked", 0));
      long instant = each.now();
      each.internal(
          new Command.BeginPurge(new Purge(instant, instant, List.of(), Map.of(), Times.NEVER)));
      each.internal(new Command.NodesPurged(instant));
      each.internal(new Command.FinishPurge(instant));
    }
    origin.apply(SOURCES.formatted("{type: string, key_of: borrower}, note: string"));
    assertThat(isPurged(older.catalog())).isTrue();
  }

  @Test
  void aRestoreKeepsTheDeclarationAndPurgesThere() {
    assertDeclared(
        new LastingChanges(older.catalog(), older.now(), origin.catalog(), List.of()).applied());
  }

  @Test
  void soDoesTheConfirmationOfARecovery() {
    older.internal(new Command.RecoverRegistry(older.now(), "two disks burned"));
    List<Change> lost =
        new LastingChanges(older.catalog(), older.now(), older.catalog(), List.of(origin.catalog()))
            .changes();

    older.run(new Command.ConfirmRestore("done", lost));

    assertDeclared(older.catalog());
  }

  @Test
  void withoutOneAnErasureStaysPurged() {
    var same = new LastingChanges(older.catalog(), older.now(), older.catalog(), List.of());
    assertThat(isPurged(same.applied())).isTrue();
  }

  private static void assertDeclared(Catalog catalog) {
    assertThat(catalog.table("sales").schema().fields())
        .extracting(Field::keyOf)
        .containsExactly("borrower");
    assertThat(isPurged(catalog)).isFalse();
  }

  private static boolean isPurged(Catalog catalog) {
    return catalog.purges().haveFinished(catalog.allErasures().getFirst());
  }
}
