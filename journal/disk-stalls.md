# Whose writes stall the scores

## The problem

On `harrow` most spans of 5 s have a p99 near 4 ms, and some have 40 to 180 ms. [An earlier trace](slowest-requests.md) showed bursts of writes, but not whose.
We guessed spills and flushes, synced by all stores at once. That was wrong: they go past the page cache 1 MiB at a time, and `FlushTurns` already spreads the saves.

## How we measured

```sh
furrow bench --shape harrow --borrowers 1000 --node-cores 5 --node-memory 12 --rate 20000 --warmup 25s --ramp 15s --duration 30s
```

`trace` and `blame.py` in `experiments/slowest-requests` recorded each request to the disk, and where the loops slept. The nodes and the broker shared one virtual disk,
with ext4 mounted with `discard`. A fault run used that disk too, and tests shared the cores at times. No request was missed, and no checked answer was wrong. 10,000/s and 40,000/s were not traced.

## What stalls

| Cause | Lasts | Evidence |
|---|---|---|
| **The kernel writes back dirty pages, the broker's among them** | 200 to 850 ms | All four stalls of over 5,000 requests in the first four traces began with a kernel worker writing 270 to 670 MiB, at about 1 GiB/s. |
| A log file of 64 MiB is deleted, and discarded at once | 4 to 9 ms | 12 of the first run's 16 worst tenths of a second for reads had one. |
| A young collection | Median 4 to 7 ms, at most 24 | Each node has one every 3 to 4 s. |
| A loop faults on a page of a mapped file | One read | 25 to 1,570 times in 30 s. In one run loops also slept 45 times in `pread`. We did not find out which files. |

In the fifth run the machine's dirty pages grew by 17 MiB a second, exactly as the broker's written bytes did. They fell to nearly nothing four times under load, and each time was one of the run's five largest stalls.
In the earlier runs, other programs' pages will have been among them.

In the earlier runs' bursts the device still answered a read within 5 ms, so reads must wait before it, in the kernel's queue. Loops slept in `io_submit` for a place there up to 62 times in a run.

Dirty pages expire after 600 s on that machine, so something else starts the writing. It is the benchmark's `CacheLimit`, since reclaim that meets dirty pages wakes the kernel's flushers: [without it](slow-nodes.md#a-nodes-return) a node's return set off no such burst.

## Pacing the nodes

`disk-pace.patch` spaces a node's direct writes by eight times the last one's duration, but at most 8 ms. It does so only while scores read from the disk and no writer waits for memory.
It also frees a deleted log file 2 MiB at a time.

| Run, in order | Requests' p99, ms | The spans' p99, ms | Device's reads: p99.9; longest, ms | Requests a CPU-second |
|---|---|---|---|---|
| Without | 6.0 | 8.5, 5.7, 5.2, 6.7, 4.3, 4.5 | 4.4; 7.6 | 3,041 |
| With | 136 | 5.1, 4.3, 7.3, 20, 180, 17 | 3.1; 5.2 | 3,213 |
| Without | 85 | 129, 8.3, 6.2, 80, 8.7, 6.2 | 4.6; 9.5 | 3,090 |
| With | 26 | 5.3, 66, 9.6, 3.9, 2.2, 2.4 | 2.6; 5.0 | 3,333 |
| Without | 17 | 4.4, 25, 20, 35, 4.3, 5.3 | 6.8; 28 | 3,150 |

**It was not kept.** The device's slowest reads improved, but the requests' p99 follows the kernel's bursts, and five runs show no gain in it.
Its two halves were not timed apart, nor were loads, catching up or the daily upkeep.

## Another program writes

`--shared-disk` syncs 512 MiB every 5 s on the disk of all three nodes. At 3,000 requests/s two such bursts stalled the scores for 1.45 and 0.45 s, and the loops slept in `io_submit`, waiting for one of the scheduler's 256 places.
We tried what a reader can do in [a small program](../experiments/shared-disk/reads-beside-a-sync.c), which makes 7,500 direct reads a second for 2.4 s beside one such sync. The disk was virtual, with `mq-deadline`, and other work used it too.

| The reads | Their p99 in each run, ms | The sync took, ms |
|---|---|---|
| Wait for a place, as a node's do | 257; 280 | 351; 343 |
| `RWF_NOWAIT`, and try again after 0.2 ms | 235; 261 | 295; 319 |
| Real-time priority, which takes a privilege | 198; 125 | 410; 304 |
| Both | 158; 167 | 261; 286 |
| As a node's do, but the writer waits for each MiB | 3.4; 104; 41; 34 | 577; 443; 1,053; 494 |

**No reader can hold 15 ms there.** The device takes 128 requests at once, and a read that has passed the scheduler still waits behind that many large writes. Only the writer can prevent that. It did in one run of four, and we suspect other writers in the rest.
A race against another copy can help only where that has another disk. [A patch](../experiments/shared-disk/real-time-reads.patch) gives a node real-time reads. It was not timed in a node.

## What to try next

- Give the broker a disk of its own, as it has in production. That changes the benchmark, so the baseline must be timed again. Then time the patch again.
