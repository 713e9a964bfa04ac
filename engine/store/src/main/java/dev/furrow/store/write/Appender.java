package dev.furrow.store.write;

import dev.furrow.core.Bursts;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FieldType;
import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.Times;
import dev.furrow.core.rows.IdColumn;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.core.rows.TextColumn;
import dev.furrow.core.rows.Texts;
import dev.furrow.core.rows.Uuids;
import dev.furrow.store.block.Columns;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.memory.MemTable;
import dev.furrow.store.memory.MemoryBudget;
import dev.furrow.store.memory.RowRun;
import dev.furrow.store.memory.SpilledBatch;
import dev.furrow.store.memory.UnsavedRows;
import dev.furrow.store.table.StoreTable;
import dev.furrow.store.table.Tables;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Adds rows to the memory tables that are being filled. It is used under the store's lock. */
final class Appender {
  /** The rows that flush into one segment. */
  record Target(StoreTable table, long loadId) {
    /** Whether requests read its rows as they arrive. */
    boolean isReadOften() {
      return loadId == LoadState.STREAMED && !TableSchema.isLog(table.id());
    }

    /** Whether its rows stay in memory when they are saved. */
    boolean isTail() {
      return loadId == LoadState.STREAMED && table.id() >= TableSchema.FIRST_USER_ID;
    }
  }

  /** Newest first. A target has several only if its table gained a field meanwhile. */
  private final Map<Target, List<MemTable>> filling = new LinkedHashMap<>();

  private final RowRun run = new RowRun();
  private final long[] codesOfValues = new long[TextColumn.MOST_CODES];
  private final MemoryBudget budget;
  private final Tables allTables;
  private long dictionaryBytes;

  // The sums of what the memory tables say of themselves.
  private long tailBytes;
  private long otherBytes;
  private long passingBytes;

  private final Supplier<Level> level;

  private boolean wantsFlush;
  private boolean wantsSave;
  private boolean hasLateRows;

  Appender(MemoryBudget budget, Tables tables, Supplier<Level> level) {
    this.level = level;
    this.budget = budget;
    allTables = tables;
    List<StringDictionary> saved = tables.dictionaries();
    saved.forEach(dictionary -> chargeDictionaries(dictionary.bytes()));
    saved.forEach(dictionary -> furnishAndCharge(dictionary, dictionary.bytes()));
  }

  void append(StoreTable table, long loadId, RowBatch batch, long acceptedAt) {
    int width = Columns.FIRST_FIELD + batch.fieldCount();
    MemTable memory = begin(new Target(table, loadId), width);
    int runs = Math.ceilDiv(batch.size(), RowRun.mostRows(memory.width(), level.get()));
    int most = Math.ceilDiv(batch.size(), Math.max(1, runs));
    for (int from = 0; from < batch.size(); from += most) {
      Bursts.giveWay();
      run.reset(
          memory.width(), Math.min(most, batch.size() - from), width, batch.entities().bytes());
      convertKeys(batch, from, acceptedAt);
      convertIds(batch, from, memory);
      for (int field = 0; field < batch.fieldCount(); field++) {
        convertField(batch, field, from, table, memory);
      }
      hasLateRows |= memory.append(run);
    }
    end(memory);
  }

  /** Adds one row of numbers to a table of the store's own. */
  void append(StoreTable table, EntityKey entity, long time, long acceptedAt, long... values) {
    int width = Columns.FIRST_FIELD + values.length;
    MemTable memory = begin(new Target(table, LoadState.STREAMED), width);
    run.reset(width, 1, width, entity.bytes());
    run.setEntity(0, entity.hash(), 0, entity.bytes().length);
    run.set(Columns.TIME, 0, time);
    run.set(Columns.ACCEPTED, 0, acceptedAt);
    for (int field = 0; field < values.length; field++) {
      run.set(Columns.FIRST_FIELD + field, 0, values[field]);
    }
    memory.append(run);
    end(memory);
  }

  /** Puts rows back in their table's tail. */
  void restore(StoreTable table, SpilledBatch batch) {
    MemTable memory = begin(new Target(table, LoadState.STREAMED), batch.width());
    batch.restoreTo(memory, run);
    end(memory);
  }

  private void convertKeys(RowBatch batch, int from, long acceptedAt) {
    Texts keys = batch.entities();
    run.fill(Columns.ACCEPTED, acceptedAt);
    for (int i = 0, row = from; i < run.size(); i++, row++) {
      run.setEntity(i, batch.entityHash(row), keys.offset(row), keys.length(row));
      run.set(Columns.TIME, i, batch.eventTime(row));
    }
    for (int i = 0, row = from; batch.hasAvailableAt() && i < run.size(); i++, row++) {
      if (batch.availableAt(row) != Times.NEVER) {
        run.setPresent(Columns.AVAILABLE, i, batch.availableAt(row));
      }
    }
  }

  private void convertIds(RowBatch batch, int from, MemTable memory) {
    IdColumn ids = batch.ids();
    int to = from + run.size();
    long[] cells = run.cells();
    int kinds = run.start(Columns.KIND);
    ids.copyNumbers(from, to, cells, run.start(Columns.ID), run.start(Columns.ID_LOW));
    if (ids.areUuids()) {
      run.fill(Columns.KIND, Columns.UUID_ID);
    } else if (ids.spelt() instanceof Texts texts) {
      for (int i = 0, row = from; row < to; i++, row++) {
        cells[kinds + i] = texts.length(row) > 0 ? convertTextId(texts, row, i, memory) : 0;
      }
    }
    for (int row = batch.nextRetraction(from); row < to; row = batch.nextRetraction(row + 1)) {
      cells[kinds + row - from] |= Columns.RETRACTION;
    }
  }

  /** Returns the id's kind. */
  private int convertTextId(Texts ids, int row, int place, MemTable memory) {
    if (!Uuids.isCanonical(ids.bytes(), ids.offset(row), ids.length(row))) {
      addText(ids, row, Columns.ID, place, memory);
      return Columns.TEXT_ID;
    }
    run.set(Columns.ID, place, Uuids.high(ids.bytes(), ids.offset(row)));
    run.set(Columns.ID_LOW, place, Uuids.low(ids.bytes(), ids.offset(row)));
    return Columns.UUID_ID;
  }

  private void convertField(
      RowBatch batch, int field, int from, StoreTable table, MemTable memory) {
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
    TextColumn texts = batch.texts(field);
    long[] cells = run.cells();
    int start = run.start(Columns.FIRST_FIELD + field);
    int maxSize = budget.maxDictionarySize();
    long before = dictionary.bytes();
    if (texts.isCoded()) {
      dictionary.findUsual(texts.values(), 0, texts.values().size(), codesOfValues, 0);
      for (int i = 0; i < run.size(); i++) {
        cells[start + i] = codesOfValues[texts.valueOf(from + i)];
      }
    } else {
      dictionary.findUsual(texts.values(), from, run.size(), cells, start);
    }
    for (int i = 0, row = from; i < run.size(); i++, row++) {
      if (cells[start + i] == StringDictionary.NO_CODE && !batch.isNull(field, row)) {
        cells[start + i] =
            dictionary.encode(texts.bytes(), texts.offset(row), texts.length(row), maxSize);
        if (cells[start + i] == StringDictionary.NO_CODE) {
          addText(texts.values(), texts.valueOf(row), Columns.FIRST_FIELD + field, i, memory);
        }
      }
    }
    furnishAndCharge(dictionary, before);
  }

  /** Does to the dictionaries what appending the rows would. */
  void learnTexts(StoreTable table, RowBatch batch) {
    for (int field = 0; batch.size() > 0 && field < batch.fieldCount(); field++) {
      if (batch.types().get(field).kind() == FieldType.Kind.STRING) {
        StringDictionary dictionary = table.dictionaries().declare(Columns.FIRST_FIELD + field);
        TextColumn texts = batch.texts(field);
        int maxSize = budget.maxDictionarySize();
        long before = dictionary.bytes();
        for (int row = 0; row < batch.size(); row++) {
          if (!batch.isNull(field, row)) {
            var _ = dictionary.encode(texts.bytes(), texts.offset(row), texts.length(row), maxSize);
          }
        }
        furnishAndCharge(dictionary, before);
      }
    }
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

  private void addText(Texts texts, int row, int column, int place, MemTable memory) {
    int length = texts.length(row);
    run.setText(column, place, memory.addText(texts.bytes(), texts.offset(row), length), length);
  }

  /** The memory table to append to. It is out of the sums until {@link #end}. */
  private MemTable begin(Target target, int width) {
    List<MemTable> tables = filling.computeIfAbsent(target, _ -> new ArrayList<>());
    if (!tables.isEmpty() && tables.getFirst().width() >= width) {
      count(tables.getFirst(), -1);
      return tables.getFirst();
    }
    StoreTable table = target.table();
    MemTable memory =
        new MemTable(
            target.loadId(),
            width,
            table.dictionaries(),
            target.isReadOften() ? table::streamedParts : null,
            target.isTail());
    tables.addFirst(memory);
    table.replace(List.of(), List.of(memory));
    return memory;
  }

  private void end(MemTable memory) {
    count(memory, 1);
    if (memory.wantsFlush()) {
      wantsSave = true;
      wantsFlush |= memory.isTail();
    }
  }

  private void count(MemTable memory, int sign) {
    tailBytes += sign * memory.tailBytes();
    otherBytes += sign * memory.otherBytes();
    passingBytes += sign * memory.passingBytes();
  }

  long tailBytes() {
    return tailBytes;
  }

  long otherBytes() {
    return otherBytes;
  }

  long passingBytes() {
    return passingBytes;
  }

  boolean wantsSave() {
    return wantsSave;
  }

  boolean wantsFlush() {
    return wantsFlush;
  }

  /** Whether a tail has rows that each read must look up until they are saved. */
  boolean hasLateRows() {
    return hasLateRows;
  }

  /** Hands over all that is not on disk yet. */
  Flusher.Work freeze(boolean withTails) {
    Flusher.Work work =
        new Flusher.Work(
            new LinkedHashMap<>(), new LinkedHashMap<>(), withTails, allTables.dictionaryStates());
    filling.forEach(
        (target, tables) -> {
          tables.forEach(memory -> count(memory, -1));
          if (withTails || !target.isTail()) {
            work.frozen().put(target, tables);
            return;
          }
          for (MemTable memory : tables.reversed()) {
            if (memory.takeUnsaved() instanceof UnsavedRows rows) {
              work.unsaved().put(rows, target.table());
            }
            count(memory, 1);
          }
        });
    filling.keySet().removeAll(work.frozen().keySet());
    wantsFlush &= !withTails;
    wantsSave = wantsFlush;
    hasLateRows = false;
    return work;
  }
}
