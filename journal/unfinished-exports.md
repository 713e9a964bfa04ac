# How an unfinished export shows

An export is many files, and nothing can tidy up after a kill. Testers read 127,200 of 1,500,000 rows from a stopped one, with the guide's own SQL ([1771](bugs/1771-stopped-export-leaves-a-table.md)).
DuckDB, Spark and pyarrow never ask for `_SUCCESS`.

| Option | Verdict |
|---|---|
| A hidden marker that `furrow import` refuses | SQL skips it. |
| Write under other names, and rename each part at the end | A kill between two renames leaves a part. A bucket has no rename, and copies only up to 5 GB in one call. |
| Leave a bucket's uploads open until the end | The same window. A killed export would also leave all its bytes where no listing shows them, and pyarrow can't do it. |
| Fill a folder beside the target, and rename it | It is atomic on a disk. But a mount can't be replaced, and deleting the target after a kill would not remove the leftovers. |
| A valid Parquet file with other columns | `count(*)` may pass, and some readers merge schemas. |
| A file that is named as Parquet and is none | Chosen. Every reader of the folder fails, and names the file. Deleting it is the one step that commits. |

A folder that the export makes on a disk is also filled in its own `_temporary`, which then replaces it by two renames. Between them the folder is empty.

The mark's name is random. So of two exports into one folder, at most one lists only its own mark, with no conditional write. A failed export can also put a new mark, which a late deletion of the first can't take.
It deletes the mark last, and keeps it if an upload could be neither completed nor aborted.

## Memory

The first guess was that a row group is held three times while it is encoded. With notes of 10 kB, a heap of 128 MB still ran out: growing buffers make it up to ten.

One node with eight shards, SeaweedFS and the client shared three busy cores. Each figure is one run, so the times say only that nothing much changed.

| Client | 400,000 rows of 1.2 kB | 2,000,000 narrow rows |
|---|---|---|
| 0.6.0, as on a machine of 32 GB | 3,818 MB, 10.2 s | 456 MB, 2.8 s |
| Now, the same | 2,396 MB, 9.4 s | 379 MB, 3.2 s |
| Now, as in a container of 512 MB | 254 MB, 13.8 s | 237 MB, 4.0 s |
| Python with eight cursors and groups of 16 MB | 765 MB, 5.2 s | 549 MB, 2.1 s |
| Python with three, and 8 MB | 470 MB, 6.8 s | 359 MB, 2.1 s |

The memory is the peak resident size, with shared libraries.
