# A benchmark at real depth

**Problem.** `standard` gave about 11,000 requests per CPU-second. With 648 events a day for each borrower, in 30 segments and
mostly on disk, the same code gave 289. `standard` imports its history in one piece, keeps it in memory, and gives the median
borrower 24 events. `cold` and `deep` each removed one of those gifts and kept the others.

Harrow does not fit on a test machine, so the shape is a slice, and the work was to find each way in which a slice is easier.
[The manual](../docs/internals/benchmarks.md#the-harrow-shape) says what it does; this says why.

## Choices

| Question | Chosen | Turned down |
|---|---|---|
| How a month passes | The nodes' clocks start in the past and leap together. 32 days of 1,500 borrowers take under three minutes. | Imports, a day each: they are loads, with other merges and masks than a stream has. Leaping into the future: Kafka refuses such timestamps. |
| When a step ends | Ten minutes before midnight | At midnight: a store that closes its days by the clock would see all of that step's events as late. |
| The layout | Byte limits shrink with the slice | A fixed number of segments: it would describe one store only. |
| Reuse between uniform requests | Every memory of a borrower is bounded in bytes, and the bounds shrink with the slice | Forgetting after a scaled time. The gap that matters is milliseconds, which also wipes out what a hot borrower has earned. |
| The page cache | A cgroup whose limit is lowered by the excess, and lifted, every 2 ms | A fixed limit: a JVM's own memory moves by more than the 12 MB allowed, so the node would be flattered or killed. `fadvise`: it skips mapped pages, and knows nothing of which are hot. |
| Repeated runs | Each starts from hard links to a stopped cluster | Carrying on: each run would start later in the day, behind the last one's events. |
| Upkeep | Whole simulated days, flushes included, and the run's own after a last flush | Leaving the days' flushes out: a store could then build its summaries in a flush for nothing. |
| Device reads | The device's count, shared out by each process's bytes | Major faults: read-ahead, direct and asynchronous reads are none. |

## The baseline: `eb76567`

```sh
taskset -c 20-31 ./furrow bench --shape harrow --dir D --node-cores 3 --node-memory 4 --check-every 10 \
  --rate 50 --warmup 60s --ramp 15s     # and: --rate 100 --warmup 120s --ramp 30s
```

Three nodes of 3 cores, 1,500 borrowers, 60 s measured, all from one set-up. **The machine and its disk were shared** with other
work, at a load average of 16 to 54 on 32 cores, so the figures are rough. No run had a caveat, and none of 2,715 checked answers was wrong.

| Requests/s | Per CPU-second | p50 ms | p99 ms | Misses | Disk reads a request | MB a request | Data over cache |
|---|---|---|---|---|---|---|---|
| 50 | 23.2 | 29 | 583 | 0 | 438 | 2.1 | 249 |
| 50 | 25.9 | 29 | 571 | 0 | 427 | 2.0 | 225 |
| 50 | 25.1 | 34 | 1,001 | 1.4% | 254 | 2.1 | 253 |
| 100 | 33.1 | 46 | 1,001 | 1.2% | 478 | 2.2 | 263 |
| 100 | 33.9 | 37 | 955 | 0.9% | 466 | 2.2 | 262 |
| 100 | 33.9 | 44 | 1,000 | 1.0% | 464 | 2.2 | 242 |

Every request read the device. A day's upkeep came to 34 us a request, and the stores took 77 bytes an event. In a trial at 300
requests/s, the disk was saturated at 87,000 reads a second and almost nothing was answered.

- No rate that was tried meets a p99 of 15 ms. A request reads about as many bytes as the average borrower's whole history has,
  1.6 MB. The likely cause is that late events make the segments' times overlap, so that their rows are compared. The busiest borrowers' 11 MB
  do not fit in a node's cache of 12 MB beside anything else.
- At these rates the nodes' fixed costs and their compilers are much of the CPU. From 50 to 100 a second, each further request
  cost about 19 ms, so a gain over this baseline should be stated with that in mind.
- The 254 reads, for the same bytes as the other runs, are probably an error of sharing out a device that others were reading too.
- Three more runs never began: the nodes were still warming up, and the benchmark's own first read timed out. It now waits longer.
  The second and third rows have that change, which does not touch the measured requests.

## The rebuilt store

Each group of runs had an idle 32-core machine: AMD EPYC, without AVX-512. No run had a caveat or a wrong answer. The last six took turns, with
`--borrowers 4800 --node-memory 8 --node-cores 6 --warmup 55s --ramp 30s --duration 45s`, and 40, 20 and 30 s for the baseline. The first five are single trials of 20 to 25 s. `eb76567` had the longer wait of `e2b5951`. Each commit ran at its own rate.

| Commit | Borrowers | Cores a node | Requests/s | Per CPU-second | p50 ms | p99 ms | Misses | Reads | KB | Upkeep us |
|---|---|---|---|---|---|---|---|---|---|---|
| `eb76567` | 2,400 | 4 | 60 | 29.7 | 25 | 521 | 0 | 355 | 1,723 | 961 |
| `91da94b` | 2,400 | 4 | 3,000 | 845 | 1.6 | 6.2 | 0 | 5.8 | 35 | 139 |
| `91da94b`, profiled | 2,400 | 4 | 8,000 | 1,114 | 6.9 | 495 | 0 | 6.0 | 39 | 120 |
| `d22630d` | 4,800 | 4 | 6,000 | 1,370 | 1.0 | 13.4 | 0 | 3.3 | 21 | 118 |
| `d22630d`, profiled | 4,800 | 6 | 14,000 | 1,802 | 0.9 | 9.8 | 0 | 1.9 | 21 | 114 |
| `eb76567` | 4,800 | 6 | 100 | 32.5 | 32 | 399 | 0 | 309 | 1,499 | 1,096 |
| `29357c9` | 4,800 | 6 | 14,000 | 1,568 | 2.1 | 14.4 | 0 | 1.9 | 20 | 128 |
| `eb76567` | 4,800 | 6 | 100 | 31.9 | 34 | 443 | 2 | 314 | 1,516 | 944 |
| `29357c9` | 4,800 | 6 | 14,000 | 1,704 | 1.3 | 10.5 | 0 | 1.9 | 20 | 125 |
| `eb76567` | 4,800 | 6 | 100 | 31.7 | 32 | 387 | 0 | 311 | 1,503 | 1,136 |
| `29357c9` | 4,800 | 6 | 14,000 | 1,652 | 1.4 | 12.5 | 0 | 1.9 | 20 | 125 |

- The host withheld 479, 218 and 292 CPU-seconds in the runs of `29357c9`, and 52 in the third trial. The two commits' set-ups ran side by side, 16 cores each; daily upkeep came to 78 us a request, against the baseline's 32.
- `91da94b` read through the page cache. About three quarters of its Java samples were at first touches of mapped pages.
- `d22630d` reads directly, and its profile is flat: folds 23% of the Java samples, flushes and merges 18%, and `Extents.find` 10%. A quarter of the node's CPU was the kernel's.
- The target of about 5,000 requests per CPU-second is missed.

### Shapes in memory

Three runs by turns, in order, on the same kind of machine. None had a miss or a wrong answer. `standard` and training had cores 0-19, with
`--node-cores 4 --node-memory 8`. Beside them, `stored` and the load had cores 20-31, with `--node-cores 3 --node-memory 4`. The host withheld CPU in the runs marked †.

| `--borrowers 200000 --warmup 30s --duration 30s` | `11d870b` | `998f8dc` |
|---|---|---|
| `--rate 25000 --ramp 15s`, per CPU-second | 5,606; 5,449; 4,866 | 4,920†; 5,282; 4,793 |
| Its p99 ms | 7.0; 7.4; 8.8 | 8.5†; 7.6; 9.0 |
| Its freshness p99 ms | 77; 65; 75 | 97†; 80; 82 |
| `--shape stored --rate 40000 --ramp 10s` | 21,954; 22,279; 19,912 | 18,177†; 21,131; 18,666 |
| Its p99 ms | 11; 17; 31 | 33†; 12; 18 |
| `--train 2000000` | 26,692; 30,202; 26,480 | 27,929†; 26,330; 24,694 |
| `--shape load --rows 30000000`, with the default borrowers | 430,540; 473,634; 434,972 | 407,775†; 399,893; 377,596 |

| `--borrowers 100000 --warmup 25s --ramp 12s --duration 20s` | `11d870b` | `29357c9` |
|---|---|---|
| `--rate 25000`, per CPU-second | 4,055†; 4,673; 4,950 | 4,007†; 4,524; 4,375 |
| Its p99 ms | 11.1†; 9.9; 8.1 | 10.7†; 9.7; 9.3 |
| Its freshness p99 ms | 97†; 84; 80 | 99†; 97; 103 |
| `--shape stored --rate 40000` | 16,953†; 21,687; 21,652 | 17,870†; 20,635; 19,306 |
| Its p99 ms | 33†; 10; 9 | 20†; 14; 22 |

Freshness was worse in all six pairs. Loads and training were not measured at `29357c9`.

## On separate machines

[The last section](#the-last-runs-before-030) has the machines, the command and the last runs. These are all the runs at 40,000 requests/s with plain callers and no fault,
in order, on the same three machines. A latency is the worse driver's, which was nearly always the one that also ran the backfill.

| Commit | What had changed | Seconds | Per CPU-second | p50 ms | p99 ms | Misses | Reads | Upkeep us, daily and all |
|---|---|---|---|---|---|---|---|---|
| `2a1b49c` | | 100 | about 1,600 | 336 | 1,044 | 31% | 4.1 | 67, 197 |
| `c6f9b0c` | Prefetching in one pass; filters of identities; merges read directly | 150 | 2,378 | 7.5 | 466 | 0 | 2.1 | 72, 127 |
| `7f6cfa3` | Shards flush at different times; large files are written directly | 600 | 2,470 | 4.1 | 90 | 0 | 2.1 | 57, 141 |
| `27a2bdf` | A young generation of 30% | 120 | 2,482 | 4.4 | 40 | 0 | 2.0 | 62, 115 |
| `bb6a030` | | 600 | 2,455 | 4.2 | 21.7 | 0 | 2.1 | 62, 146 |

One driver's look at the caches in the third run found 8,209 bytes a borrower, a caveat. The last two runs started from a set-up by `e22f993`, whose daily charge they carry.

- **The reference is 4,000, and not the 7,000 that we expected.** `11d870b` did 3,831, 4,157 and 4,003 in three runs on one set-up of a million borrowers, with its own benchmark and these
  callers put in. One request at a time over TLS and tunnels is dear. So 70% is 2,800.
- **One node in three folded without vectors** in the first two runs, silently. Only comparing the three nodes' profiles showed it.
- **The collector paused for 9 ms every 0.65 s,** which is 1.4% of the time and so a floor under the p99. It is now 11 ms every 4.5 s. The calm spans' p99 did not fall with it, since the machines are nearly full.
- **Low priority does not protect scoring here.** Whenever merges take a core, the p99 rises by half or more. Sealing and comparing a correction of 35 M rows took two to three cores on each node at once,
  and 500 connections with one request each can't carry 40,000 a second once the mean passes 12 ms. We did not try a cap on those threads.
- A node's disk grew by 34 MB a second, so 10 minutes only just fit, with three of twelve shards on a second, uncached volume. That also kept the slice at 3,000 borrowers, whose 24 MB of cache the whole live stream passes through.

The three nodes' profile in the sixth minute of the last run, as shares of 81,916 samples. A third of them were in the kernel.

| Threads | % | Within them |
|---|---|---|
| HTTP loops | 58 | Evaluating 19, of which folds 9.5; waiting on and using sockets 11; submitting direct reads 8; finding what to read 7 |
| Flushes and merges | 18 | Half each |
| Replication and the log | 7 | |
| Reading Kafka | 6 | |
| Applying writes | 5 | |

To reach 70%, a request must lose 50 of its 407 us. The Java client's saving is more than that, and so is a third of the upkeep, which each of the three copies does for itself.

### The scenarios

| Question | Chosen | Turned down |
|---|---|---|
| How the source lags | The producers hold their events. It needs no second network. | Cutting the nodes off from the broker, which the history checker does. |
| Which models are strict | One in ten | All: nearly every request would be a cheap refusal. |
| When views are stopped | On the first simulated day | Just before the run: what was derived for them would still be there, and the summaries would be fresh. |
| A score's cost under 10,000 loads | Two tables by turns, and one before the rest exists | Only before and after, which mixes in the compiler. |

- A first run at 20,000 requests/s (`c8a719e`) had rollbacks, a lag of 40 s with its correction, and a death, in 260 s. It had no miss and a p99 of 22 ms, and its cache was a fifth too large at the end.
- **The hot borrower adds about half to the cost of a request.** At 20,000 requests/s a request took 612 us. Evaluating was 44% of two nodes' samples, of which folds through checkpoints 17, finding its events 14, and comparing
  overlapping blocks among those 8. At 40,000 the machines saturated. Nothing was tried after that measurement.
- The crowd's first run spent 38% of a node on indexing all of a table's loads, once for each shard, to find one. That is fixed; each change of a load still rebuilds the table's history and index once.
  We did not find why a score costs 95 us in the crowded cluster and 54 in the empty one. The difference would be a quarter of a core on each node, so the periodic walk over all tables is our guess.
- **The small test of `--hot` failed on two cores, and the benchmark was much of the cause.** Nearly all of its events are the hot borrower's, so each probe of freshness polled a million events. Once five cold JVMs had put the stream
  seconds behind, dozens polled at once, and every score was stale. Probes now share a poll. Freshness at p99 went from 3.7-3.9 s to 0.6-0.8 s, with other changes between. With a busy loop on one of the two cores, most scores were still stale.

### In memory again

On 32 cores, `standard` had cores 0-19 with `--node-cores 4 --node-memory 8 --borrowers 100000 --warmup 50s --ramp 12s --duration 25s`, and training then used its data. Beside them, `stored`
and the load had `--node-cores 3 --node-memory 4`. The host withheld 1 to 43 CPU-seconds a run. These had one machine of 8 cores, with `--node-cores 2 --node-memory 4`, 25 s of warm-up and 20 s measured:

| Per CPU-second, by turns | `11d870b` | `7f6cfa3` |
|---|---|---|
| `standard`, 10,000 requests/s | 3,497; 3,516; 3,495 | 3,823; 3,405; 3,732 |
| `stored`, 30,000 requests/s | 19,549; 22,556; 22,864 | 19,461; 20,433; 20,580 |
| 30 M rows loaded | 409,556; 444,313; 446,495 | 433,839; 465,188; 466,418 |
| 1 M labels | 46,168; 40,048; 39,093 | 42,553; 35,423; 34,483 |

## What went wrong first

- The hot borrower had no cache of its own. Its rows alone are many times a small slice's allowance, so it was read from disk at
  1.2 MB a request, which no real node would do.
- A limit that was put on a node after it had started missed what the start had read: 58,000 bytes a borrower. The run's own
  audit reported it. Nodes now start inside the cgroup.

## Where it still differs from Harrow

- A shard had 51 to 72 segments of events. By bytes, a real one would have about 85.
- Fixed costs, such as a sync for each file, weigh more in a small slice's upkeep.
- Scored borrowers get few live events in a minute, as real ones do, so `--hot` is what tests disorder in flight.
- The hot borrower's remembered windows have [a table of their own](cold-caches.md#the-hot-borrower), which does not shrink with the slice.

## The last runs before 0.3.0

These runs had only linear models and a smaller charge for upkeep, so they do not compare with [the stricter benchmark](stricter-benchmark.md). Three nodes had a virtual machine each, with 8 AMD EPYC
cores (Zen 5, AVX-512), 32 GiB and JDK 25. Two drivers and the broker had three more. Traffic went through tunnels: with the disk's emulation they took about two of
each node's 8 cores, which the CPU figures leave out and the latencies do not. A latency is the worse driver's. **Each row is one run,** unless it says otherwise.

```sh
furrow bench --url URLS --brokers BROKER --shape harrow --borrowers 3000 --drivers 2 --driver I --start-at T \
  --rate 40000 --warmup 50s --ramp 40s --check-every 1000 --duration 600s --nightly-at 540s
```

| What | Target | Measured | |
|---|---|---|---|
| 40,000 requests/s and 300,000 events/s on 24 cores for 10 minutes, `bb6a030` | Misses under 0.01% | None in 24 M | met |
| | 70% of the requests per CPU-second of `11d870b` on `standard` | 2,455, which is 61% | **missed** |
| | p99 10 ms | 21.7 ms | **missed** |
| | p99.9 50 ms | 36 ms | met |
| Disk, with everything derived | 45 bytes per event and copy | 42.2 | met |
| [A node's death](#through-failures) | p99 15 ms | 79 ms, with no miss. At half the rates, 14.9 ms. | **missed** |
| A backfill of 80,000 rows/s | p99 15 ms | It is part of the 10 minutes | **missed** |
| A lag of 20 minutes, and its correction | p99 15 ms; only strict models refuse | With a tenth of the events, 1.1% missed, all while the correction was being published. No other model refused as stale. | **missed** |
| 15 rollbacks, six onto stopped views | All answer in 5 s | 0.83 s | met |
| | p99 15 ms | 32.5 ms | **missed** |
| A borrower with a million events | p99 15 ms, for that borrower too | 59% missed. At half the rates none did, with a p99 of 15.9 ms, and 16.9 for that borrower. | **missed** |
| A borrower of whom only the indexes are cached; counted by `ColdReadTest` | 4 reads and 64 KB, and one read for each stored view | 4 reads and 28 KB, and one for each view. The same with ten times the history, and 29 KB with windows of 365 days. A fifth read while a shard has four open runs, about 15% of a day. | **missed** for that part of the day |
| [Adding one 30-day aggregate](summaries.md#new-and-stopped-views), on a shared machine | A tenth of the CPU of `11d870b` | Three nodes, three views in turn: 10.6, 6.1 and 3.7 CPU-seconds, against 18-23 | **missed** |
| [2,000 tables on 48 shards, and 10,000 loads of one](#a-crowd-of-tables-and-loads) | Bounded files and mappings | At most 196 descriptors and 1,060 mappings | met |
| | A score costs what it does with 10 loads | 94 µs against 98, side by side. But 54 before the tables and loads existed. | met side by side only |
| [Data in memory](#data-in-memory) | At most 5% worse than `11d870b` | By the medians, `standard`, `stored` and loads are within 2%, and training is 9% worse. Cold data was not compared. | **missed** |

| At 40,000 requests/s | Commit | Measured | Per CPU-second | p50 ms | p99 ms | p99.9 ms | Reads, KB a request |
|---|---|---|---|---|---|---|---|
| The reference: `standard` from memory, with the same machines and callers; three runs | `11d870b` | 60 s | 3,831-4,157 | 2.5-3.0 | 11.4-16.0 | 20-27 | |
| **`harrow`, with the nightly job in the last minute** | `bb6a030` | 600 s | 2,455 | 4.2 | 21.7 | 36 | 2.1, 28 |
| The same | `7f6cfa3` | 600 s | 2,470 | 4.1 | 90 | 482 | 2.1, 27 |
| Without the nightly job | `27a2bdf` | 120 s | 2,482 | 4.4 | 40 | 74 | 2.0, 22 |
| Through the Java client, on three other such machines | `12507ee` | 90 s | 2,993 | 5.6 | 17.7 | 33 | 1.6, 21 |

None of these missed a request. The reference does not reach a p99 of 10 ms on these machines either. In the 10 minutes of `bb6a030`:

- The p99 of a span of 5 s was from 8 to 35 ms, and highest during merges. The machines were 75-90% busy.
- 74% of the requests read the device, and the caches held 7,100 bytes for each borrower.
- Upkeep was 146 of a request's 407 µs. That is on the high side, since the nightly job is counted on top of the charge for a day's upkeep.
- Events were readable after 211 ms at p99.
- The backfill stood still during the nightly job, and so averaged 72,000 rows/s.

[Above](#on-separate-machines) are every run, and a profile.

### Through failures

The same command on three other machines of that kind, with the [options](../docs/internals/benchmarks.md#faults-and-background-work) below. Commit `12507ee`, except in the last row.

| Scenario | Requests/s | Measured | p99 ms | In the worst 5 s | Misses | |
|---|---|---|---|---|---|---|
| A node is killed after 15 s; `--java-client`, so its successors are cold | 20,000 | 60 s | 14.9 | 23 | 0 | |
| The same with plain callers | 40,000 | 60 s | 79 | 122 | 0 | Events were 2.8 s late at p99. The caches were a quarter too large at the end. |
| `--hot`, on the first three machines | 40,000 | 60 s | 1,055 | 1,076 | 59% | The machines were saturated |
| The same | 20,000 | 60 s | 15.9 | 21 | 0 | 16.9 ms for that borrower |
| `--rollbacks-at 5s` | 40,000 | 75 s | 32.5 | 45 | 0 | The slowest answered on every node in 829 ms |
| `--lag-at 5s --lag-for 1m`, with all the events | 40,000 | 300 s | 951 | 1,726 | 0.35% | The driver that also backfilled and corrected had every miss; the other's p99 was 40 ms. Strict models refused for up to 195 s after the lag. The 17.5 M rows were published after the measured time. |
| `--lag-at 5s --event-rate 30000 --backfill-rate 0`; `3f10189` | 40,000 | 2,100 s | 1,001 | 1,054 | 939,900 of 84 M | The median span's p99 was 6.5 ms in the lag, and 12 while catching up. Publishing 35 M rows then saturated the machines for 30 s. |

The lag of 20 minutes had a tenth of the events because a machine's disk of 32 GiB holds ten minutes of them all. Its range lies after the daily
summaries were written; [corrections of older times](summaries.md#from-disk) cost more reads. A rollback's stopped views are
[kept in the summaries](../docs/internals/summaries.md), so it does not read their events.

### A crowd of tables and loads

`--shape crowd --shards 48 --node-memory 8 --duration 20s`, with commit `7f6cfa3` and all three nodes on one such machine. All 440,000 reads were right.
Each load costs more as a table gains loads: the 10,000 took 10 minutes, and flushing them 6 more, since each leaves a file in each shard until it is merged.

### Data in memory

Requests, rows or labels per CPU-second, with `11d870b` and the later commit by turns on an otherwise idle machine: the median and range of three runs.

| 32 cores without AVX-512; 100,000 borrowers | `11d870b` | `81fa8dd` | |
|---|---|---|---|
| `standard`, 25,000 requests/s | 4,798 (4,425-4,915) | 4,720 (4,530-4,804) | -2% |
| `stored`, 40,000 requests/s | 20,473 (19,853-21,580) | 20,681 (18,799-20,953) | +1%; but its p99 went from 38 (23-63) to 56 (53-164) ms |
| `--shape load --rows 30000000` | 475,964 (388,702-498,422) | 482,005 (474,158-524,476) | +1% |
| `--train 2000000` | 24,984 (24,175-28,137) | 22,671 (21,292-25,368) | -9% |

[Above](#in-memory-again) are the commands, and the same on 8 cores, where `stored` lost 9% and training 12%.
