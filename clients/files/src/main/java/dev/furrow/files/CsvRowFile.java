package dev.furrow.files;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.UndeclaredNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows from delimited text, as databases export it and as spreadsheets save it. */
final class CsvRowFile extends RowFile {
  private final CsvLayout layout;
  private final Binding binding;
  private final Binding.Column[] columns;
  private final Numerals numerals;
  private final CsvRecords records;
  private final CsvTexts texts;
  private final boolean[] isString;
  private final int[] unread;
  private @Nullable CsvRecord last;

  CsvRowFile(InputFile file, RowReader reader, CsvOptions options) throws IOException {
    super(file, reader, options);
    layout = CsvLayout.find(file, options, names -> Binding.required(names, file, reader));
    binding =
        Binding.of(
            layout.header(),
            column -> layout.mayBeNested(file, options, column),
            (column, member) -> layout.hasMember(file, options, column, member),
            file,
            reader);
    columns = binding.columns().toArray(Binding.Column[]::new);
    useFoldersWhereAbsent(binding.names(), binding::hasColumn);
    numerals =
        new Numerals(layout.decimalMark(file, options, binding.numbers()), layout.separator());
    records = layout.rows(file, options);
    texts = new CsvTexts(file, records, layout, binding, options, nulls);
    unread =
        IntStream.range(0, layout.header().size())
            .filter(column -> binding.ignored().contains(layout.header().get(column)))
            .toArray();
    isString = new boolean[columns.length];
    for (int i = 0; i < columns.length; i++) {
      isString[i] = isString(columns[i].cell());
    }
  }

  @Override
  @Nullable Row read() {
    CsvRecord record = records.next();
    if (record == null) {
      return null;
    }
    records.requireNoHiddenRows(record);
    layout.requireWidth(record);
    last = record;
    reader.begin();
    fillFromPartition();
    for (int i = 0; i < columns.length; i++) {
      Cell cell = columns[i].cell();
      if (prepare(record, columns[i].index(), cell, isString[i]) instanceof String text) {
        if (isString[i] || cell.holdsKey()) {
          cell.text(text);
        } else {
          nulls.fill(cell, text);
        }
      }
    }
    return reader.finish();
  }

  private @Nullable String prepare(CsvRecord record, int column, Cell cell, boolean isString) {
    String text = record.getField(column);
    try {
      records.requireDecoded(text);
      if (cell.holdsKey()) {
        return texts.key(record, column) instanceof String key ? numerals.normalizeKey(key) : null;
      }
      if (isString) {
        return texts.field(record, column);
      }
      if (text.isEmpty() || nulls.hasText(text)) {
        return null;
      }
      return cell.holdsNumber() ? numerals.normalize(text) : text;
    } catch (FurrowException e) {
      throw cell.refusal(e.getMessage());
    }
  }

  @Override
  String position() {
    return "line " + records.line();
  }

  @Override
  public long bytesRead() {
    return records.bytesRead();
  }

  @Override
  public List<String> ignoredColumns() {
    return binding.ignored();
  }

  @Override
  public Collection<String> undeclaredInRow() {
    Collection<String> names = super.undeclaredInRow();
    for (int column : unread) {
      if (last != null
          && column < last.getFieldCount()
          && UndeclaredNames.sayingDelete(layout.header().get(column), last.getField(column))
              instanceof String sign) {
        names = Stream.concat(names.stream(), Stream.of(sign)).toList();
      }
    }
    return names;
  }

  @Override
  public List<String> absentFields() {
    return binding.absent();
  }

  @Override
  public void close() {
    try {
      records.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
