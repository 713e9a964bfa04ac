# Runs in tiers of time

## The problem

Segments merged by size, up to 8 GiB. A real shard's 30 days are 200 GB, so a read probed 25 segments or more, and a request from
disk made 95 reads. No small test had that layout, since its data merged into one segment.

## The choice

A run has no size limit, and is cut into files by hash. The nightly job closes the day's runs, and closed runs merge into 4, 16 and 64
days. `StreamPolicyTest` plays two years at 100,000 to 10^12 rows a day: a month is under six runs on average at each size, and a row is
rewritten at most three times after its day.

| Option | Verdict |
|---|---|
| Tiers of acceptance time | Chosen. A run is then all that arrived in a period, which summaries and [settling](settling.md) both need. |
| Tiers of event time | Not built. Each late row would reopen a closed day, or need a second kind of run. |
| Tiers on the calendar | Not built. A closing near midnight falls on either side, and every call within a day would rewrite that day. Periods are measured between runs instead, and go on below a day by quarters. |
| `compact()` waits for the tiers | No. The summaries would wait hours for a 64-day merge. Those merges have a thread of their own. |

## Open runs

At full rate a flush has one or two events for each borrower, and a day has about 430. `experiments/open-runs/policies.py` counts:

| Policy | Mean runs | Rewrites of a row |
|---|---|---|
| Tiers of four, as before | 5.50 | 3.3 |
| Merge a run when the newer ones equal it | 4.23 | 4.1 |
| When they are half of it | 3.15 | 6.7 |
| **When they are a third, sparing up to three runs** | 2.87 | 8.1 |
| Binomial, at most three runs | 2.77 | 8.8 |
| Binomial, at most four | 3.53 | 5.9 |

We expected the binomial schedule to win, as it is optimal for a fixed bound. For a mean it is no better, and it needs equal flushes.
Sparing three runs costs nothing at 430 flushes, and at six it cuts rewrites from 2.5 to 0.7, which matters with thousands of tables.

Then the real store, with `RunsBenchmark day`. CPU is that of flushes and merges, closing included, without checkpoints. The machine
was shared, and one build varied from 3.2 to 4.2 µs, so only the bytes and runs are firm. Variants ran once each.

| Spared, ratio | Mean runs | Bytes written for an event | CPU for an event |
|---|---|---|---|
| The store before (three runs of the benchmark) | 5.23 | 502 | 2.4-3.5 µs |
| **3, 3** | 2.87 | 487 | 3.2-4.2 µs |
| 3, 2 | 3.17 | 449 | 3.1 µs |
| 4, 2 | 3.38 | 428 | 3.3 µs |
| 5, 2 | 3.82 | 393 | 3.1 µs |
| 6, 1 | 4.52 | 359 | 2.6 µs |

This is dear: each microsecond is 22.5 for a request. A third of it is the flush, and the benchmark's flushes are a hundredth of real
ones, so a file's fixed costs weigh too much. The curve is flat because the cheap policies still make the smallest merges, where an
entity costs more than its rows. Larger flushes would gain more than any policy. Whether 4.5 runs beat 2.9 overall depends on how many of
the small ones stay cached, and was not measured on a cluster.

Copying blocks in open merges gained less than the noise: 3.5 µs with few copied, 3.2-3.6 with those of 128 rows, 3.2 with those of 48.

## Ten thousand loads

The read was slow for a reason that had nothing to do with files: the visible load was checked against every other load of its range.
Reads of now use a map of the newest load at each time, and replaced loads merge only with each other. The latest row of 10,000 small
loads took 244 µs if they had one range, and 9 µs with a day each (one run). It now takes 0.2-0.6 µs, no more than with ten.

## Not built

- A merge that commits file by file. A 64-day merge needs free disk for all of its inputs, and starts again after a restart.
- Staggering. Shards that were made on one day reach each tier on the same day, and queue for the node's one thread.
- Merging once and shipping the files. Each copy merges for itself; [the sums](ingest-cost.md#merging-once-and-shipping-the-files) are against it.
- An entity with no row still probes each run of a stored view: up to 15 for each tier of large loads.

## `RunsBenchmark`, before the tails

`RunsBenchmark`, run like [the store's others](../docs/internals/benchmarks.md#benchmarks-of-single-parts) with a heap of 2 GiB and the second argument below. Of its events, 1%
come twice and 3% are up to three days late. The machine, an AMD EPYC, was shared and often busy; ranges cover at least three runs. A
read is the CPU time to find a borrower's rows of 30 days, from the page cache.

| Argument | Plays | Result |
|---|---|---|
| `day` | 4,000 borrowers with 648 events a day, in 432 flushes | 2.9 open runs. Flushes and merges take 3.2-4.2 µs and write 487 bytes for each event. A read takes 11-12 µs. |
| `hot` | One borrower with a million events, and 3,000 more a second | A read takes 0.18-0.57 ms, and leaves 1,500 rows that are not in a whole, lasting block. |
| `loads` | 10,000 small loads of one view; two runs | Its latest row takes 0.2-0.6 µs, and an entity without one 0.1-0.4 µs. |
