package dev.furrow.core.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndeclaredNamesTest {
  private static final TableSchema TABLE =
      TableSchema.source(1, "payments", "k", List.of(new Field("amount", FieldType.LONG)));

  private Omissible omissible = new Omissible(List.of("amount"), List.of(), List.of(), true);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "op",
        "Op",
        "op_type",
        "operation",
        "operationType",
        "changeType",
        "payload___op",
        "payload/op",
        "_change_type",
        "__$operation",
        "METADATA$ACTION",
        "isDeleted",
        "_fivetran_deleted",
        "deleted_at"
      })
  void aNameThatMayDeleteARowMustBeListedByItself(String name) {
    String members = "'amount': 5, '%s': 'd'".formatted(name);

    assertThatThrownBy(() -> read(members)).hasMessageContaining("ignore: [" + name + "]");
    assertThatThrownBy(() -> read(members, "*")).hasMessageContaining("may say");
    assertThat(read(members, name)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'shop': 1", "'opened': 1", "'edits': [{'op': 'add'}]", "'a': {'b': {}}"})
  void anyOtherIsIgnoredInARowThatNamesEveryField(String member) {
    assertThat(read(member + ", 'amount': null")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'type': 'delete'", "'type': 'REMOVE', 'a': {}", "'type': 'Dele\\u0074ed'"})
  void soMustAnyNameWhoseTextSaysSo(String member) {
    assertThatThrownBy(() -> read(member + ", 'amount': 5", "*"))
        .hasMessageContainingAll("may say", ", type]");
    assertThat(read(member + ", 'amount': 5", "type")).isOne();
    assertThat(read("'type': 'refund', 'amount': 5")).isOne();
  }

  @Test
  void anExportWithVersionsIsRefused() {
    String both = "'amount': 5, '_accepted_at': 1, 'replaced_at': null";

    assertThatThrownBy(() -> read(both, "*")).hasMessageContaining("with their versions");
    assertThat(read(both, "replaced_at")).isOne();
    assertThat(read("'amount': 5, 'accepted_at': 1")).isOne();
    assertThat(read("'amount': 5, 'replaced_at': 1")).isOne();
  }

  @Test
  void anOperationIsFoundAtAnyDepthAndBehindAnyNumberOfNames() {
    String many =
        IntStream.range(0, 3_000).mapToObj("'n%d': 1, "::formatted).collect(Collectors.joining());

    assertThatThrownBy(() -> read("'a': {'b': {'n': [1], '__op': 'd'}}, 'amount': 5", "a"))
        .hasMessageContaining("'a.b.__op' may say");
    assertThatThrownBy(() -> read(many + "'op': 'd', 'amount': 5")).hasMessageContaining("'op'");
  }

  @Test
  void aRowThatLeavesAFieldOutHasOnlyListedNames() {
    assertThatThrownBy(() -> read("'trace': 1, 'amt': 5, 'fee': 1", "trace"))
        .hasMessageContainingAll("'amt' and not 'amount'", "ignore: [..., amt, fee]");
    assertThat(read("'trace': 1", "trace")).isOne();
    assertThat(read("'trace': 1", "*")).isOne();
    assertThatThrownBy(() -> read("'amuont': 1", "*")).hasMessageContaining("'amuont' and not");
  }

  @Test
  void soDoesOneThatLacksAFieldWhichWasJustAdded() {
    omissible = new Omissible(List.of(), List.of("amount"), List.of(), true);

    assertThatThrownBy(() -> read("'amt': 5")).hasMessageContaining("'amt' and not 'amount'");
  }

  @Test
  void aDeletionMayHaveAnyName() {
    assertThat(read("'op': 'd', '_deleted': true")).isOne();
  }

  @Test
  void nothingIsAskedBeforeAnAnswerCanBeDeclared() {
    omissible = new Omissible(List.of("amount"), List.of(), List.of(), false);

    assertThat(read("'op': 'd', 'amt': 5")).isOne();
  }

  private int read(String members, String... ignored) {
    TableSchema table = TABLE.withIgnore(List.of(ignored));
    JsonRows rows = new JsonRows(new RowReader(table));
    RollCall call = new RollCall(table, omissible);
    String row = "{'k': 1, 'event_id': 1, 'event_time': '2026-03-02T00:00:00Z', " + members + "}";
    return rows.readAll(
            row.replace('\'', '"').getBytes(UTF_8),
            named -> call.check(named, rows.undeclaredInRow()))
        .size();
  }
}
