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
