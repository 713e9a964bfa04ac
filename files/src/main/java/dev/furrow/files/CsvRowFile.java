package dev.furrow.files;

import de.siegmar.fastcsv.reader.CsvRecord;
import dev.furrow.core.FurrowException;
import dev.furrow.core.rows.Cell;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rows from delimited text, as databases export it and as spreadsheets save it. */
final class CsvRowFile extends RowFile {
  private final CsvLayout layout;
  private final Binding binding;
  private final Binding.Column[] columns;
  private final boolean[] numeric;
  private final Numerals numerals;
  private final CsvRecords records;
  private final Predicate<String> isNullNumeral;

  CsvRowFile(InputFile file, RowReader reader, CsvOptions options) throws IOException {
    super(file, reader, options);
    layout = CsvLayout.find(file, options, Binding.required(file, reader));
    binding = Binding.of(layout.header(), file, reader);
    columns = binding.columns().toArray(Binding.Column[]::new);
    numeric = new boolean[layout.header().size()];
    List<Integer> numbers = binding.numbers(reader.schema());
    numbers.forEach(index -> numeric[index] = true);
    useFoldersWhereAbsent(binding::hasColumn);
    numerals = new Numerals(layout.decimalMark(file, options, numbers), layout.separator());
    isNullNumeral = options.nullNumerals();
    records = layout.rows(file, options);
  }

  @Override
  @Nullable Row read() {
    CsvRecord record = records.next();
    if (record == null) {
      return null;
    }
    layout.requireWidth(record);
    reader.begin();
    fillFromPartition();
    for (Binding.Column column : columns) {
      String text = record.getField(column.index());
      boolean number = numeric[column.index()];
      if (!options.isNull(text) && !(number && Numerals.isNaN(text))) {
        String prepared = prepare(text, number, column.cell());
        if (!(number && isNullNumeral.test(prepared))) {
          CsvOptions.give(column.cell(), prepared);
        }
      }
    }
    return reader.finish();
  }

  private String prepare(String text, boolean number, Cell cell) {
    try {
      records.requireDecoded(text);
      return number ? numerals.normalize(text) : text;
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
