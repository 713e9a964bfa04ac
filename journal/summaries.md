# Serving summaries

## The problem

At Harrow's depth a score needs 19,440 events from about 30 files, on a disk that is 50 times the cache. The
[baseline](harrow-benchmark.md) made over 400 reads a request. The aim is four for the aggregates.

## The options

Both were built, and both stayed, since the second is made from the first and falls back to it. Thread CPU for a model's 100
aggregates, in one process with the data cached: 300 to 500 of `harrow`'s borrowers, 34 days, on a machine with a load of 30 to 140.
Ranges are over the rounds of one run.

| Design | Before identities were settled | After |
|---|---|---|
| A few runs, tiered by time, with checkpoints | 533-607 µs | 53-57 µs |
| **A summary record, plus what was accepted since** | 35-52 µs | 29-43 µs |

From memory the two are close once repeats no longer spoil checkpoints. From disk they are not: the runs take a record and a
checkpoint in each of about six, and a block at each window's edge. That is [20 reads and 197 KB](#from-disk) against 5 and 24.

A record is 12 to 17 KB, and all of a day's take 2.1 bytes for each stored event. Writing them took 1.1 ms for each borrower and
day in the same run, which is 37 µs a request. A third of that is copying the edge's rows one by one, and a fifth is writing pages.

## Choices within the summary

| Question | Chosen | Instead of |
|---|---|---|
| How long one serves | Eight hours. A day takes four, and the last is the slack for a copy whose turn is late. | One for the day: its edges are three times as long, which we reckoned at 46 KB a read, and any slack adds a whole day's rows to each window that hops. |
| Late events | A horizon for each entity. Later rows need no check, and earlier ones are settled or looked up. | A Bloom filter of recent times in each record. It adds 4 KB, and a redelivery always passes it, so the look-up is needed anyway. |
| `first` and `last` | The chosen rows are kept beside the edge. | Their place in an old block, which is one more read for a rare filter. |
| Ids | None. A tie between a kept row and a newer one goes to the runs. | 16 bytes a row, which doubles the edge. |
| Making one | From the runs and their checkpoints, the last stretch first, each earlier one adding only an edge. | From yesterday's summary. Extremes can't be subtracted, and an error would last for ever. |

A first design had one horizon for the table, a minute after the upkeep. Any event that was in flight for longer then counted as late,
and one row dated in the future made every read probe its run.

## Loads that reach into a summary

At first such a load sent every borrower to the runs until its copy's next upkeep, which takes hours at full size.

| Option | Verdict |
|---|---|
| Write the new summaries before the load is published | Not built. It holds a correction back for those hours, and a revert has no time to prepare. |
| Compare the old and new rows by id | Not built. It reads the ids, which are most of a block, and still can't undo a changed row. |
| **Fold the old rows of the changed times, take them out of the pages, and add the present rows** | Chosen. It keeps no state, and also serves reverts, patches and single corrections. |

We had turned subtraction down as fit only for counts and sums. But an extreme or a pick is lost only if it was among the old rows and no row at hand is as good.
With every amount in 20 minutes changed, 0.1 to 0.3% of reads went to the runs. From memory a read took 32-42 µs, against 66-88 through the runs.

## New and stopped views

A new view rewrote every checkpoint of all history, and every summary. Now it gets files of its own, over the days that its windows reach.

| One more 30-day sum | Before | After |
|---|---|---|
| In one process, µs for a borrower and copy; four views, old and new side by side | 2,770-3,710 | 280-390 |
| Three nodes, 3,000 borrowers of `deep`, CPU-seconds; three views in turn; before is `11d870b` | 18.3; 22.4; 22.8 | 10.6; 6.1; 3.7 |

The first row meets the aim of a tenth, and the second misses it. At that size the JIT compiler and planning 2,000 features are about half of the cost, and
most of the rest is reading each event once. Both histories were a month; only the old cost grows with age.

- A segment's sidecars are read as one list of pages, so the fold did not change. For that, a later file takes the spans of the earlier ones.
- A scan is divided among a summary and its supplements, so such a model folds today's rows twice until the next upkeep.
- One side file, rewritten for each new view, would be simpler. But each view would then pay for all that were added in up to 64 days.
- A supplement takes as long to write as any backfill, so it can't make a rollback fast. The views of each alias's next rollback stay in the summaries for that.

## From disk

1,500 borrowers at 400 requests/s, one run each, with [these patches and commands](../experiments/summaries/README.md). The load on the machine was 40 to 65,
and other work had the same cores and disk. The latencies show little more than that, and the reads are rough. None of 303 checked answers in any run was wrong.

| | Reads a request | KB | p99, ms |
|---|---|---|---|
| **Summaries** | 5.3 | 24 | 58 |
| Runs and checkpoints alone | 19.8 | 197 | 163 |
| After a load of 20 minutes of yesterday: giving way to the runs | 20.5 | 209 | 131 |
| **The same, taking the old rows out** | 6.4 | 39 | 31 |
| **The same, for 20 minutes ten days ago** | 9.6 | 90 | 54 |
| 15 rollbacks in 15 s, stopped views not summarised; the slowest took 0.6 s | 9.2 | 45 | 43 |
| **The same, with them summarised;** 1.6 s | 6.6 | 26 | 57 |

## The daily cost

Side by side in one process each, a borrower's day went from 742 to 488 µs for summaries, and from 322 to 245 for checkpoints. With three copies, that is
from 37 to 26 µs a request.

- Edges are copied a column at a time, and pages are written a run of measures at a time.
- A run of a few hours with under 1,024 rows gets no checkpoint, and no checkpoint has pages for a window that it nearly fills.
- What is left is flat: folding is a third, and copying and packing the edges a quarter.
- Three stretches of 12 hours would save about a fifth, and by our reckoning cost the day's reads as much. We did not build it.

## Not built

- A distinct count over 512 values and a borrower with over 16,384 rows at the edges read the runs.
- A rollback past the last holder, onto a stopped view, reads that view's events until its supplement is written.
- Older days never get a new view's checkpoints unless their runs merge.
- Each copy writes its own. Writing them once and shipping them would save up to two thirds of the upkeep.

## Costs before the tails

CPU for one copy of 800 of `harrow`'s borrowers, in one process with the data cached, from `experiments/summaries/run EMPTY_FOLDER 800`.
The machine, an AMD EPYC, was shared and busy.

| | µs |
|---|---|
| A borrower's day: summaries; checkpoints | 490; 245 |
| One more 30-day aggregate, for each borrower | 280-390 |
| A read of 100 aggregates | 26-41 |
| The same after 20 summarised minutes were loaded again with other values | 32-42; under 0.3% read the runs |

`ColdReadTest` counts what a score reads from disk when only indexes are cached, half a day after the upkeep, with a flush every half hour.

| History; longest window | Reads for 100 aggregates | Bytes | Reads for a stored view |
|---|---|---|---|
| 32 days; 30 days | 4 | 28 KB | 1 |
| 320 days; 30 days | 4 | 28 KB | 1 |
| 370 days; 365 days | 4 | 29 KB | 1 |

That is the summary and three [open runs](../docs/internals/runs.md#streamed-runs). With a flush every few minutes there is sometimes a fourth.
