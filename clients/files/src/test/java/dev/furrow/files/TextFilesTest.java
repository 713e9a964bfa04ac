package dev.furrow.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFilesTest {
  private static final String HEADER = "event_id,borrower_id,event_time,type,amount\n";
  private static final String FIRST = "1,7,2026-03-14T09:30:00Z,café,1234.50\n";
  private static final String CSV = HEADER + FIRST + "2,007,2026-03-15T10:00:00Z,,-3.10\n";
  private static final String SEMICOLONS = CSV.replace(',', ';');
  private static final String JSON =
      """
      {"event_id":1,"borrower_id":7,"event_time":"2026-03-14T09:30:00Z","type":"café","amount":1234.5}
      {"event_id":2,"borrower_id":"007","event_time":"2026-03-15T10:00:00Z","amount":-3.1,"x":[1]}
      """;

  @TempDir Path dir;

  static Stream<String> savedDifferently() {
    return Stream.of(
        CSV,
        SEMICOLONS,
        CSV.replace(',', '\t'),
        "\uFEFF" + CSV.replace("\n", "\r\n"),
        "Export of \"March\", final\n\n" + CSV,
        "sep=;\n" + SEMICOLONS + ";;;;\n  \n",
        CSV.replace("\n", ",\n"),
        CSV.replace("café", "\"café\"").replace(",", ", "),
        CSV.replace("event_id,borrower_id", "Event ID,BORROWER_ID "),
        CSV.replaceAll("(?m)^|$", "\"").replace(",", "\",\"").replaceAll("\n\"$", "\n"),
        CSV.replace(",", " , "),
        HEADER + CSV.substring(HEADER.length()).replace(",", ", "),
        CSV.replace(FIRST, FIRST + HEADER),
        CSV.replace(FIRST, FIRST + "\uFEFF" + HEADER.replace("event_id", "\"Event ID\"")),
        CSV.replace(FIRST, FIRST + "\uFEFF"),
        CSV.replace("1,7,", "1.0,7.0,"),
        CSV.replace("2026-03-14T09:30:00Z", "2026/03/14 15:00+0530"),
        CSV.replace("1234.50", "\"1,234.50\""),
        CSV.replace("1234.50", "123.450E+01").replace("3.10", "3.100E+00"),
        SEMICOLONS.replace('.', ','),
        SEMICOLONS.replace("1;7;", "1.0;7.00;").replace('.', ','),
        SEMICOLONS.replace("1234.50", "1.234,50").replace("3.10", "3,10"),
        SEMICOLONS.replace("1234.50", "1\u00A0234,5").replace("3.10", "3,1"));
  }

  @ParameterizedTest
  @MethodSource
  void savedDifferently(String text) throws IOException {
    assertThat(Samples.read(write("rows.CSV", text))).isEqualTo(Samples.ROWS);
  }

  static Stream<Arguments> refusedWithLineAndCause() {
    return Stream.of(
        Arguments.of(CSV.replace("3.10", "3.105"), "line 3: field 'amount': '-3.105'"),
        Arguments.of(CSV.replace("3.10", "3,10"), "line 3: the row has 6 values"),
        Arguments.of(CSV.replace(",,-3.10", ""), "line 3: the row has 3 values"),
        Arguments.of(CSV.replace("2026-03-15T10:00:00Z", "01/02/2026"), "never guessed"),
        Arguments.of(CSV.replace("007", "4.12346E+15"), "spreadsheet has rounded"),
        Arguments.of(CSV + "Total,,,,1231.40\n", "line 4: field 'borrower_id'"),
        Arguments.of(CSV.replace("1234.50", "\"1234.50"), "line 2: a quote"),
        Arguments.of(SEMICOLONS.replace("3.10", "3,10"), "line 3: field 'amount': '-3,10' has a"),
        Arguments.of((HEADER + FIRST).replace(',', ';').replace("1234.50", "1.200"), "could be"),
        Arguments.of(HEADER + FIRST.replace("1234.50", "\"1,200\""), "could be 1200 or 1.200"),
        Arguments.of(CSV.replace("borrower_id", "client"), "no column borrower_id"),
        Arguments.of(CSV.replace("type", "amount"), "two columns are named amount"),
        Arguments.of(
            CSV.replace("007", "007   "), "line 3: field 'borrower_id': '007   ' has spaces"),
        Arguments.of(CSV.replace("café", " café"), "--spaces keep"),
        Arguments.of(
            CSV.replace("borrower_id", "borrower_id ").replace("007", "007   "),
            "line 3: field 'borrower_id': '007   ' has spaces"),
        Arguments.of(CSV.replace(",,", ",   ,"), "line 3: field 'type'"),
        Arguments.of(
            CSV + "borrower_id,event_id,event_time,type,amount\n",
            "line 4: this is a second header"),
        Arguments.of("", "the file is empty"));
  }

  @ParameterizedTest
  @MethodSource
  void refusedWithLineAndCause(String text, String message) throws IOException {
    Path file = write("rows.csv", text);
    assertThatThrownBy(() -> Samples.read(file))
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(message);
  }

  @Test
  void anotherEncodingNeedsAMarkOrAnOption() throws IOException {
    Path latin = Files.writeString(dir.resolve("latin.csv"), CSV, ISO_8859_1);
    assertThatThrownBy(() -> Samples.read(latin)).hasMessageContainingAll("line 2", "--encoding");
    assertThat(Samples.read(latin, new CsvOptions(ISO_8859_1, null, Set.of())))
        .isEqualTo(Samples.ROWS);
    assertThat(Samples.read(Files.writeString(dir.resolve("wide.csv"), CSV, UTF_16)))
        .isEqualTo(Samples.ROWS);
  }

  @Test
  void aNamedEncodingMustBeTheFiles() throws IOException {
    CsvOptions utf8 = new CsvOptions(UTF_8, null, Set.of());
    Path latin = Files.writeString(dir.resolve("latin.csv"), CSV, ISO_8859_1);
    Path replaced = write("replaced.csv", CSV.replace('é', '\uFFFD'));

    assertThatThrownBy(() -> Samples.read(latin, utf8)).hasMessageContaining("is not UTF-8");
    assertThat(Samples.read(replaced, utf8).getFirst()).contains("caf\uFFFD");
  }

  @Test
  void optionsSettleWhatTheFileLeavesOpen() throws IOException {
    Path file = write("rows.csv", HEADER + "1,7,2026-03-14T09:30:00Z,NA,1.200\n");
    assertThat(Samples.read(file, new CsvOptions(null, DecimalMark.COMMA, Set.of("NA"))))
        .containsExactly("7 1 2026-03-14T09:30:00.000000Z null 1200.00");
  }

  @Test
  void paddedTextIsKeptAsJsonKeepsItOrDroppedWhenAsked() throws IOException {
    Path file = write("rows.csv", CSV.replace("007", "007  ").replace("café", "café "));
    Path json = write("rows.jsonl", JSON.replace("007", "007  ").replace("café", "café "));
    Function<Spaces, CsvOptions> options =
        choice -> new CsvOptions(null, null, Set.of(), Set.of(), null, null, choice);

    assertThat(Samples.read(file, options.apply(Spaces.KEEP))).isEqualTo(Samples.read(json));
    assertThat(Samples.read(file, options.apply(Spaces.DROP))).isEqualTo(Samples.ROWS);
  }

  @Test
  void aFoldersEmptyPartsAreSkippedWithANoteUnlessItHasNoOthers() throws IOException {
    Path empty = write("part-0.json", "");
    new GZIPOutputStream(Files.newOutputStream(dir.resolve("part-1.csv.gz"))).close();
    assertThatThrownBy(() -> Samples.read(dir)).hasMessageContaining("the file is empty");
    Path full = write("part-2.csv", CSV);
    List<String> notes = new ArrayList<>();

    assertThat(InputFile.list(List.of(dir), notes::add)).hasSize(1);
    assertThat(notes).singleElement().asString().contains("part-0.json", "1 more");
    assertThat(Samples.read(dir)).isEqualTo(Samples.ROWS);
    assertThat(InputFile.list(List.of(empty, full))).hasSize(2);
  }

  @Test
  void jsonComesAsLinesOrAsAnArray() throws IOException {
    assertThat(Samples.read(write("a.jsonl", "\uFEFF" + JSON + "\n"))).isEqualTo(Samples.ROWS);
    assertThat(Samples.read(write("a.json", "[" + JSON.replace("}\n{", "},\n{") + "]")))
        .isEqualTo(Samples.ROWS);
    Path bad = write("bad.jsonl", "\n" + JSON.replace("-3.1", "\"n/a\""));
    assertThatThrownBy(() -> Samples.read(bad)).hasMessageContaining("line 3: field 'amount'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows.csv.gz", "rows.jsonl.gz"})
  void aPackedFileIsReadWholeOrRefused(String name) throws IOException {
    Path file = dir.resolve(name);
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write((name.contains("csv") ? CSV : JSON).getBytes(UTF_8));
    }
    assertThat(Samples.read(file)).isEqualTo(Samples.ROWS);
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 12));
    assertThatThrownBy(() -> Samples.read(file)).hasMessageContaining("cut short");
  }

  @Test
  void damageBetweenTwoPackedStreamsIsNotTakenForTheEnd() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    int lastStart = 0;
    for (String line : CSV.lines().toList()) {
      lastStart = packed.size();
      try (OutputStream out = new GZIPOutputStream(packed)) {
        out.write((line + "\n").getBytes(UTF_8));
      }
    }
    byte[] bytes = packed.toByteArray();
    Path file = Files.write(dir.resolve("rows.csv.gz"), bytes);
    assertThat(Samples.read(file)).isEqualTo(Samples.ROWS);
    bytes[lastStart]++;
    Files.write(file, bytes);
    assertThatThrownBy(() -> Samples.read(file)).hasMessageContaining("damaged");
  }

  @Test
  void aKeyWithACommaIsNotGuessedAt() throws IOException {
    String rows = SEMICOLONS.replace("1;7;", "1;7,0;");
    assertThat(Samples.read(write("points.csv", rows)).getFirst()).startsWith("7,0 ");

    Path unclear = write("unclear.csv", rows.replace(".50", "").replace(".10", ""));
    assertThatThrownBy(() -> Samples.read(unclear))
        .hasMessageContainingAll("'7,0'", "--decimal-mark");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1;12.000;", "12.000;7;"})
  void aKeyOrIdWithAPointBeforeThousandsIsNotCutShort(String start) throws IOException {
    String points = SEMICOLONS.replace("1;7;", start);
    assertThat(Samples.read(write("points.csv", points)))
        .isEqualTo(Samples.read(write("plain.csv", points.replace("12.000", "12"))));

    String commas = SEMICOLONS.replace('.', ',').replace("1;7;", start);
    String unclear = points.replace(".50", "").replace(".10", "");
    for (String rows :
        List.of(commas, unclear, unclear.replace(';', '\t'), unclear.replace(';', ','))) {
      assertThatThrownBy(() -> Samples.read(write("rows.csv", rows)))
          .hasMessageContainingAll("line 2", "'12.000' could be 12 or 12000");
    }
  }

  @Test
  void aKeyWithACommaBeforeThousandsIsNotCutShort() throws IOException {
    String points = SEMICOLONS.replace("1;7;", "1;12,000;");
    assertThat(Samples.read(write("points.csv", points)).getFirst()).startsWith("12,000 ");
  }

  /** Rows with their text column at a given place. */
  private static String withTypes(String separator, String lineEnd, int place, String... types) {
    StringBuilder text = new StringBuilder();
    for (int row = -1; row < types.length; row++) {
      List<String> cells =
          new ArrayList<>(
              row < 0
                  ? List.of("event_id", "borrower_id", "event_time", "amount")
                  : List.of("" + row, "7", "2026-03-14T09:30:00Z", "5"));
      cells.add(place, row < 0 ? "type" : types[row]);
      text.append(String.join(separator, cells)).append(lineEnd);
    }
    return text.toString();
  }

  private static List<String> typesIn(Path file, CsvOptions options) {
    return Samples.read(file, options).stream()
        .map(row -> row.substring(row.indexOf("Z ") + 2, row.lastIndexOf(' ')))
        .toList();
  }

  private static CsvOptions quoting(Quoting quoting) {
    return new CsvOptions(null, null, Set.of(), Set.of(), quoting, null, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", ",", ";", "|"})
  void twoStrayQuotesDoNotSwallowTheRowsBetweenThem(String separator) throws IOException {
    String[][] columns = {
      {"rent", "\"Summer sa", "food", "screen 55\"", "gas"},
      {"rent", "\"Summer sa", "screen 55\""},
      {"rent", "\"", "\"\"", "\""}
    };
    for (String lineEnd : List.of("\n", "\r\n", "\r")) {
      for (int place : List.of(0, 2, 4)) {
        for (String[] types : columns) {
          Path file = write("rows.txt", withTypes(separator, lineEnd, place, types));
          assertThatThrownBy(() -> Samples.read(file))
              .hasMessageContainingAll("line 3", "--quoting none");
          assertThat(typesIn(file, quoting(Quoting.NONE))).containsExactly(types);
        }
      }
    }
  }

  @Test
  void aStrayQuoteInTheHeaderSwallowsNoRows() throws IOException {
    Path file =
        write("rows.csv", HEADER.replace("\n", ",\"memo\n") + FIRST.replace("\n", ",5\"\n"));
    assertThatThrownBy(() -> Samples.read(file)).hasMessageContainingAll("line 1", "--quoting");
  }

  @Test
  void aValueOfSeveralLinesIsRead() throws IOException {
    Path address = write("a.csv", withTypes(",", "\n", 4, "\"1 Main St\nTown, IL, 62701\""));
    Path list = write("b.csv", withTypes(",", "\n", 4, "\"a\nb,c,d,e,f\""));

    assertThat(typesIn(address, CsvOptions.DEFAULTS)).containsExactly("1 Main St\nTown, IL, 62701");
    assertThat(typesIn(list, quoting(Quoting.STANDARD))).containsExactly("a\nb,c,d,e,f");
  }

  private static CsvOptions texts(Set<String> nulls, Set<String> plain) {
    return new CsvOptions(null, null, nulls, plain, null, null, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\N", "NULL", "null", "NA", "nan", "<NA>"})
  void whatExportsWriteForNullIsNeitherStoredNorDroppedUnasked(String word) throws IOException {
    Path cell = write("cell.tsv", withTypes("\t", "\n", 2, "buy", word));
    Path key = write("key.csv", HEADER + FIRST.replace(",7,", "," + word + ","));
    Path folder = Files.createDirectories(dir.resolve("type=" + word));
    Files.writeString(
        folder.resolve("a.csv"), HEADER.replace("type,", "") + FIRST.replace("café,", ""));

    for (Path path : List.of(cell, key, folder)) {
      assertThatThrownBy(() -> Samples.read(path))
          .hasMessageContainingAll("--null '" + word + "'", "--text '" + word + "'");
    }
    for (Path path : List.of(cell, folder)) {
      assertThat(Samples.read(path, texts(Set.of(), Set.of(word))).getLast()).contains("Z " + word);
      assertThat(typesIn(path, texts(Set.of(word), Set.of()))).endsWith("null");
    }
  }

  @Test
  void quotesThatNothingElseExplainsMakeAText() throws IOException {
    Path file = write("a.csv", withTypes(",", "\n", 2, "\"\"", "", "\"NA\"", "\"1.0\""));
    assertThat(typesIn(file, CsvOptions.DEFAULTS)).containsExactly("", "null", "NA", "1.0");

    Path fromR = write("r.csv", withTypes(",", "\n", 2, "\"NA\"", "NA"));
    assertThat(typesIn(fromR, texts(Set.of("NA"), Set.of("NA")))).containsExactly("NA", "null");
  }

  @Test
  void needlessQuotesSayNothing() throws IOException {
    String row = "1,7,2026-03-14T09:30:00Z,\"\",\"\"\n";
    String quotedHeader = HEADER.replaceAll("\\w+", "\"$0\"");
    for (String text :
        List.of(
            quotedHeader + row,
            HEADER + row.replace("7", "\"7\""),
            quotedHeader + row.replaceAll("\\d[^,]*", "\"$0\"") + row.replace("\"", ""))) {
      Path file = write("a.csv", text);
      assertThatThrownBy(() -> Samples.read(file))
          .hasMessageContainingAll("line 2: field 'type'", "--null '' or --text ''");
      assertThat(typesIn(file, texts(Set.of(""), Set.of()))).startsWith("null");
      assertThat(typesIn(file, texts(Set.of(), Set.of("")))).startsWith("");
    }
  }

  @Test
  void aCodeThatPandasMadeAFloatIsNotStoredUnasked() throws IOException {
    Path file = write("a.csv", withTypes(",", "\n", 2, "7995.0", "", "1.50", "007.0"));
    Path german = write("b.csv", withTypes(";", "\n", 2, "7995,0"));
    Function<PointZero, CsvOptions> options =
        choice -> new CsvOptions(null, null, Set.of(), Set.of(), null, choice, null);

    for (Path path : List.of(file, german)) {
      assertThatThrownBy(() -> Samples.read(path)).hasMessageContaining("--point-zero drop");
      assertThat(typesIn(path, options.apply(PointZero.DROP))).startsWith("7995");
    }
    assertThat(typesIn(file, options.apply(PointZero.DROP))).endsWith("null", "1.50", "007.0");
    assertThat(typesIn(file, options.apply(PointZero.KEEP))).startsWith("7995.0");
  }

  @Test
  void norIsOneInAFoldersName() throws IOException {
    Path folder = Files.createDirectories(dir.resolve("type=7995.0"));
    Files.writeString(
        folder.resolve("a.csv"), HEADER.replace("type,", "") + FIRST.replace("café,", ""));
    Function<PointZero, CsvOptions> options =
        choice -> new CsvOptions(null, null, Set.of(), Set.of(), null, choice, null);

    assertThatThrownBy(() -> Samples.read(folder)).hasMessageContaining("--point-zero drop");
    assertThat(typesIn(folder, options.apply(PointZero.DROP))).containsExactly("7995");
    assertThat(typesIn(folder, options.apply(PointZero.KEEP))).containsExactly("7995.0");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text);
  }
}
