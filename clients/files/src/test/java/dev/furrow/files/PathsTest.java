package dev.furrow.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A field with a path follows the rules of any other, and is never taken from a namesake. */
class PathsTest {
  private static final TableSchema TABLE =
      Samples.EVENTS.withPaths(Map.of("borrower_id", "who.id", "amount", "paid.amount"));
  private static final String AT = "2026-03-14T09:30:00.000000Z";

  @TempDir Path folder;

  @Test
  void aCodeForNullMatchesByValueAtAPath() throws IOException {
    assertThat(json("all", "'paid': {'amount': '-999.00'}")).isEqualTo("null");
    assertThat(json("all", "'paid': {'amount': 'NaN'}")).isEqualTo("null");
  }

  @Test
  void aFolderGivesOnlyWhatTheFileLacksAtThePath() throws IOException {
    assertThat(json("amount=5", "'paid': {'x': {}, 'amount': null}")).isEqualTo("null");
    assertThat(json("amount=5", "'paid': null")).isEqualTo("null");
    String elsewhere = "'paid': {'x': {'amount': 1}}, 'amount': 9";
    assertThat(json("paid.amount=5", elsewhere)).isEqualTo("5.00");
    assertThatThrownBy(() -> json("amount=5", elsewhere)).hasMessageContaining("to paid.amount");
  }

  @Test
  void flatColumnsAreFoundByTheirWholePaths() throws IOException {
    assertThat(csv("Who.ID,amount,Paid.Amount", "7,9,100")).isEqualTo("100.00");
    assertThat(csv("who.id,amount,paid,paid.amount", "7,9,,")).isEqualTo("null");
  }

  @Test
  void aNameIsNoPathThoughNoRecordHadTheObject() throws IOException {
    TableSchema billed = Samples.EVENTS.withPaths(Map.of("amount", "paid.amount"));
    Path file =
        Files.writeString(
            folder.resolve("rows.csv"),
            "borrower_id,event_id,event_time,amount\n7,1,%s,15000\n".formatted(AT));

    assertThatThrownBy(() -> Samples.read(billed, file, CsvOptions.DEFAULTS))
        .hasMessageContaining("rename it to paid.amount");
  }

  @Test
  void onlyTheObjectThatHoldsTheWholeRowMayBeLeftOff() throws IOException {
    String rows = "borrower_id,event_id,event_time,amount,_deleted\n7,1,%s,5,true\n";

    assertThat(isDeletionIn("rows.csv", rows.formatted(AT))).isTrue();
  }

  @Test
  void aColumnThatMayBeANamesakeIsRefused() {
    assertThatThrownBy(() -> csv("borrower_id,amount,Paid.Currency", "7,9,USD"))
        .hasMessageContaining("to paid.amount");
    assertThatThrownBy(() -> csv("who.id,amount", "7,9")).hasMessageContaining("to paid.amount");
    assertThatThrownBy(() -> csv("borrower_id,amount,paid_amount", "7,9,100"))
        .hasMessageContaining("to paid.amount");
    assertThatThrownBy(() -> csv("borrower_id,amount,paid", "7,9,{'amount': 100}"))
        .hasMessageContaining("select paid.amount");
    assertThatThrownBy(() -> csv("borrower_id,amount,paid", "7,9,"))
        .hasMessageContaining("select paid.amount");
  }

  @Test
  void aDeletionsFlagCountsInTheObjectThatHoldsTheRow() throws IOException {
    assertThat(isDeletion("after.__deleted", "true")).isTrue();
    assertThat(isDeletion("after._deleted", "true")).isTrue();
    assertThat(isDeletion("_deleted", "true")).isTrue();
    assertThat(isDeletion("after.__deleted", "false")).isFalse();
  }

  @Test
  void aFolderIsAColumnLikeAnyOther() throws IOException {
    Path root = folder;
    folder = Files.createDirectory(root.resolve("after.__deleted=true"));
    assertThat(isDeletion("after.amount", "9")).isTrue();
    folder = Files.createDirectory(root.resolve("who.id=7"));
    assertThat(csv("borrower_id,paid.amount", "8,100")).isEqualTo("100.00");
    folder = Files.createDirectory(root.resolve("amount=5"));
    assertThatThrownBy(() -> csv("borrower_id,paid_amount", "7,100"))
        .hasMessageContaining("to paid.amount");
  }

  @Test
  void anyOtherSignOfADeletionIsRefused() {
    assertThatThrownBy(() -> isDeletion("_deleted,after._deleted", "false,true"))
        .hasMessageContaining("after._deleted may mark deletions");
    assertThatThrownBy(() -> isDeletion("after___deleted", "true"))
        .hasMessageContaining("after___deleted may mark deletions");
    assertThatThrownBy(() -> isDeletion("op", "d")).hasMessageContaining("op may mark deletions");
    assertThatThrownBy(() -> csv("who.id,paid.amount,paid.__deleted", "7,9,true"))
        .hasMessageContaining("paid.__deleted may mark deletions");
  }

  @Test
  void anOperationThatDeletesNeedsItsFlag() throws IOException {
    assertThatThrownBy(() -> isDeletion("__op", "d")).hasMessageContaining("`__op` says");
    assertThatThrownBy(() -> isDeletion("__op,__deleted", "d,false"))
        .hasMessageContaining("`__op` says");
    assertThat(isDeletion("__op,__deleted", "d,true")).isTrue();
    assertThat(isDeletion("__op,_deleted", "d,true")).isTrue();
    assertThat(isDeletion("__op", "c")).isFalse();
  }

  @Test
  void soDoesOneInTheObjectThatHoldsTheRow() throws IOException {
    String record =
        "{\"after\":{\"borrower_id\":7,\"event_id\":1,\"event_time\":\""
            + AT
            + "\",\"__op\":\"%s\"}}";

    assertThat(isDeletionIn("kept.jsonl", record.formatted("c"))).isFalse();
    assertThat(isDeletion("after.__op,after.__deleted", "d,true")).isTrue();
    assertThatThrownBy(() -> isDeletionIn("gone.jsonl", record.formatted("d")))
        .hasMessageContaining("`__op` says");
    assertThatThrownBy(() -> isDeletion("after.__op", "d")).hasMessageContaining("`__op` says");
  }

  @Test
  void aFlagInsideAnObjectIsFoundInTheLastRow() throws IOException {
    String row = "7,1," + AT + ",{'%s': true}\n";
    String clean =
        "after.borrower_id,after.event_id,after.event_time,after\n"
            + row.formatted("is_deleted").repeat(20_000);

    assertThat(isDeletionIn("rows.csv", clean)).isFalse();
    assertThatThrownBy(() -> isDeletionIn("rows.csv", clean + row.formatted("__deleted")))
        .hasMessageContaining("after may mark deletions");
    assertThatThrownBy(() -> isDeletionIn("rows.csv", clean + row.formatted("__op")))
        .hasMessageContaining("after may mark deletions");
  }

  @Test
  void anOperationInAStructThatIsNotReadIsAmongTheUndeclaredNames() throws SQLException {
    Path file = folder.resolve("rows.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY (SELECT 7 AS borrower_id, 1 AS event_id, '%s' AS event_time, {'n': 1, '__op': 'd'} AS meta, [{'op': 'add'}] AS edits, {'shop': 1} AS place) TO '%s'"
              .formatted(AT, file));
    }

    try (RowFile rows =
        RowFile.open(
            InputFile.list(List.of(file)).getFirst(),
            new RowReader(Samples.EVENTS),
            CsvOptions.DEFAULTS)) {
      assertThat(rows.undeclaredInRow()).containsExactly("meta", "edits", "place", "meta.__op");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 2", "NULL::BOOLEAN, 2"})
  void aWordOfDeletionCountsOnlyInARowThatIsNotDeleted(String flag, int names) throws SQLException {
    Path file = folder.resolve("rows.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY (SELECT 7 AS borrower_id, 1 AS event_id, '%s' AS event_time, 'Delete' AS action, %s AS _deleted) TO '%s'"
              .formatted(AT, flag, file));
    }

    InputFile input = InputFile.list(List.of(file)).getFirst();
    try (RowFile rows = RowFile.open(input, new RowReader(Samples.EVENTS), CsvOptions.DEFAULTS)) {
      assertThat(rows.undeclaredInRow()).hasSize(names);
    }
  }

  @ParameterizedTest
  @CsvSource({"__deleted,true,false", "__deleted,false,true", "_deleted,true,false"})
  void twoFlagsThatDisagreeAreRefused(String flag, boolean inner, boolean outer)
      throws IOException {
    String row =
        "{'after': {'borrower_id': 7, 'event_id': 1, 'event_time': '%s', '%s': %s}, '%2$s': %s}"
            .replace('\'', '"');

    assertThat(isDeletionIn("rows.jsonl", row.formatted(AT, flag, inner, inner))).isEqualTo(inner);
    assertThatThrownBy(() -> isDeletionIn("rows.jsonl", row.formatted(AT, flag, inner, outer)))
        .hasMessageContaining("both true and false");
  }

  private boolean isDeletion(String header, String values) throws IOException {
    return isDeletionIn(
        "rows.csv",
        "after.borrower_id,after.event_id,after.event_time,%s\n7,1,%s,%s\n"
            .formatted(header, AT, values));
  }

  private boolean isDeletionIn(String fileName, String text) throws IOException {
    TableSchema wrapped =
        Samples.EVENTS.withPaths(
            Samples.EVENTS.columns().collect(Collectors.toMap(name -> name, "after."::concat)));
    InputFile file =
        InputFile.list(List.of(Files.writeString(folder.resolve(fileName), text))).getFirst();
    List<RowBatch> batches = new ArrayList<>();
    RowBatcher batcher = new RowBatcher(wrapped, 1 << 16, batches::add);
    try (RowFile rows = RowFile.open(file, new RowReader(wrapped), CsvOptions.DEFAULTS)) {
      batcher.add(rows.next());
    }
    batcher.flush();
    return batches.getFirst().isRetraction(0);
  }

  private String json(String partition, String members) throws IOException {
    String row = "{'who': {'id': 7}, 'event_id': 1, 'event_time': '%s', %s}".formatted(AT, members);
    Path file = Files.createDirectories(folder.resolve(partition)).resolve("rows.jsonl");
    return amountIn(Files.writeString(file, row.replace('\'', '"')));
  }

  private String csv(String header, String values) throws IOException {
    String text = "event_id,event_time,%s\n1,%s,%s\n".formatted(header, AT, values);
    return amountIn(Files.writeString(folder.resolve("rows.csv"), text));
  }

  private static String amountIn(Path file) {
    return Samples.read(TABLE, file, new CsvOptions(null, null, Set.of("-999")))
        .getFirst()
        .replace("7 1 " + AT + " null ", "");
  }
}
