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

## What is left

Nothing here has been timed against DuckDB. An export copies each row to objects, and looks each entity up by itself, so a table with one row for each key will be far from a million rows a second.
The command line's import still parses on one thread, training sets are no faster than before, and a busy key's `count_distinct` in training is still near quadratic.
