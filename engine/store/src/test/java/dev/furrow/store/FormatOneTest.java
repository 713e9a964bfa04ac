package dev.furrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.store.engine.Reader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A store that format 1's release wrote from {@link #row}s. Its UUIDs are text, and so are the
 * values that its full dictionary refused.
 */
class FormatOneTest {
  private static final int TABLE = 16;
  private static final int ROWS = 1100;
  private static final long RELEASED_DIGEST = -8368401098109787369L;
  private static final String SEGMENT = "table16-56e47fc66481ac95.seg";
  private static final List<FieldType> TYPES = List.of(FieldType.STRING);

  @TempDir private Path folder;
  @AutoClose private Harness harness;

  @BeforeEach
  void open() throws IOException {
    for (String name : List.of("manifest", SEGMENT)) {
      try (InputStream file = getClass().getResourceAsStream("/format1/" + name)) {
        Files.copy(file, folder.resolve(name));
      }
    }
    harness = new Harness(folder);
    harness.now++;
  }

  @Test
  void keepsItsDigestAndItsRowsAsItMovesToTheNewFormat() {
    assertThat(harness.store.digest(harness.now)).isEqualTo(RELEASED_DIGEST);

    await().until(() -> Files.notExists(folder.resolve(SEGMENT)));
    harness.restart();

    assertThat(harness.store.digest(harness.now)).isEqualTo(RELEASED_DIGEST);
    List<Written> found = new ArrayList<>();
    harness.store.scan(
        TABLE,
        TimeRange.ALL,
        harness.sight(),
        row ->
            found.add(
                new Written(
                    row.entity(), row.eventTime(), row.id(), false, Times.NEVER, row.values())));
    assertThat(found).containsExactlyInAnyOrderElementsOf(rows());
  }

  @Test
  void itsEventsAreKnownWhenTheyComeAgain() {
    ShardWrite again = new ShardWrite(TABLE, 0, Written.batch(TYPES, rows()), List.of());
    harness.store.apply(2, harness.now + 1, again);
    harness.tick(1);
    assertThat(eventsOfFirstBorrower()).isEqualTo(ROWS - 1);

    harness.flush();
    harness.store.compact().join();
    assertThat(eventsOfFirstBorrower()).isEqualTo(ROWS - 1);
  }

  @Test
  void aPurgeLeavesNoTextOfTheOldFootersDictionary() throws IOException {
    Removal.Rule first = entity -> entity.equals(EntityKey.of(1)) ? _ -> true : null;
    var order =
        new PurgeOrder(
            harness.tick(1), _ -> first, Map.of(), _ -> LocalNeed.EVERYTHING, _ -> false, () -> {});

    await().ignoreException(FurrowException.class).untilAsserted(() -> harness.store.purge(order));

    assertThat(PurgeTest.files(folder, "")).doesNotContain("m1000", "m1050").contains("m1099");
  }

  private int eventsOfFirstBorrower() {
    StoreReader reader = Reader.waiting();
    int slices =
        reader.events(harness.store, TABLE, EntityKey.of(1), 0, Times.NEVER, harness.sight());
    return Reads.events(reader, slices, TYPES).size();
  }

  private static List<Written> rows() {
    return IntStream.range(0, ROWS).mapToObj(FormatOneTest::row).toList();
  }

  private static Written row(int n) {
    String text = n % 10 == 0 ? "id" + n : new UUID(n * 0x9E3779B97F4A7C15L, -n).toString();
    return Written.row(n < ROWS - 1 ? 1 : 2, n / 2, n < 1040 ? (Object) (long) n : text, "m" + n);
  }
}
