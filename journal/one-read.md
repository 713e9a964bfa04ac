# One device read for a score

## The problem

In a small `harrow` run (1,000 borrowers, 6,000 requests/s, three nodes of 2 cores) a score's read took 115 µs and 3.2 device reads. Submitting and reaping
them took 45, folding 27, the five stored views 15, and planning the reads 14. The aim was 30 µs. At full size there was worse, which a slice hides: a cold node, each night's loads
and each new summary made every borrower's next request read an index line and then a record, for each table.

All figures are from a shared machine with a load of 15 to 30, one run each unless it says otherwise.

## Where latest rows are kept

| Option | Bytes for 20 views | Verdict |
|---|---|---|
| Each entity's extent in each file, as before | About 3,500 by our reckoning, in parts of fixed size | Every merge empties it, and each hit still searches the runs and judges their loads. It stays for views with streamed rows. |
| A bit-packed image of each whole view | About 1,600 by our reckoning | Not built. It is all or nothing, so a view that is too large needs a second cache, and the two would have to share one budget. |
| One entry for each entity, with all its views | About 2,100 by our reckoning | Not built. Each view's load would rewrite every entry. |
| **One entry for each entity and edition of a view** | About 2,500 | Chosen. An edition lasts from one publication or revert to the next, so it outlives flushes and merges. |

One cache of entries now serves rows, extents and places. A thread fills it in long reads, and holds each summary's index in memory.

## What each change gained

| Change | By itself |
|---|---|
| Latest rows by edition | The five look-ups fell from 3.0% of a node's CPU to 1.9%, and to 1.0% once open runs' extents no longer pushed rows out: 15 µs to 5 |
| Filling the cache, and holding indexes | A borrower's first score makes one read (`ColdReadTest`). Not timed on a large cold node. |
| All windows' pages merged in one pass | 12.7% of the read to 6.5%, in one process |
| Touching a plan's objects together | 30.6 µs to 28.2 for the evaluation, over five alternate pairs in one process; the pairs gained 0.1 to 5.1 |
| One object in place of seven futures; releasing only the finders that were used | Not measured apart. A read allocates 680 bytes. |

With recent events in tails, which removed the open runs, a request makes 0.8 reads, of 10 KB in all. Before the plans were touched, its read took 78 µs at 6,000 requests/s,
and 67 at 15,000 with few events. **The aim is missed by more than a factor of two.**

## What failed, and wrong guesses

- **A smaller record.** We took its 14 KB for a cost. But a direct read took 27 µs alone, 15 in a batch of two and 7 in one of eight, whether of 4 KB or 14. So its layout stayed.
- **Huge pages for the buffers** changed none of those three figures.
- **Holding reads back while one is under way,** so that they share a batch ([the patch](../experiments/one-read/README.md)). At 15,000 requests/s, submitting and reaping took 8.3% of
  the CPU without it and 8.6% with it, and the p50 rose from 0.74 to 0.82 ms. A loop that gets 2,500 requests a second is seldom busy with a read.
- **A third of the memory** was a few percent too little for the 20 rows. It is now two fifths.
- **Filling whatever room was free** put a sliver of a huge view in the cache. Such a view is now left to its readers.
- **Asking the page cache less often about every file** sent reads to the device for bytes that were in memory. Only summaries are now treated so.

## The distance to the floor

| Of the 67 µs | | Floor |
|---|---|---|
| Submitting and reaping | 19, of which 7 is the virtual machine's signal to its device | 6, in batches of eight |
| Folding, merging pages and writing results | 24 | 7 |
| Gathering the tail, and checking the record | 10 | 2 |
| Planning the read | 8 | 1 |
| Stored values | 5 | 2 |

The first two floors were measured in small programs, and the others are estimates. In one process an evaluation takes 20 µs with one plan and 26 with sixty, and about 12 ns more for each row of
the edges and the tail. The profile is flat, and much of it is waiting for memory. Not tried: a plan in one array, evaluating a batch of requests a stage at a time, and editions for views with streams.
