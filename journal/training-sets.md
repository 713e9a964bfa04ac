# Training sets

## The problem

A set may have more rows than any node has memory, any node may die while it is built, and its values must be serving's own.

## The choice

The client pins a snapshot and sends its labels in pieces of two million values. A piece is a pure function of the recipe,
the snapshot and its labels, so no node keeps a job, and a failed piece is sent again to any other. The receiving node splits a
piece by shard, the shards evaluate it with the serving evaluator, and it goes back as one Arrow batch. A job on the server,
with a cursor, was not built: it would need its own failover and clean-up, and gains nothing that we could name.

Decimals and timestamps become the double that a model gets, and booleans integers, because XGBoost refuses decimal and
timestamp columns and pandas makes a nullable boolean an object. The exact decimal is still there through `read`.

## What was measured

All on a shared machine at load 25 to 70, so these rank options and are no figures to quote.

| Step | Before | After |
|---|---|---|
| Rows to Arrow columns: one typed `set` for each value, 64 rows at a time; then eight rows at a time into the raw buffers | 22% of a node's samples | 8.5% |
| The command line, a million labels of 200 doubles: every piece inserted into a DuckDB table, then copied to Parquet; then one `COPY` straight from the arriving pieces | 60-83 s, 57-68 CPU-s, 3.8-4.3 GB | 10 s, 19 CPU-s, 1.5 GB (one run) |

The table was a wrong guess: it spilled past DuckDB's memory limit, and was written and read once more for nothing.

Reading with the event loops' prefetching reader first, and falling back to the waiting one, showed no gain (46,957 rows per
CPU-second against 46,315, at very different loads) and was dropped.

## Against DuckDB's ASOF join

The same files: ten tables of five million rows and 20 floats, 25 rows for each of 200,000 borrowers, and a million labels.
Runs alternated. DuckDB, one narrow join a table, did 60,007, 62,245 and 58,563 labels per CPU-second. Furrow's three nodes did
6,200, 9,000 and 16,800 from a cold start, and 29,200 on a fourth run. Two columns were compared on every row, and were equal.

That misses the goal of twice DuckDB by a wide margin. Half of the samples were in finding, copying and checksumming an
entity's whole 4 KB record in each table, to read one row of it. DuckDB sorts the labels and streams each table once; we make
ten random look-ups a label. Sending labels sorted by hash, in much larger pieces, would make those look-ups sequential, at the
price of putting the answers back in order on the client. It was not tried.

## Imports that stayed in memory

We measured again on a faster machine, with a quarter of the borrowers and the same 25 rows each. The last two of the ten imports had
never been flushed, because nothing had filled the memory since. A read there unpacks all of an entity's rows to find one: about 5 µs a
table, against 0.9 in a segment. So a sealed load is now flushed if it has 4,096 rows in a store's memory, and four or more for each entity.
A backfill of one row an entity is left alone.

Three alternate rounds, at load averages of 11 to 17, in labels per CPU-second:

| | Round 1 | 2 | 3 |
|---|---|---|---|
| Nodes before, their second million labels | 33,200 | 39,100 | 43,100 |
| Nodes after, their second million | 57,600 | 55,300 | 51,700 |
| Nodes after, their first million | 35,600 | 35,300 | 35,900 |
| DuckDB, 250,000 labels on one thread | 70,100 | 63,300 | 65,300 |

Two columns equalled pandas' `merge_asof` on every row. Writing Parquet took the command another 14-15 CPU-seconds a million, which DuckDB was spared.

**Twice DuckDB is still missed;** warm nodes do about five sixths of it. Of a label's 18 µs, copying, checking and parsing ten blocks of up
to 16 rows takes 4.7, fetching index lines and records 1.8, the rest of the look-ups 6, and making columns and Arrow 1.6. Fetching the ten blocks
together might save 2, where the goal needs 10, so it was not built.

## Atomics had undone the prefetch

[A script](../experiments/asof-join/README.md) now repeats the comparison. On a machine with a load of 25, the nodes did 24,700, 37,100 and, under a profiler, 32,100 labels per CPU-second on their three
millions. DuckDB did 51,400 for 250,000 labels, but **119,500 for the same million,** since reading the tables is a fixed cost. The earlier five sixths flattered us.

An eighth of the samples were on a mapping's count of its readers. Each touch of an index line or record updated it atomically, which waits for the load before it, so the ten tables' misses no longer overlapped.
All mappings are now entered first, then touched, then left. With that came three small changes: a block's back is not parsed to learn what its header says, a row's cells are copied
in one loop, and a table's extent is found without a boxed key.
**Their gain has not been timed,** and by the profile it is at most a third. Twice DuckDB is still missed.

## Sorted shares

Main did 25,500, 40,100 and, under a profiler, 33,300 labels per CPU-second. Look-ups had 55% of that, writing the answer's columns 9%, and all transport and Arrow 8%.

| Change | Its share of the nodes' CPU |
|---|---|
| A shard answers in rows, which it copies whole. The node that was called turns them into columns. | 9% to under 1%; Arrow from 3% to 3.7% |
| A shard takes its labels in hash order | Touching index lines and records: 10% to 8% |
| Modes and marks are bitmaps | Counting them had 1.5%; not measured after |
| A worker keeps an entity's verified records and blocks until the next entity | Nothing if a piece has each entity once; see below |

The same files on nine cores of a busy machine, with warm nodes. Each borrower has 20 labels.

| Labels | Nodes, labels per CPU-second | The command, CPU-seconds | Seconds in all |
|---|---|---|---|
| In random order, three runs | 42,000-47,400 | 16-20 | 7.9-8.9 |
| Sorted by borrower; the second under a profiler | 76,000; 66,700 | 18; 20 | 9.2; 10.4 |
| Regrouped by the command, by turns with the first row | 67,400-79,900 | 23-35 | 12.7-14.2 |
| DuckDB on one thread, which writes no file | 95,100-101,900 | | |

**Twice DuckDB is still missed:** we do under half of it, or three quarters with sorted labels.

**Regrouping lost** ([the patch](../experiments/asof-join/README.md)). Its million rows hashed the same as without it. But no row can be written until all have arrived, so the cluster and
the Parquet writer no longer overlap, and the scratch file costs most of what the nodes save. It should win where the nodes wait for disks or the archive. That was not measured.

A sorted label's 13 to 15 µs are 5 for its ten look-ups, 2 for judging coverage and lag, 3 for Arrow and HTTP, and about 4 for the compilers and the cluster's own upkeep.
Twice DuckDB is 5 in all, so free look-ups would not reach it. In random order, copying ten blocks of up to 2.3 KB from memory takes 3 µs by itself, since a checksum covers a whole block.
A merge join over whole runs would need the rules of visibility a second time, and was not built.

Of the command's 13 sampled CPU-seconds, the compilers had 35%, DuckDB's writing 26% and receiving 16%.

## Sweeps

Each label folded its window anew. A checkpoint holds no large set of values, so a busy merchant's `count_distinct` took time in proportion to labels times events: 2 CPU-seconds on the nodes for 20,000 labels, and 66 for ten times as many labels and events.

| Option | Verdict |
|---|---|
| A sliding count of its own for training | Not built. It is a second implementation of each aggregate. |
| Compare each label's slices with the last one's | Not built. It lists all the window's blocks for each label, and blocks in memory have no lasting identity. |
| **Move a live fold through the labels** | Chosen. The nodes take 12-14 s, of which a profile gave the rows 2 and the compilers 4. |

A live fold knew only streamed changes of the present. In the past, an imported row comes at its own `available_at`, and an older import may stand in until then.
But while no load is published or reverted, what is visible can change only at the event time of a version that arrives. `ChangedTimes` lists those times. The fold loses all that the ordinary finder saw there before, and gains all that it sees now. So no rule of visibility is written twice.

Whether to sweep is timed, since a checkpoint makes some folds cheap and others not. A sweep begins once it would have saved what building it costs, and both ways give the same bits.
Lookups of other entities are now sorted by key and time too, so a merchant is swept for cards' labels.

The command's own 6 s, mostly starting and compiling, keep the whole at twice DuckDB.

## One draft feature

| 2 M labels | Client | Nodes |
|---|---|---|
| Before, from the command line | 11-18 | 29-40 |
| After | 10 | 16 |
| Before, from Python | 35 | 34 |
| Python sends Arrow, with the changes below | 0.7 | 16-18 |
| Python also brings each key's labels together | 1.2 | 12-14 |
| DuckDB | 5.6 | |

- A quarter of the nodes' time went into `_unknown_entity`. A window that starts inside a block never counted as having met a row, and the search that followed listed all tables first.
- An import with one delay is now cut by a search of its times. Each row's availability had been worked out, at 9%.
- Each shard laid the draft over the catalog for itself, and a plan keeps its findings for one catalog only, at 4%.

Regrouping lost in the command, which must spill. Python has the whole result in memory anyway. For 200 stored values it takes 12 + 31, where the command takes 24 + 52, and DuckDB 45 with writing its file.

**Twice DuckDB is missed.** A label costs 6 µs on the nodes, spread over finding blocks, folding and judging coverage, and DuckDB's whole join 2.8.
