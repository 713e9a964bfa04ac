# A score's read waits for memory

## The problem

A score's read took 68 µs at 10,000 requests/s: 22 to submit and reap, 9.5 to list its needs, and 36 to evaluate. The aim was 25.
**It is missed. In one process the part outside the kernel fell by a fifth, and a node's profile shows no gain.**

## What a miss costs

A small C program on the same shared virtual machine, in ns:

| Random reads of 1 GiB | One after another | Independent, each | 64 lines in a row |
|---|---|---|---|
| Small pages | 469 | 31 | 866 |
| Huge pages | 272 | 13 | 648 |

By our count from the code, a read has about 45 misses that wait for each other, 550 lines in all, and 80,000 instructions. No method has over an eighth of it.

## What each change gained

Two processes on different cores differed by a third. Pinned to the **same** core, with the slowest twentieth left out, they agree within 2%.
The figures are from [that loop](../experiments/one-read/README.md), as the mean of four rounds with cooled caches. Every round's answers had the same digest.

| Change | µs, listing and evaluating |
|---|---|
| The four below, together | 38.9 to 32.0 |
| A chunk's link also names the chunk two back, in bits that it did not need | 26.0 to 25.2, on a quieter machine |

The four were not timed apart. Their shares are from the loop's profiles:

| Change | Why | Share of the read |
|---|---|---|
| The first batch lists only the summary, once nine reads in a row needed no more | What the listing touched had left the cache when the disk answered | Listing: 19% to 7%, of which 8 moved to the evaluation |
| One array of steps, shared windows and finishers, and the pages' steps touched with the rest | Walking those steps cold was a chain of misses | 16% to 10% |
| A tail's times, kinds and nulls are surveyed in one pass, and only ties are compared | There were five passes | 7.5% to 6% |
| A summary's rows are parsed in place | They were copied twice | Under 1% |

In nodes, the read outside the kernel had 14.5% of the CPU before and 13.8% after the four. Those are single runs, on nodes of six cores and of two, and sending the answer fell by more.

## What failed

**Waiting for company.** The ways took turns, a second each, within a run of `harrow` at 10,000 requests/s.

| A loop | Reads in a batch | Its µs a request |
|---|---|---|
| As it is | 1.4 | 137.5 |
| Holds reads for 1 ms; 2 ms | 5.4; 8.5 | 134; 128 |
| Starts a round at most every 0.5 ms; 1 ms; 2 ms | 2.4; 3.5; 6.0 | 138; 130.5; 116 |
| As it is, in a later run | 1.5 | 127 |
| Holds reads until there are three; six | 3.5; 6.5 | 120; 117 |

We expected 20 µs from batches of three or four, since a read alone costs 27 and one of eight 7. They gave 7, or 2.5% of a request, and the wait comes out of a p99 that should be 5 ms.
A batch also warms the code for all but its first request. So cold code is not the main cost, as we had guessed: cold data is.

| Tried in the loop | Result |
|---|---|
| Copying each chunk while the next is fetched | The walk's share rose from 9% to 13%, but it stayed there when we undid that. Dropped as no gain. |
| Inlining the four commonest finishers, and touching the tail's slot beside the cache's | 23.9 µs to 23.8 |
| `-XX:LoopUnrollLimit=20 -XX:-UseCountedLoopSafepoints` | 26.0 to 25.3. Not tried in a node, where long loops would delay pauses. |

More room for cached summaries was not tried. By estimate it would spare a small slice 12% of its reads, and a full-size node under half of that.

## Other shapes

One run each with 20,000 borrowers at 6,000 requests/s. The new build also has the same day's other work, but not yet the links.

| | `5220c06c`: per CPU-second; p99 ms | New |
|---|---|---|
| `stored` | 5,412; 6.0 | 7,510; 2.7 |
| `standard` | 2,219; 8.0 | 3,115; **147** |

The test suite shared the machine and its disk. We did not trace that p99.

## The distance to the floor

| µs in a node | Now | Floor | What is left to try |
|---|---|---|---|
| Submitting and reaping | 21 | 7 | Nothing without waiting |
| Finding the summary, and checking its record | 7 | 2 | A checksum for each edge. Fewer `mincore` calls landed untimed; they had 0.9. |
| The tail | 7 | 2 | Unpack several columns from one load |
| Edges, pages and folding | 11 | 5 | Count within the sums' kernels |
| The plan and the results | 5 | 1.5 | The whole plan in one array |
| Stored values | 7 | 2 | One entry for all of an entity's views |

We estimate each of those at 0.5 to 2 µs.
