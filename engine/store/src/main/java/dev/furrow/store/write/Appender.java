package dev.furrow.store.write;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.Texts;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.block.Uuids;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.memory.RowRun;
import dev.furrow.store.table.Table;
import dev.furrow.store.table.Tables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds rows to the memory tables that are being filled. It is used under the store's lock. */
final class Appender {
  /** The rows that flush into one segment. */
  record Target(Table table, long loadId) {
    /** Whether requests read its rows as they arrive. */
    boolean isReadOften() {
      return loadId == LoadState.STREAMED && !TableSchema.isLog(table.id());
    }
  }

  /** Newest first. A target has several only if its table gained a field meanwhile. */
  private Map<Target, List<MemTable>> filling = new LinkedHashMap<>();

  /** Those whose last memory table was. The next is mostly like it. */
  private Set<Target> thinlySpread = Set.of();

  private final long[] hashes = new long[RowRun.MAX_ROWS];
  private final RowRun run = new RowRun();
  private final MemoryBudget budget;
  private long bytes;
  private long dictionaryBytes;
  private boolean hasHotEntity;

  Appender(MemoryBudget budget, Tables tables) {
    this.budget = budget;
    List<StringDictionary> saved =
        tables.all().stream().flatMap(table -> table.dictionaries().all().stream()).toList();
    saved.forEach(dictionary -> chargeDictionaries(dictionary.bytes()));
    saved.forEach(dictionary -> furnishAndCharge(dictionary, dictionary.bytes()));
  }

  void append(Table table, long loadId, RowBatch batch, long acceptedAt) {
    MemTable memory =
        memoryFor(new Target(table, loadId), Columns.FIRST_FIELD + batch.fieldCount());
    long before = memory.bytes();
    int most = RowRun.mostRows(memory.width());
    for (int from = 0; from < batch.size(); from += most) {
      run.reset(
          memory.width(),
          Math.min(most, batch.size() - from),
          Columns.FIRST_FIELD + batch.fieldCount());
      convertKeys(batch, from, acceptedAt, memory);
      for (int field = 0; field < batch.fieldCount(); field++) {
        convertField(batch, field, from, table, memory);
      }
      index(batch, from, memory.arrivals().append(run), memory);
    }
    bytes += memory.bytes() - before;
    hasHotEntity |= memory.hasHotEntity();
  }

  /** Adds one row of numbers to a table of the store's own. */
  void append(Table table, EntityKey entity, long time, long acceptedAt, long... values) {
    int width = Columns.FIRST_FIELD + values.length;
    MemTable memory = memoryFor(new Target(table, LoadState.STREAMED), width);
    long before = memory.bytes();
    run.reset(width, 1, width);
    run.set(Columns.TIME, 0, time);
    run.set(Columns.ACCEPTED, 0, acceptedAt);
    for (int field = 0; field < values.length; field++) {
      run.set(Columns.FIRST_FIELD + field, 0, values[field]);
    }
    memory.cover(time, time, acceptedAt);
    int address = memory.arrivals().append(run);
    memory.add(entity.hash(), entity.bytes(), 0, entity.bytes().length, address, 0);
    bytes += memory.bytes() - before;
  }

  private void convertKeys(RowBatch batch, int from, long acceptedAt, MemTable memory) {
    long[] cells = run.cells();
    int size = run.size();
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    for (int i = 0, at = run.start(Columns.TIME); i < size; i++) {
      long time = batch.eventTime(from + i);
      earliest = Math.min(earliest, time);
      latest = Math.max(latest, time);
      cells[at + i] = time;
    }
    memory.cover(earliest, latest, acceptedAt);
    Arrays.fill(cells, run.start(Columns.ACCEPTED), run.start(Columns.ACCEPTED) + size, acceptedAt);
    for (int i = 0, at = run.start(Columns.ID); i < size; i++) {
      cells[at + i] = batch.numericId(from + i);
    }
    for (int i = 0, row = from; i < size; i++, row++) {
      int kind = batch.hasTextId(row) ? convertTextId(batch.textIds(), row, i, memory) : 0;
      run.set(Columns.KIND, i, kind | (batch.isRetraction(row) ? Columns.RETRACTION : 0));
      if (batch.availableAt(row) != Times.NEVER) {
        run.setPresent(Columns.AVAILABLE, i, batch.availableAt(row));
      }
    }
  }

  /** Returns the id's kind. */
  private int convertTextId(Texts ids, int row, int place, MemTable memory) {
    if (!Uuids.isCanonical(ids.bytes(), ids.offset(row), ids.length(row))) {
      run.set(Columns.ID, place, addText(ids, row, memory));
      return Columns.TEXT_ID;
    }
    run.set(Columns.ID, place, Uuids.high(ids.bytes(), ids.offset(row)));
    run.set(Columns.ID_LOW, place, Uuids.low(ids.bytes(), ids.offset(row)));
    return Columns.UUID_ID;
  }

  private void convertField(RowBatch batch, int field, int from, Table table, MemTable memory) {
    int column = Columns.FIRST_FIELD + field;
    int to = from + run.size();
    if (batch.types().get(field).kind() == FieldType.Kind.STRING) {
      convertTexts(batch, field, from, table.dictionaries().declare(column), memory);
    } else {
      batch.copyValues(field, from, to, run.cells(), run.start(column));
    }
    for (int row = batch.nextNull(field, from); row < to; row = batch.nextNull(field, row + 1)) {
      run.clear(column, row - from);
    }
  }

  private void convertTexts(
      RowBatch batch, int field, int from, StringDictionary dictionary, MemTable memory) {
    Texts texts = batch.texts(field);
    long[] cells = run.cells();
    int start = run.start(Columns.FIRST_FIELD + field);
    int maxSize = budget.maxDictionarySize();
    long before = dictionary.bytes();
    dictionary.findUsual(texts, from, run.size(), cells, start);
    for (int i = 0, row = from; i < run.size(); i++, row++) {
      if (cells[start + i] == StringDictionary.NO_CODE && !batch.isNull(field, row)) {
        long cell = dictionary.encode(texts.bytes(), texts.offset(row), texts.length(row), maxSize);
        if (cell == StringDictionary.NO_CODE) {
          cell = addText(texts, row, memory);
          run.textBytes[i] += texts.length(row);
        }
        cells[start + i] = cell;
      }
    }
    furnishAndCharge(dictionary, before);
  }

  private void furnishAndCharge(StringDictionary dictionary, long before) {
    if (budget.haveDictionariesRoom()) {
      dictionary.furnish();
    }
    chargeDictionaries(dictionary.bytes() - before);
  }

  private void chargeDictionaries(long more) {
    if (more != 0) {
      dictionaryBytes += more;
      budget.dictionariesGrew(more);
    }
  }

  void close() {
    chargeDictionaries(-dictionaryBytes);
  }

  private static long addText(Texts texts, int row, MemTable memory) {
    return memory.arrivals().addText(texts.bytes(), texts.offset(row), texts.length(row));
  }

  /** Gives each row of the run, whose first is at an address, to its entity. */
  private void index(RowBatch batch, int from, int address, MemTable memory) {
    int distinct = 0;
    for (int row = from; row < from + run.size(); row++) {
      hashes[distinct] = batch.entityHash(row);
      // A file often has an entity's rows together.
      distinct += row > from && batch.entityHash(row - 1) == hashes[distinct] ? 0 : 1;
    }
    memory.prefetch(hashes, distinct);
    Texts keys = batch.entities();
    int words = memory.arrivals().rowWords();
    for (int i = 0, row = from; i < run.size(); i++, row++) {
      memory.add(
          batch.entityHash(row),
          keys.bytes(),
          keys.offset(row),
          keys.length(row),
          address + i * words,
          run.textBytes[i]);
    }
  }

  private MemTable memoryFor(Target target, int width) {
    List<MemTable> tables = filling.computeIfAbsent(target, _ -> new ArrayList<>());
    if (tables.isEmpty() || tables.getFirst().width() < width) {
      Table table = target.table();
      MemTable memory =
          new MemTable(
              target.loadId(),
              width,
              table.dictionaries(),
              target.isReadOften() ? table::streamedParts : null);
      if (thinlySpread.contains(target)) {
        memory.expectThinSpread();
      }
      tables.addFirst(memory);
      table.replace(List.of(), List.of(memory));
      bytes += memory.bytes();
    }
    return tables.getFirst();
  }

  long bytes() {
    return bytes;
  }

  boolean hasHotEntity() {
    return hasHotEntity;
  }

  /** Hands over the memory tables, which will not change again. */
  Map<Target, List<MemTable>> freeze() {
    Map<Target, List<MemTable>> frozen = filling;
    thinlySpread =
        frozen.entrySet().stream()
            .filter(entry -> entry.getValue().getFirst().isThinlySpread())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    filling = new LinkedHashMap<>();
    bytes = 0;
    hasHotEntity = false;
    return frozen;
  }
}
