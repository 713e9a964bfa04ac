# What the rebuilt paths gained together

**Problem.** [The baseline](stricter-benchmark.md) takes about 600 µs for a request. The target is 150, and the first step was to be 300.
**We reached 404, which is 1.49 times the baseline.**

## By turns

Each comparison had a virtual machine of 32 AMD EPYC cores to itself, and used [the three nodes' command](figures-of-0.6.0.md#what-left-the-page).
Its two set-ups ran at once, on 16 cores each. They measure the daily upkeep, so a commit's three runs share that figure. No run had a miss, a wrong answer or a caveat.

| In order | Per CPU-second | Server µs an answer | Upkeep charged, µs | p99 ms | Freshness p99 ms | Waited for the host, s |
|---|---|---|---|---|---|---|
| The baseline, `5220c06c` | 1,689; 1,575; 1,667 | 496; 539; 502 | 130 | 14; 52; 18 | 77; 117; 89 | 1; 4; 2 |
| `b8250778` | 2,478; 2,474; 2,515 | 320; 320; 315 | 101 | 35; 14; 9.5 | 157; 163; 137 | 1; 1; 1 |
| 0.3.0, `f3a394f8` | 1,836; 1,540; 2,010 | 491; 599; 444 | 87 | 18; 121; 16 | 99; 159; 74 | 56; 347; 36 |
| `8e38e159` | 1,979; 2,417; 2,352 | 442; 350; 360 | 81 | 45; 6.8; 5.5 | 238; 105; 106 | 208; 5; 34 |

0.3.0 ran its own benchmark, which has no trees and charges less upkeep. Those medians differ by 1.28 times, but the ranges overlap, and the one pair with a like host differs by 1.17.

The daily upkeep was 53 µs in one set-up and 74 in the other. We don't know whether the machine or a commit between them made that difference.

## By itself

These are single runs with 1,000 borrowers on a shared machine, mostly at 6,000 requests/s, so they vary by a fifth.

| Change | µs a request in its part | Aim |
|---|---|---|
| [Trees in Java](tree-models.md) | From 49 to 7 | |
| [One beat for all streams](stream-beat.md) | From 170 to 75-89 | 30 |
| [One device read](one-read.md), with the tails | From 115 to 78 | 30 |
| [Tails](tails.md) | From 62 to 39, but their six-hourly rounds took the daily upkeep from 59 to 92 | 12 |
| [Summaries built once](shared-files.md) | From 92 to 89, which shows no gain | 8 |
| [BoringSSL](score-path.md); [the compiler's options](jvm.md) | None | |

## Where the time is now

This is one profile of the later code, with 1,000 borrowers at 10,000 requests/s, on nodes of six cores and an otherwise idle machine. The servers took 314 µs an answer, and the kernel had 26% of that.

| Threads | µs |
|---|---|
| The serving loops, one on each node | 160 |
| The compilers | 31 |
| Applying | 20 |
| Spills and flushes | 19 |
| Kafka | 18 |
| Messages between shards' copies | 17 |
| All others, none over 5 | 49 |

The floor is about 70 µs, with upkeep, at 40,000 requests/s.

## Wrong guesses

- We expected the savings to add up to half. Tails moved cost to the summaries, which are now written four times a day.
- About half of a small slice's daily upkeep is fixed for each shard and round, so building summaries once could not save two thirds of it.
- We blamed the cost on larger nodes on a second serving loop. The profile has only one, and no method of ours has over 1.4% by itself.
  At 3,300 requests a second, a loop probably takes most requests alone, and so pays whole wake-ups and cold caches for each. That is not confirmed.

Twelve nodes, the Java client, 40,000 requests/s, `stored`, training and a cold start were not compared.
