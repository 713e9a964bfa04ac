# What a second round on cost gained

**Problem.** [The rebuilt paths](second-store.md) left a request at 404 µs, against a target of 150. We went over [the serving loop](serving-loop.md), [the read](read-misses.md),
[upkeep](upkeep.md) and [the streams' messages](fewer-frames.md) again. **It now takes 391, which is within the noise of 404.**

## By turns

The machine, command and set-ups are as [before](second-store.md#by-turns). Each run of `336827e6` was followed by the last two rows, from the same data. No checked answer was wrong.

| In order | Per CPU-second | p99 ms | Misses | Freshness p99 ms | Upkeep for events; daily, µs |
|---|---|---|---|---|---|
| The baseline, `5220c06c` | 1,639; 1,639; 1,544 | 16; 42; 46 | 0 | 88; 122; 106 | 62; 53 |
| `336827e6` | 2,788; 2,381; 2,558 | 4.4; 5.7; 39 | 0 | 111; 124; 148 | 15; 55 |
| With `--java-client` | 3,253; 3,062; 3,178 | 7.2; 7.5; 7.6 | 0 | 119; 125; 118 | |
| With `--rate 40000 --node-cores 8` | 1,950; 2,693; 2,893 | 1,054; 969; 391 | 661,198; 9,396; 0 | 3,727; 198; 193 | |

The runs at 40,000 also missed 68,000 to 153,000 requests while warming up, and their caches were 2 to 5% too large. The driver was late in them, and everything shared one disk,
so they don't show whether the nodes are the limit. That commit still had [the door](slowest-requests.md#overload).

The first two rows in detail:

| Three nodes; median (range) | The baseline | `336827e6` | Target | |
|---|---|---|---|---|
| **Requests per CPU-second** | 1,639 (1,544-1,639) | **2,558** (2,381-2,788) | 4 times the baseline | **missed** |
| The same with `--java-client` | | 3,178 (3,062-3,253) | 5 times that baseline | **missed** |
| Upkeep in that, µs a request | 119 | 78 | | |
| Outside it: the broker; interrupts, µs a request | 38; 80 | 25; 57 | | |
| p50 ms | 1.1 | 0.8 | | |
| p99 ms | 42 (16-46) | 5.7 (4.4-39) | 5 | **missed** |
| Events readable at p99, ms | 106 (88-122) | 124 (111-148) | 150 | met |
| Device reads a request | 3.0 | 0.85 | 1 | met |
| Bytes written for each event and copy | 328 | 161 | 120 | **missed** |
| Bytes stored for each | 42.5 | 41.2 | 42 | met |
| Bytes cached; of recent events, for each borrower and copy | 5,822; 150 | 3,198; 3,587 | 8,000 together | met |

## Two later comparisons

Each ran by turns on a 32-core machine that ran nothing else.

| Load | Commit | Per CPU-second, in order | p99 ms |
|---|---|---|---|
| 3,000 borrowers at 10,000 requests/s, 6 cores a node | 0.3.0, `f3a394f8` | 1,889; 1,807; 1,807 | 14; 29; 96 |
| | `2ff737db` | 2,403; 2,618; 2,656 | 25; 4.7; 4.6 |
| 1,000 borrowers at 30,000 requests/s, 7 cores a node | `3df16097`, before this round | 2,480; 2,598; 2,541 | 28; 25; 41 |
| | `ae1a9dd9` | 2,784; 2,917; 2,787 | 7; 11; 47 |

In the first, the medians differ by 1.45 times, although 0.3.0 ran its own, [easier](stricter-benchmark.md) benchmark. No run had a miss, a wrong answer or a caveat.
Upkeep fell from 98 to 73 µs a request. Freshness got worse: from 34-36 to 62-67 ms at the median, and from 81-100 to 109-125 ms at p99.

In the second, the round gained a tenth, which the runs at 10,000 a second could not show. No request was missed.
**Five of those six runs were over the memory allowance,** so they compare only with each other.

## By itself

| Change | In its own trial, µs a request |
|---|---|
| One HTTP handler, aliases resolved once, and all trees at once | 8 to 11 less on the loops |
| Fewer cache misses in a read | 7 less in one process; no gain shown in a node |
| An appended manifest, and rows in columns | Daily upkeep from 53 to 39 |
| One frame for each peer and beat | None |

## Wrong guesses

- We expected those to add up to 30 µs. The daily upkeep was 55 here, not 39, and had been 53 and 74 in two set-ups of the earlier code. One set-up for each commit can't show a gain of that size.
- We took a flat profile for too much code on the path. But a bare socket loop in C takes 27 µs on this machine, and waking the caller 10 more, where the floor allowed 15.

## For separate machines

Do three nodes hold 40,000 requests a second when each has a disk of its own, and the drivers have cores to spare?
