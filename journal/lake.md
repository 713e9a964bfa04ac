# Tables from the lake, and back

## The problem

Teams keep their history in object stores and warehouses. Furrow took only local files, Python wanted a whole table in memory and sent it as JSON, and rows left one known key at a time.

## `s3://`

| Option | Verdict |
|---|---|
| DuckDB's own S3 reader | Not built. It is an extension that would be downloaded at run time, with other rules for credentials, and CSV and JSON don't go through DuckDB. |
| A file system provider for Java | Not built. DuckDB still needs a real file. |
| **Copy into a scratch folder that is laid out like the bucket** | Chosen. Every rule of files and folders then holds with no second implementation. It costs disk for the whole input. |

The rules also look upwards, for a Delta log or a streaming query's. So the markers of each folder above are copied too, and a table is refused before its data is fetched.

## Arrow from Python

The node reads a batch where it lies. Arrow's Java reader allocates the length that a message claims before it looks whether the bytes are there, and nested types recurse, so we take eight flat types and nothing else.
Python casts to those, and sends JSON for anything that it can't cast without changing a value's meaning, such as a time for a text field.

- A stream of 400 MB first held 220 MB. A recursive closure made a cycle, which kept each part until Python's collector ran.
- Streamed rows first went through the pool of threads too. An interrupt then no longer reached the call, which a test of interrupted writes caught.

## Exports

A page is read an entity at a time, through the same history that `furrow history` shows. Its cursor is a hash, a key, a time and a count, so a page can end inside a busy key, and a split changes nothing.

A version's end could have been worked out in SQL's terms, from the next version's start. That is wrong wherever a load hides a row that it does not replace, or a revert brings one back.
So `Lifetimes` asks the store's own rules of visibility at each instant that can matter. `ExportTest` compares SQL over the result with reads at 40 instants of a random history.

A topic's deletion in a view can bring out a row that a load hides, which only the finder of the latest row knows. An export of one instant asks that finder. One of versions can't, and is refused for such a view.

## Speed

[The scripts](../experiments/offline-peers/README.md) ran on three cores of a machine whose other cores were all busy, at the large size. Figures are CPU-seconds of the client, and then of the nodes.
Most are one or two runs, and old and new did not alternate, so trust only large differences. [Training sets](training-sets.md#sweeps) has the rest.

### Imports

| | Before | After |
|---|---|---|
| 20 M events of seven columns | 58 + 141 | 35 + 116 |
| Of that, the one thread that reads the file | 39 | 9 |
| 4 M rows of 52 numbers, in four commands | 53 + 96 | 60 + 78 |

DuckDB's driver made a call through JNI for each text. Its Arrow export now gives whole chunks, which are copied to the heap, so that other threads can make rows of them. An entity's rows stay in order, since the parts' batches are sent in the file's order.
Nothing in this change touches the nodes, so their difference is noise, or other work on the write path.

**It cost wide tables of numbers some CPU,** since they had no such calls to save. In alternate runs of 1 M rows, the client took 10.6 to 11.7 before and 13.6 to 13.8 after, in about the same time on three cores. Starting Arrow takes about a second, which shows in small files: four loads of 20,000 rows went from 19 to 23. CSV and JSON still take one thread.

**Three times DuckDB is missed,** at five times. A node spends a quarter on compiling, a quarter on flushes and merges, 15% on its memory tables and 9% on checking and splitting rows.
Only staging sorted runs, past the log and the memory tables, would take whole steps out. That was not built.

### Writing Parquet

| Option | The client's CPU for 2 M labels of 200 values |
|---|---|
| DuckDB's `COPY` of a positional join | 38-46 |
| The same with one thread. With more, the caller spins in `execute_pending` while it waits for the cluster. That was 42% of a narrow set's client. | 39-40 |
| **Our own encoder, on several threads** | 23-28 |
| Parts written by DuckDB side by side, and then joined | Not built. It needs the same joining of footers, and keeps DuckDB's 15 s. |

A positional join runs on one thread, which capped a command at about 135,000 labels a second. `ParquetChunks` encodes six flat types in 4 s, and its files are 8% larger than DuckDB's with zstd.
Labels may have any type, so DuckDB still writes their columns, whose chunks are then copied beside ours. A score set with reasons stays with DuckDB. Polars read all 400 M cells as equal to DuckDB's own.

Of the client's rest, compiling takes 8 s and receiving 6. Higher thresholds for the compiler, the nodes' limits on inlining, and the first compiler alone all came within 10% of the default, so none was kept.

### Exports

| 20 M events | Client | Nodes |
|---|---|---|
| At first | 33 | 50 |
| Entities are listed as the page needs them, and not 4,096 for each; columns are plain arrays; pages have 4 MB | 27 | 32 |
| Our own encoder | 20 | 27-36 |
| Rows are read where they lie; short texts are encoded as words | 16-17 | 19-22 |

That is 550,000 rows a second for each core, so **a million is missed.** Nothing large is left: Snappy takes 3 s, the client's compilers 4, and copying texts on the nodes 4.
An export with versions, or of a view with a topic, still makes an object of each row.

A short cut in the history for rows of one version was merged just after the history had gained a rule for erased ids, and lacked it. It was removed, and `StandingReader` has the rule.
