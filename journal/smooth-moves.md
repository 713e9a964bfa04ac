# Drains and splits under load

**Problem.** Draining three of six nodes missed 41% of the requests, and a split raised the p99 from 4 ms to 148. The aim was no miss, and 15 ms.
**A split now meets that on a machine of its own. A drain is slower than 15 ms.** It missed no request in two runs, and 1.9% in [a third with more load, which its host starved](governor.md#where-each-target-stands).

## What a new copy did

| Found | Now |
|---|---|
| It was sent no checkpoints or summaries. So it built 30 days of them, and meanwhile answered from runs at three to four times the CPU. | A peer lends them with its files, as a split already did. |
| If a peer's log reached back to the start, it replayed all of that, and flushed and merged every round again. | An empty copy that would replay over 4 MiB is offered the store. |
| It replayed all since the peer's last save, at the rank of the stream. | The peer saves first, if that takes under 2 s. A learner that lags replays at the pace of [upkeep](governor.md). |
| It wrote the files through the page cache, verified their SHA-256, and read them all again to scrub them. | Both sides go past the page cache, at that pace. Only files that were not just verified are scrubbed. |
| Files came in pieces of 1 MiB, which the collector treats as huge objects. Marking took a twentieth of the nodes' CPU. | They come in pieces of 128 KiB, for the same 1.8 ns a byte. We did not show that this was why it marked. |

Flushes are now paced too, until half of the memory's slack is gone. A shard's weekly audit was timed by the number of shards, so a split brought about half of them due. It now follows from the shard's id.

## Runs

Each is one run of `harrow` on six nodes, with 1,000 borrowers and eight days. No checked answer was wrong. The changes were not timed one by one.

| Trouble | Build | Cores | Requests/s | Missed during it | p99 of each 5 s, ms: before; during | Took, s |
|---|---|---|---|---|---|---|
| Drain | Paced, with summaries sent, but still replaying the log | One a node, its own | 1,200 | 27% of the run | 14 to 32; up to 1,960 | 89 |
| Drain | With all changes | Shared | 400 | None | 280 to 800; 30 to 350 | 48 |
| Split | With all changes | Shared | 400 | None | 18 to 38; 72 to 194 | 47 |

The first two rows differ in too much to be compared. The first also left little room on the three nodes that stayed.

## Wrong guesses

We took the drain for a matter of pacing the copying, and paced that first. The first run showed no copying to pace. Its profile had flushes, look-ups and reads of the log, because
the cluster was young enough for its logs to hold all history. A real cluster's never do, but a benchmark's may.

## A split that stood still

On three crowded cores a split finished one of four shards in 3.5 minutes. We blamed pacing, and were wrong. We ran `furrow faults local --kinds SPLIT --faults 1 --seed 5 --nodes 3` on three cores.
One node took 19 s to make a shard's first child, and had not made the second 37 s later. In a later run's thread dumps the one flush thread was busy in 26 samples: 15 in a sync, 5 writing the catalog, and 2 waiting for its pace.
Each flush syncs a file for each of some thirty tables, so the line never emptied.

| Found | Now |
|---|---|
| Each child asked for a flush of its own, and each waited twice in the line. | One flush serves both, and it goes first. So does the save before a copy is lent. Both are still paced. |
| The parent and both children had to be within 200 ms on every node at once. Busy nodes seldom are, least of all while they apply each write three times. | A child must be within 200 ms of its parent, which may lag by 2 s. |

The same run then split four shards in about 12 s, against 30 and 70 in the two earlier runs whose logs we read. That is one run, in which the killed node came back only as the split ended.

## On a machine of its own

`harrow` with 300 borrowers and full tails, on three nodes of two cores at 3,000 requests/s. The host starved three more runs, whose p99 was 300 to 1,076 ms; they are left out.

| Build | A doubling took, s | Worst p99 in 10 s, ms | Missed |
|---|---|---|---|
| `482d666e4` | 79 | 11.1 | None |
| `e1a180606` | 112, 90 | 14.7, 11.7 | None |

So **a split holds its aim** on cores of its own, and the earlier figures were the crowded machine's.

## A drain on cores of its own

```sh
furrow bench --shape harrow --borrowers 300 --days 2 --bystanders 40000 --node-memory 4 --quick-set-up --node-cores 1 --nodes 6 \
  --rate 2000 --warmup 35s --ramp 25s --drain --trouble-at 8s --duration 70s
```

In one run of `461acd181`, on a shared disk, three of six nodes were empty after 60 s. **No request was missed,** and no checked answer was wrong. The worst 10 s had a p99 of 69 ms, against 15 in the calm before.
That was in the first seven seconds, in which the compilers took a sixth to two thirds of each node's one core. Each later 5 s had a p99 of 16 to 30 ms. Over the whole run the compilers took more CPU than the loops.

## What is left

- In the crowded split, the compilers took over a third of the nodes' CPU, and flushes and merges a twelfth. The nodes were not warm yet, so try `--warm` first.
  After that, look at the children's empty caches, and at the three stores that apply each write until the parent closes.
- [A shared disk](disk-stalls.md#another-program-writes) misses its aim. In one crowded run at 1,000 requests/s, the worst 10 s had a p99 of 169 ms, against about 10 before, and nothing was missed.
- A paced copy is slower. While scores are late it may have to share 8 MB/s for each core with flushes and merges, and so may the repair of a lost copy.
