# One sync for each cut

## Problem

At 300,000 events a second, messages between nodes and the write-ahead log cost 18-22 µs a request, and the registry's tick 9-12 µs.
The aim was to halve both without making events visible later. **That is missed.**

Neither cost is in the bytes. A node synced every 8 ms, and each sync brought acknowledgements and a report, though only the last
before a tick gets a write accepted. Each cut then woke a thread for each shard, and each sent its own answers.

## What was kept

- A busy log syncs once for each cut, 12 ms after the last one arrived. A quiet log still syncs at once, and so does a backlog of 2 MiB.
- Kafka rounds end just before that sync, so their rows don't wait twice.
- The leader waits up to 6 ms for a shard that had a cut last time. Without that, a late sync cost a whole tick.
- The small apply jobs of a cut share a thread, and read their entries from memory.
- Ratis's metrics are discarded.

## Options

`furrow bench --borrowers 100000 --rate 4000 --event-rate 300000 --backfill-rate 80000`, on the two quiet ones of eight 8-core
virtual machines. CPU is that of the threads concerned on all three nodes, in µs for each of 40,000 requests a second. A run has 200 to 300 probes
of freshness, so its p99 is rough.

| | Runs | Peers and log | Tick | Freshness p50, ms | p99 |
|---|---|---|---|---|---|
| Before | 3 | 12.5-12.6 | 7.2-7.7 | 34-37 | 55-65 |
| **As kept** | 2 | 9.5-10.1 | 6.5-7.0 | 32 | 59-63 |
| Without the leader's wait | 1 | 10.7 | 6.4 | 32 | 66 |
| A sync 3 ms later, and a wait of 8 ms | 2 | 9.4-9.9 | 6.2-6.6 | 28-30 | 67-74 |
| That, with Kafka rounds at their own pace | 2 | 10.5-10.8 | 6.5-6.7 | 34-36 | 67-70 |
| No wait, one event loop for peers, a tick of 25 ms | 1 | 8.2 | 6.4 | 37 | 94 |
| The same with a tick of 30 ms | 1 | 7.7 | 5.3 | 40 | 92 |

On the other six machines, which were slower or busier, the kept design saved 1 to 3 µs on peers and the log and up to 1 µs on the tick.
Both versions missed the limit on freshness there.

On a quiet 32-core machine, at `--borrowers 100000 --rate 40000 --ramp 25s --node-cores 4 --node-memory 8`, three runs each in turn.
The nodes were 70 to 85% busy.

| | Peers and log | Tick | Applying | Requests per CPU-second | Freshness p50, ms | p99 |
|---|---|---|---|---|---|---|
| Before (`ecc0e6b`) | 22.9, 19.1, 18.0 | 8.6, 8.4, 7.9 | 19.8, 19.5, 18.7 | 3,798, 4,319, 4,653 | 60, 49, 44 | 1,536, 78, 81 |
| After (`d8f47ca`) | 13.3, 13.8, 14.1 | 6.7, 7.0, 6.9 | 15.1, 15.0, 15.6 | 4,840, 4,699, 4,774 | 44, 45, 46 | 93, 105, 88 |

**So on busy nodes the p99 of freshness is 10 to 25 ms worse,** and both versions miss 75 ms. We take it that a thread that runs late
misses the one sync and waits a whole tick. Rounds have since come to start earlier by the time that they take. Trials of wider margins
drowned in the noise of their machines.

## What is left

- **The tick** is Ratis's path for one entry, through seven threads on the leader and five on a follower. Its profile is flat. It runs 50 times a
  second, so its code is never in a cache. Only fewer ticks made it much cheaper, and they break the limit of 75 ms.
- **The log** spends 1.6 µs getting pages from the kernel. Reusing its files or writing around the cache would avoid that. Neither
  was built: deleted log files give back as many pages as they took, so we expect the cost to move to the stores.
- **One event loop for peers** instead of two saved under 1 µs. Forwarded scores run on those loops, so it was not kept.
