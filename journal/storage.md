# Storage: our own segments

## The problem

A scoring request reads five to ten stored views and up to 30 days of one borrower's events, and brings 7.5 new events to three
copies. The whole of that has 100 µs of CPU. Every version of every row is kept, and the data is far larger than memory.

## RocksDB or our own files

Tried before building, on one shared 32-core machine ([the code](../experiments/storage)):

| | RocksDB | Mapped segment with a hash index |
|---|---|---|
| Ten bitemporal look-ups among 1 M entities | 20-28 µs | 3-5 µs |
| Writing a row of 20 values | 5.7 µs, with compaction | 0.6 µs, written once and unsorted |

RocksDB's writes alone, at 22.5 a request, would have spent the whole budget. It also returns rows one by one, where the evaluator
wants columns. So we wrote the store. The trial's segment had no checksums, sorting or merging; with them, such a row costs
0.7-0.9 µs, and five look-ups with their 100 values 3-5 µs. That is about twice the trial's price for a look-up.

Two more trials shaped it, and their code was not kept. Walking linked rows in memory cost 0.3-0.55 µs an event, so an entity's
rows are contiguous. An event took 23 bytes in blocks of 648 and 38 in blocks of 4, so quiet days share a block.

## Decisions

- **Rows in memory, columns on disk.** The first design had columns in memory too. An append would then touch a cache line per
  field. An entity's newest rows are instead kept whole in runs that double in size, and packed into columns at 255. Not built
  both ways. [Later](memory-tables.md) the rows were packed, and only their addresses kept in such runs.
- **On the heap, in arrays of longs.** Memory off the heap must be freed while readers may be in it. Arrays need no such care,
  and have nothing for the collector to trace. See below for what this cost at first.
- **Copy and verify on every read.** Verifying a page once misses one that is evicted and comes back wrong. Copying also gives
  one code path for memory and disk.
- **One dictionary per store, not per segment.** A quiet borrower has a few rows in each of several segments. With a dictionary
  in each, translating codes would cost more than the filters. It also lets compaction copy a block without unpacking it.
- **A block holds one load.** Whether a load is visible is then decided from the directory, and a checkpoint of a block is valid
  for ever.
- **No log position in a row.** A flush never splits an instant, so acceptance time and the order of blocks settle every tie.
- **Lag history is a table.** A stream that always lags by 2 s changes its watermark on every tick, in every lane and shard. That
  is too much for the manifest; as rows it is flushed, compacted and copied with no new code.
- **No reference counts on the request path.** A replaced segment stays mapped for 10 s. A read paused for longer is refused.

## What measuring changed

The machine was shared and busy, so small differences mean nothing. All but the pauses are single runs before and after.

| Finding | Change | Before | After |
|---|---|---|---|
| Cache misses in memory tables were the largest cost of a write | Touch 128 rows' slots, then their extents, in tight loops; likewise in a flush | 1.38 µs an event | 1.11 |
| A read is two cache misses a segment, one after the other | Touch all index lines, then all records. Measured together with huge pages and faster unpacking | 4.5-6.3 µs for five views | 3.7-4.4 |
| G1 copied 256 KiB slabs in one young collection after another | Slabs of a whole region, which it never copies | 372, 745, 803 ms of pauses in a load of 20 M rows | 93, 153, 194 |
| A heap of 30 cursors mispredicted its branches | A plain pass over them. Measured together with wider prefetching and larger flushes | 0.82-1.05 µs a loaded row | 0.47-0.65 |

The profile of the whole cluster showed what the store's own benchmark could not. Its backfill reloads the same range again and
again, and every replaced edition was still probed by each read and walked by each comparison. They are now skipped by their time
bounds.

Blocks and merges were at first bounded in rows alone. Eighty rows of 1.2 MB for one entity then ran a merge out of memory, and
would do so on every copy at once. A bound in bytes is not enough, because rows with one event time must be sorted together. So a
merge now leaves long texts in their blocks, and fetches each as it is written.

Not kept: unpacking eight narrow values per load in place of four gained under a tenth (0.81 to 0.74 ns a value). Transparent huge
pages made no clear difference to a streamed event (1.11 and 1.10 µs).

## Still open

- A load with one value for each entity costs 0.9 µs a row against a goal of 0.4. Each row pays for a record and an index slot,
  twice: in the flush and in the merge.
- Overlapping blocks are compared in pairs on every read. That is slow for one borrower with 30,000 disordered events a second
  (5 ms at 2 s of disorder). The result is a pure function of two immutable blocks, so it could be remembered.
- A cold request reads pages from each of its tables. One file for all of an entity's tables would cut that, but every load would
  then rewrite the others. Not measured.

## How it is checked

A seeded test runs random streams, loads, patches, imports, reverts, flushes, compactions and restarts against a model that works
by another method: it plays each load onto the streamed rows in turn. It passed at its first run, which proved little, so eight bugs
were planted in ties, hiding, block splits and buffer reuse. The tests caught all eight. Another test flips a bit in every byte of a
small store in turn: each flip is reported, or falls in the padding before the index.

## `StoreBenchmark`, before 0.4.0

The store alone, on a shared AMD EPYC machine with JDK 25: eight shards, a million entities, data in the page cache. Ranges cover
three runs. Writes are CPU time for one copy, and include the flush, compaction, collection and, for loads, the comparison.

| Write | CPU per row | Bytes on disk |
|---|---|---|
| 40 M events of six fields over 30 days, a quarter of them for 500 borrowers | 0.40-0.41 µs | 27 |
| Borrowers with 648 events a day | 0.53-0.56 µs | 16 |
| A load of single values, 20 for each entity | 0.25-0.26 µs | 16 |
| The same range loaded again, with new values | 0.34-0.36 µs | 16 |
| A load of single values, one for each of 20 M entities | 0.83-0.85 µs | 59 |
| A load of 20 values a row | 0.62-1.00 µs | 127 |

| Read, with uniform keys | CPU |
|---|---|
| The latest row of five views, 100 values | 3.0-5.2 µs |
| 30 days of a quiet borrower, all fields unpacked | 1.9-3.6 µs |
| 24 hours of a busy borrower, all fields unpacked | 3.7-5.1 µs |
| The same, with 300 days of history in place of 30 | 3.4-4.9 µs |
| Finding the blocks of a borrower with a million events | 42-47 µs |

`dev.furrow.store.TrafficBenchmark EMPTY_FOLDER 440`, with a heap of 2 GiB, plays 440 s of one node's share of the
[standard shape](../docs/internals/benchmarks.md), through two levels of compaction. A request's 7.5 events, 2 loaded rows and decision cost
8.6-10.0 µs for each copy.
