package dev.furrow.core.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.ErasedKeys;
import dev.furrow.core.ErasedRows;
import dev.furrow.core.Erasure;
import dev.furrow.core.Times;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A reject's mark, which is dated ahead, reaches its shard just after its key's erasure. */
class ErasedMarksTest {
  private static final int TABLE = TableSchema.FIRST_USER_ID;
  private static final EntityKey KEY = EntityKey.of("ann");
  private static final long ERASED_AT = Times.parse("2027-01-01T00:00:00Z");

  @Test
  void itGoesIfItsReaderHadNotHeardOfThat() {
    assertThat(isStored(markOf(KEY, ERASED_AT - 1).toRow())).isFalse();
  }

  @Test
  void allOthersAreStored() {
    assertThat(
            List.of(
                markOf(KEY, ERASED_AT + 1).toRow(),
                markOf(KEY, ERASED_AT - 1).sentAfter(ERASED_AT).toRow(),
                markOf(EntityKey.of("bo"), Times.BEGINNING).toRow(),
                RejectMark.retraction(KEY, ERASED_AT + Times.DAY, 1)))
        .allMatch(ErasedMarksTest::isStored);
  }

  private static RejectMark markOf(EntityKey key, long writtenAt) {
    long due = ERASED_AT + Times.DAY;
    var record = new Provenance(Provenance.Kind.ROW, 1, 0, 0, 0, writtenAt, Provenance.NO_KEY);
    return new RejectMark(TABLE, key, 1, due, due, false, null, writtenAt, Times.NEVER, record);
  }

  private static boolean isStored(Row mark) {
    var erasure =
        new Erasure(
            "borrower",
            Erasure.placeOf(KEY.hash()),
            Erasure.digestOf(0, KEY),
            ERASED_AT,
            0,
            true,
            null,
            0);
    ErasedRows erased = ErasedKeys.NONE.plus(0, List.of(erasure)).of(List.of("borrower"));
    ShardWrite write =
        ShardWrite.streamed(TABLE, RowBatch.EMPTY, List.of())
            .marking(RowBatch.builder(RejectMark.SCHEMA).add(mark).build());
    return ShardWrite.decode(write.encode()).without(erased, ERASED_AT + 2).rejectMarks().size()
        == 1;
  }
}
