# Which library reads users' files

**Problem.** Loads come as Parquet, CSV and JSON Lines, billions of rows a night, and also as a spreadsheet that someone
saved. Reading must be fast, use bounded memory, follow the HTTP API's rules for values, and name the line of a bad one.

**First plan: DuckDB for everything.** One dependency reads all three formats. But its type guessing turns `007` into 7
and picks between day and month, so every CSV column would have to arrive as text, and its JDBC driver hands over
strings one native call at a time. Its rows also carry no line numbers.

Reading every cell of a 596 MB CSV file (10 million rows, six columns) as a string, three alternating runs on a shared
32-core EPYC:

| Reader | Seconds |
|---|---|
| DuckDB 2.0, `all_varchar`, through the chunk API | 12.2, 11.3, 12.1 |
| FastCSV, one thread | 1.2, 1.8, 1.4 |

**Choice.** FastCSV for CSV, the server's own Jackson row reader for JSON, and DuckDB for Parquet and for writing
results. All feed the same `RowReader`. From file to batches, one thread, 128 MiB of heap, three runs each:

| Format | Million rows a second | Peak resident memory |
|---|---|---|
| CSV | 1.8, 2.4, 2.3 | 221 MB |
| JSON Lines | 2.0, 1.8, 2.4 | 232 MB |
| Parquet | 1.9, 2.2, 2.4 | 303 MB |

The Parquet row was a surprise: typed columns are no faster, presumably because of that same call per string.

**Traps found on the way.**

- The driver's `nextChunk()` does not check for an error, so a failure in mid-stream would look like the end of the
  file, and a load would publish half of it. The reader counts rows against the footer instead.
- DuckDB expands `*` and `[...]` in a path even when it is quoted. It is given a plainly named link.
- FastCSV by default lets an unclosed quote swallow the rest of the file as one value. That is switched off.
- Finding the separator by counting characters can be misled by a title row. We know the required columns, so the
  header is the first row that names them, under whichever separator does.
- Accepting `12,5` cell by cell would leave `1.200` in the same file read as 1.2. The decimal mark is settled once a file.
- The JDK's `GZIPInputStream` takes a bad header after a complete stream for the end of the file. Files from `bgzip`, or joined with
  `cat`, are many streams, so one damaged byte silently dropped all later rows. Commons Compress reads them now, and refuses.
- DuckDB's `epoch_us` rounds nanoseconds, where streams drop them, so an event that came both ways had two identities. It does not
  take nanoseconds with a zone at all, and gives null for an infinite time.
