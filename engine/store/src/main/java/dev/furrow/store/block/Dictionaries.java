package dev.furrow.store.block;

import dev.furrow.core.Bytes;
import dev.furrow.store.FileSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The dictionaries of a table, by column. Having one is what makes a column a string. */
public final class Dictionaries {
  public static final Dictionaries NONE = new Dictionaries();
  private static final StringDictionary EMPTY = new StringDictionary();

  private volatile @Nullable StringDictionary[] byColumn = {};

  public boolean isString(int column) {
    @Nullable StringDictionary[] known = byColumn;
    return column < known.length && known[column] != null;
  }

  /** A column's dictionary, or an empty one. */
  public StringDictionary of(int column) {
    @Nullable StringDictionary[] known = byColumn;
    StringDictionary found = column < known.length ? known[column] : null;
    return found == null ? EMPTY : found;
  }

  /** No column from this one on is a string. */
  public int width() {
    return byColumn.length;
  }

  /** For the writer only. */
  public StringDictionary declare(int column) {
    @Nullable StringDictionary[] known = byColumn;
    StringDictionary dictionary = column < known.length ? known[column] : null;
    if (dictionary == null) {
      dictionary = new StringDictionary();
      known = Arrays.copyOf(known, Math.max(known.length, column + 1));
      known[column] = dictionary;
      byColumn = known;
    }
    return dictionary;
  }

  /** What any file of the table may rely on. */
  public List<FileSet.Codes> savedCodes() {
    return IntStream.range(0, width())
        .filter(this::isString)
        .mapToObj(
            column -> {
              int size = of(column).savedSize();
              return new FileSet.Codes(column, size, of(column).digest(size));
            })
        .toList();
  }

  public boolean startWith(List<FileSet.Codes> others) {
    return others.stream()
        .allMatch(
            codes ->
                of(codes.column()).size() >= codes.size()
                    && of(codes.column()).digest(codes.size()) == codes.digest());
  }

  public List<StringDictionary> all() {
    return IntStream.range(0, width()).filter(this::isString).mapToObj(this::of).toList();
  }

  /** Catches up with the end of a format 1 segment's footer: each column, and all its values. */
  public void restoreFormat1(Bytes.Reader in) {
    while (in.remaining() > 0) {
      declare(in.count() + 1).restore(0, in);
    }
  }
}
