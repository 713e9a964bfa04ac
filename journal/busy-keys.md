# Busy keys

## The problem

A key with very many recent events cost 1.9 ms a request, against 58 µs. Each request listed all its blocks and compared them, and remembered
windows helped only where blocks were whole. One retraction in a hundred events leaves none whole.

Two scenarios show it, `furrow bench --shape harrow` with `--busy-keys` or `--merchant`. All runs here had 1,000 borrowers, 6,000 requests/s and
three nodes of two cores, on a machine whose disk was shared. **Each figure is from one run.** Other work on speed went in between the runs.

## Options

Only the last was built. The others' costs are estimates, for 60 models on three copies, where 1,360 events arrive between two reads by one model.

| Option | Against it |
|---|---|
| Keep remembering whole blocks | Retractions mask nearly every block, and listing grows with the key |
| A summary in memory, rolled forward | A page cannot lose a distinct value or a sketch's bit, and a dense edge is used up in under a second |
| A tree of pages by time, refolded where rows changed | About 54 late rows and retractions dirty as many leaves for each read: 3 ms |
| State that can lose rows, for each plan | Each kind of measure needs a second form, and building reads every row once |

## The design

`LiveFold` has the invariant. The store works out each tick's lost and gained rows once, and all plans share them.

| Measure | How it loses a row |
|---|---|
| Counts, sums, histograms | Subtracts |
| `min`, `max`, the acceptance time | Keeps one for each stretch of 2,048 rows. A stretch that lost its own is read again only if it would win. |
| `first`, `last`, `newest` | Reads on from the worst row that it knew |
| Distinct values, `mode`, `percentile` | A count for each value |
| `approx_distinct` | A count for each bit, so that the sketch stays the same to the bit |

In a memory table, a late row stretched its block over thousands of others, and each later batch then searched them all. Stray times now go to the
list of late rows. That list, the corrections and the echoes are sorted together at 8 and 64 blocks, and searches skip by bounds. Settling then took
0.8% of the nodes' CPU at 11,000 events a second for one key. A long chain no longer forces a flush. The price is that a replay folds all its rows.

## `--busy-keys`, 30 s

| Build | Missed, of 180,000 | The key: p50, p99 | The others' p99 | The first key's start |
|---|---|---|---|---|
| Remembered windows | 160,762 | 1 s, 2 s | 1.4 s | Never recovers |
| Live folds | 11,757 | 1.2 ms, 1.8 s | 1.1 s | 7 s over 300 ms |
| Also packed copies, building at the first read, and the rehearsal | 0 | 0.84 ms, 46 ms | 25 ms | 2 s, at 258 and 161 ms |

In the last run every later span of 5 s had a p99 of 6.6 to 15.0 ms, the second key's start included. A busy read took about 190 µs. No answer was wrong.
The last three changes were not measured apart.

I had expected building to be the hard part. It was the compiler: the second key's start cost little, and the first one's seconds. The likely cause is
that branches which had never run threw away the compiled code of all reads. Copies as plain rows were also a third class at call sites that had known two.

The rehearsal was off by default. In one pair of calm runs at 10,000/s the nodes took 54.1 CPU-seconds without it and 57.8 with it, which may be noise.
[Alternating runs](slowest-requests.md#busy-keys) have since turned it on.

## `--merchant`, 20 s

The 10 M sales are posted just before, so all are in memory with no checkpoint, which is the worst case.

| Build | Others missed | The merchant missed, of 10,200 | Its p50 | The slowest exact answer |
|---|---|---|---|---|
| Before, with callers that wait longer | 118,805 | 9,370 | 1.9 s | 40 s |
| Live folds, and refusing at 750 ms; the same callers | 0 | 6,768 | 1 s | 12.6 s |
| Reads wait for the one that builds; with the rehearsal | 0 | 2,708 | 1.3 ms | Timed out at 5 s |

Not waiting for the builder was a wrong guess: each other read then folded 10 M rows, and left it a fifth of the slow threads.
In the last run's second half the estimates had a p99 of 7.8 ms. The others' p99 was 151 ms, mostly from five seconds in which the merchant,
which needs no disk, was not slow.

A read whose live fold proved too large now goes straight to the heavy threads. That has not been measured.

## A stand-in that outlived its time

A table has no dictionary for a text field until a row has that field, and gives out an empty one meanwhile. A live count of values kept the first
dictionary that it met. If the field had just been added, that was the empty one, so a text that got its code late counted twice: 1,376 for 1,200.
It now asks with each batch. Declaring dictionaries along with fields would also do, but a store knows no schema.

## Still missed

- `--hot` with 300 borrowers missed up to 8% of all requests for 50 s, while its 60 models each read the million events from disk, and then had a p99 of 26 ms.
  Answering the usual way meanwhile took twice the CPU of building, so a read now builds 262,144 rows, not 32,768. That has not been measured.
  One pass for all models would spare most of the rest.
- The first seconds of a node's first busy key, and of a giant that was never read.
- A live fold's read runs on the event loop, so others can wait for it, though for a few milliseconds at most.
- While a fold of millions of rows in memory is built, its readers hold the slow threads, and an exact count's refusal waits behind them.
