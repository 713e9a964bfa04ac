# What a score waits for, and what it costs

## The problem

Three scores in four wait for the disk, and a loop that blocks holds up all of its connections. The aims were to end whatever blocks a loop, to have fewer scores wait within the same memory,
and to take 12 µs off the loops' 131. **Four causes of waiting were cured, but none was much of the tail. As many scores wait as before, and the 12 µs are missed: under 2 were found.**

Unless it says otherwise, a figure is from one node of two cores at 5,000 requests/s of `harrow`, with 1,000 borrowers, their events and the backfill. The machine was a shared AMD EPYC with a load of 10 to 70.
So rivals took turns within one process, and no latency here means much. [The programs and patches](../experiments/score-waits/README.md) are kept.

## Where a loop sleeps, or works long

`perf` recorded every sleep of the loops for 25 s. In another run, a thread took the stack of each request that computed for over about 1 ms, or waited for a lock.

| Cause | How often | Now |
|---|---|---|
| A write fault in the decisions' spool | On four pages in five, or 260 a second, for 1.4 µs a request. None slept, but any may wait for the file's inode. | [A quarter as many](#the-spool) |
| The device's queue is full | Never in calm. [An earlier trace](disk-stalls.md) had up to 62 in a run. | [A stand-in sleeps instead](#a-full-queue) |
| The lock that kept a descriptor from closing during `io_submit` | Not seen. A thread that lost its core while it closed a file would have stopped every loop. | Gone: a read holds its file |
| A loop is a deleted file's last reader, and frees it | Not seen | Another thread unmaps it |
| A page that was in memory a moment ago is not | 3 in 25 s | Stays |
| `mincore` waits for the lock on the process's mappings | 1 in 25 s | Stays |
| The spool's lock, while a sheet is turned | 1 in 120 s | Stays |
| Safepoints, and the JVM's own locks | About 30 in 25 s | Stays |
| A request computes for over 1 ms | A node's first read, first score and first direct read took 5 to 17 ms each. After the first second there were two in 120 s, of 1 ms. | Stays |

We had suspected the first use of a plan after a change of the catalog, a new file's index, and locks of the applying threads. None showed, though the runs had saves, merges and a publication.

On separate machines at the full rate, the slowest 1% took 16.7 ms on average. Of that, their loop slept for 0.05 and faulted for 0.02, and **they waited 1.8 for the disk.** So the rare causes were left.
Ending the stale guesses about pages would take a system call for each access, or a second descriptor for each file and `preadv2`.

### A full queue

`io_submit` sleeps until the device's queue has a place. `RWF_NOWAIT` does not prevent that: with it, a batch of 700 reads slept 10 and 12 times, against 9 and 13, and none was refused.

In `full-queue`, a thread starts 6,000 reads a second while another program writes 512 MiB once a second. The rows are three runs of 10 s each, by turns with 0.6.0.

| Who starts the reads | The thread was held for over 2 ms, times | For ms in all | Its cost |
|---|---|---|---|
| The loop, as in 0.6.0; six runs | 57 to 127 | 134 to 363 | |
| Always a stand-in | Not run | | 6 µs a request: 143.7 against 137.4 |
| A stand-in, behind a read that has taken 2 ms | 2; 0; 2 | 6; 0; 4 | Nothing here. On separate machines the p99 was 14 ± 6% and 8 ± 7% worse, together with two other changes. |
| **A stand-in, behind a read that has taken 10 ms** | 23; 18; 17 | 74; 43; 39 | Nothing here |

On those machines a read of 2 ms is no stall. By the stand-in's CPU it started one to three batches in a hundred, and it waited for a core two to four times as long as it ran. We take that for the loss, but did not prove it.
A read that is done and only waits to be collected does not count as late, or a busy loop would blame its disk.

The kernel signals the device once for a list of three reads or more, and else for each. So each list now ends with a request that it rejects. That gained 0.4 ± 0.7 µs.

### The spool

[Its design](decision-spool.md) keeps sheets younger than the periodic write-back. But a shortage of memory, or anybody's `sync`, writes young files back too, and a spare sheet waits for seconds.
Now the keeper makes the next 512 KiB writable each time that 256 KiB have been claimed. The loops' faults in 4 s fell from 778-1,058 to 169-362, over five and six turns.
By the profile that is 1 µs, which those turns could not show. A write-back between the keeper's call and the loop's store still makes it fault.

## Fewer scores that wait

**With every record in memory, the loops take 114 µs in place of 136.** So a read costs 28 µs, and each point of the hit rate is worth 0.3. Half of the requests are uniform, and the rest follow a Zipf law, so the rate grows with the logarithm of the room.
On separate machines at the full rate, with plain callers, that switch took 17 ± 4% off the median and 11 ± 1% off the nodes' CPU. Its effect on the p99 was lost in the noise. No cache can gain more than that.

A copy's cache has 3,200 bytes a borrower. The 20 stored rows take 2,500 and their slots 150, and records get 200. A row has 88 bytes of values, 13 that describe them, and 24 for its key, owner and checks.

| Option | Bytes for records | Scores that wait | Verdict |
|---|---|---|---|
| **As it is** | 200 | 77 to 80% | |
| Records get the room that small entries leave (`lend.patch`) | 200 to 375 | The same: 10.9 KB read for a request, against 10.8 | Built, and not kept |
| One entry for each entity, with that | 800, by our reckoning | 67%, or 3 µs less, likewise | Not built. Each view's load would rewrite every entry. |
| Bit-packed images of whole views, with that | 1,300, likewise | 59%, or 5 µs less, likewise | Not built. It would be a second cache, since a view that is too large still needs the first. |
| Records without the edge rows that have left their windows | The same, for two fifths more records | 2 or 3 points fewer, likewise | Not built |
| Copies with roles, for the Java client | 2,200 for a third of the borrowers | About 5 KB read for a request, against 11 | Collapsed at the full rate |

- **Lending.** The small entries' ring takes what its live owners need and a sixteenth, and large entries have the rest of each stripe. We had read [an earlier entry](six-steps.md#a-last-look-for-local-gains) as saying that a sixth was free.
  But with its slots and that slack the ring starts at 2,825 bytes. In the first minute it then grew to its limit, probably from the warm-up's reads of keys that have no row. It would pay on a node with few stored views, which we have no benchmark for.
- **Roles.** That figure is from three nodes on four cores at 2,000 requests/s, over the 35 s after their start had overloaded them. A stored row spares about fifty times as many reads for its bytes as a record does.
  So a cache that followed demand would keep the rows of any copy that gets 2% of its primary's scores, and hedged calls alone are 4 to 7%. A copy without them is slowest just when it is raced, or takes over.
  On separate machines at the full rate, a node made 21,000 to 44,000 reads a second in the turns with roles, against 6,000 to 9,000, and 4.9% of that run's requests were missed.
  Each score on another copy makes about ten more reads. We suppose that this made nodes late, so that the client sent still more scores to other copies. The switch lets such a copy cache no row at all, which is the worst case.
- **A flood from the filler** was the one real loss. See [its entry](bugs/1960-filler-floods-the-cache.md).
- **A node whose tails are full** flushes them, and each score then reads an open run too. One run on separate machines followed others on the same data, and so made 1.5 reads a request.

## The CPU

The methods that are new since 0.6.0 have 0.3 µs of the loops' profile. That leaves out what was added within older methods, and we did not profile 0.6.0 beside it.

| µs a request, of 153 under the profiler | Now | Floor | What stands in the way |
|---|---|---|---|
| Listing, starting and collecting 0.8 reads | 22, of which the signal to the virtual device is 6.4 | 6, [in batches of eight](one-read.md) | The records do not fit, and [waiting for company](spare-loop.md#what-gained-too-little) gains little. |
| Gathering the tail | 8 | 2 | Nine misses in a row |
| Copying and checking the record | 2.7 | 2 | |
| Edges, pages, folding and results | 19 | 6.5 | [A second path](flat-score.md#a-second-path) gained 1 to 5. |
| Stored values, and touching them | 7 | 2 | |
| Touching the plan | 2.3 | | |
| The model | 5.3 | | A tree model reads about 800 cache lines. |

The floors are [the earlier estimates](read-misses.md#the-distance-to-the-floor). About 13 µs are loops that only wait for memory. Java has no instruction that fetches ahead without waiting: a load holds up the processor once
a few hundred instructions have followed it. So a touch overlaps only with other touches, and touching the tail before the disk answers would cost the same. No method of ours has over 3.1 µs by itself, and we built nothing here.
