# Doing upkeep once

**Problem.** `harrow` charged 93 µs a request for upkeep, of which 77 was the slope of a day's flushes, merges, checkpoints and summaries. The aim was 30 in all.
**The aim is missed.** The daily slope is now 25, against 62 for the baseline on the same quiet machine, from one set-up each with 3,000 borrowers at `f632d1a3`.
With spills, the backfill and decisions, those runs were charged 51 to 58. The last three changes below came after them.
At `d0f488d9`, on a quiet machine again, three runs were charged 46: a slope of 29.6 from a new set-up, 6 to 9 for spills, and the rest for the backfill and decisions.

All other figures are from a crowded machine, where like trials differ by a fifth. So they are mostly shares of one profile, not times.

## Where it went

`experiments/summaries` plays one copy. Four runs of it gave these, in µs for a borrower's day:

| | One copy | Copies that did it | Now |
|---|---|---|---|
| Summaries | 1,135 to 1,459 | 1 | 1 |
| Checkpoints | 198 to 274 | 3 | 1 |
| Flushes and two merges | 485 to 582 | 3 | 3 |

The digest of every row, which that program does not make, was about as much as all these together.

## What each change gained

| Change | Gain, µs a request | Known from |
|---|---|---|
| Copies compare their runs by SHA-256, and read only those that differ | About 38 | An earlier pair of set-ups with a like patch |
| The first copy to merge a run builds its checkpoints | About 4, less 0.3 for the network | The table above. It was not timed by itself. |
| A summary goes by its CRC-32C, and has no SHA-256 | About 1.3 | That was 2.8% of building one, and each taker paid it too. |
| A summary's kept rows are copied in fewer passes, and ranked without a search | About 0.5 | They fell from 0.36 of the folding's samples to 0.29. Whole runs showed nothing beyond their noise. |
| The wanted views are listed again only when they can have changed | Not timed | It was a fifth of the upkeep's samples in a node's first minutes, and ran at each change of the catalog. |
| A file that is written past the page cache is opened for that only once | Not timed | Opening it was 40% of such a write's samples. |

### Comparing without reading

The files' SHA-256 alone is not enough. The builder starts its merges before it summarises, and the others only afterwards, so every second day they hold the same rows in other runs.
Each run therefore remembers the sum of the hashes of the flushes that it came from. Runs that match by neither are read, on both sides, so a copy that flushed early still shares.
Where both have made the same merge into other bytes, the runs are read too, since one may be wrong.

| Weighed | Why not |
|---|---|
| A digest made while packing, a column at a time, in the manifest | It needs a new format, costs something for every row, and says nothing of a merge that went wrong after it. |
| Wait for the merges before summarising | A merge of 64 days can take hours. |

Below level 6 each copy writes its own summaries, so a rolling upgrade from 0.5.0 costs that much more until it is finished.

### Checkpoints

No copy is named to build them. A copy asks the others when it has written a segment, and waits only for one that is already building, or that is asking too and comes first by name.
A named builder would have held up the others' merges whenever its own queue was longer.

After power cuts, nodes logged that they ignored 30 files of checkpoints. That is by design: neither a built nor a taken file is synced, since each page's checksum names its segment and blocks, and is verified at every read.
A segment's later file may outlive its first, but is read only where both span the same blocks. Reads fold rows until the routine build, every 10 s, has replaced the file, so only time is lost.

## Why flushes and merges are still made three times

The network's threads take 1.6 to 2.2 ns a byte with TLS, on both sides together (`experiments/upkeep-once`). In ns for a row of 41 bytes:

| | Each of three merges | One merges, two take |
|---|---|---|
| Merging, with hashing and writing | 3 × 230 | 230 |
| The takers' hashing and writing, a quarter of a merge | | 2 × 57 |
| The network | | 2 × 74 |
| **Without a check** | **690** | **492** |
| Each taker unpacks its own inputs and the result, to compare them; by the profile, at least 70 each time | | 2 × 140 |
| **With it** | **690** | **772** |

A copy must not drop its rows for a file that it has not checked, so this was not built. Two copies that reach the same SHA-256 remain the cheapest check.
The benchmark would have shown a small gain, since it leaves the network out.

## What the benchmark leaves out, or gets wrong

- **Shipping costs about 3.2 µs a request more than is charged.** That is 1.6 KB of summaries and 0.15 KB of checkpoints, at 1.8 ns a byte.
- **The slope is probably too low, in the baseline too.** The nightly job checks 1% of a store's checkpoints, or all if that is under 20. So the smaller slice checks all, and the larger 1%.
  With 400 borrowers that check was 40% of the upkeep's samples. We estimate 5 µs, and left it, since mending it changes the benchmark.
- That 1% grows with the history. With 25 months on the nodes it would be the largest part of the upkeep, and should then be capped.

## Late rows

In those runs of 3,000 borrowers the rest of the upkeep rose from 17 µs to between 26 and 33, while the page cache fell from 640 bytes a borrower to 80. We did not find the cause for sure, and at `d0f488d9` it was back at about 16.
In a profile of a smaller run, a save's look-ups of late rows were 31% of all upkeep, and two thirds of that were faults on mapped pages. A smaller cache makes more of those.

`experiments/upkeep-once/direct-probes.patch` makes them with direct reads. With 20,000 events a second on six nodes, the look-ups took 415 samples with it and 294 without, in one run each.
A direct read cost about as much as a fault, and the patch also asks whether the page is there, and opens each file. It was not kept.
That run's cache was less starved, and its code was cold, so time it again with 3,000 borrowers. Submitting many reads in one call [gained nothing either](events-and-upkeep.md#late-rows-again).

## Turned down

All are estimates from the profiles, in µs a request.

| Option | Gain | Why not |
|---|---|---|
| Fold the newest rows once for all windows | 2 | It depends on windows sharing their measures. |
| Extend the last summary's pages, for windows that hop | 1.7 | One wrong record would outlive its round. |
| Leave late rows in blocks of their own, so that the merge into eight days copies whole days | 1.3 | Periods end in mid-day, so half of the days are packed again anyway, and reads get more blocks. |
| Periods of 4 and 64 days | 2.7 | Quiet borrowers and training rows would read 15 runs, not 9. |
| Vectors for packing and unpacking 64-bit cells | 1.2 | More code that is slow until it is compiled |

## What is left

Summaries are half of the slope, and 60% of one is folding and merging at about 0.1 ns for each row and measure. Hashing and writing are a quarter of flushes and merges.
The backfill's and the decisions' flushes, about 7 µs, are flat: finding an entity's row, packing it, and writing its record take about a third each. The stores' fixed daily cost was not cut.
With three packings on each copy and five records a day, we put this design's floor near 20, not 6.
