# The baseline

Later versions are measured against the baseline, commit `e765d08c619d`. The goal for it was 10,000 requests/s and 75,000
events/s at p99 <= 15 ms on three nodes of 4 cores and 8 GiB, with no wrong answer.

```sh
./furrow bench --node-cores 4 --node-memory 8
```

The machine was an otherwise idle virtual one, with 32 AMD EPYC cores and 125 GiB, on JDK 25. Its page cache held all the data,
about 6 GB a node; 8 GiB only sized the nodes' heaps. Each run set up a fresh cluster with seed 1, and the two collectors took
turns. The commit's own default is G1; `FURROW_NODE_JAVA_OPTS=-XX:+UseZGC` chose the other.

| Collector | p50 ms | p99 ms | p99.9 ms | Longest ms | Requests per CPU-second | Freshness p99 ms |
|---|---|---|---|---|---|---|
| G1 | 0.62 | 5.98 | 13.40 | 49 | 1,936 | 60 |
| G1 | 0.64 | 5.50 | 10.22 | 47 | 1,903 | 62 |
| G1 | 0.67 | 5.91 | 10.61 | 34 | 1,858 | 65 |
| ZGC | 0.57 | 2.80 | 8.49 | 39 | 1,996 | 71 |
| ZGC | 0.68 | 4.41 | 12.96 | 58 | 1,792 | 78 |
| ZGC | 0.63 | 3.52 | 11.41 | 52 | 1,879 | 71 |

Every run held 10,011 requests/s, 75,000 events/s and a backfill of 20,000 rows/s for the measured minute, with no miss, no
backlog, and none wrong of 1,202 answers checked.

## The collector

ZGC's p99 was lower in every run, by 40% at the median, for the same CPU. It cost about 10 ms of freshness at p99, for a reason
not looked into. Scoring comes first, so nodes with a heap of 2 GiB or more have used ZGC since. Smaller heaps were not measured
and keep G1.

## What went worse

- The first full run, a quarter of an hour earlier (`8b74714`), missed: p99 was 39 ms. G1 paused for up to 55 ms, copying the
  memory tables again and again (see [storage](storage.md)). Other work shared the nodes' cores in that run, so the two causes
  cannot be told apart.
- In all six runs above, the first five seconds of the warm-up had 362 to 2,611 misses. The nodes said they were ready, but
  neither they nor the driver had yet compiled the scoring path.

## Where the time went

In the run of `8b74714`, a node used 0.7 cores for HTTP and scoring, 0.3 for replication and its log, 0.1 for Kafka, and 0.15 for
applying and flushing rows. Evaluating features was 56% of the samples in Java code: merging checkpoints 15%, filters 10%,
decoding columns 9%, and stored values 7%.

## Against the targets, with the data in memory

This was measured before the store was rebuilt for reading from disk, and has not been repeated.

Unless said otherwise, figures are of commit `c518ddf`, on one virtual machine with 32 AMD EPYC cores, 125 GiB and JDK 25, over loopback, with the data
in the page cache. The cluster had three nodes, each pinned to 4 cores and sized for 8 GiB, with three synced copies, tokens and the
decision log. **The processor matters as much as the code:**

- The **fast** machine has AVX-512. Other work ran on 12 of its cores, and the benchmark had the other 20. It is meant where no machine is named.
- The **slow** machine has no AVX-512, and ran nothing else. The same work takes 1.6 to 1.8 times the CPU there, and Kafka's broker 1.5 to 1.6 times.

Both had other tenants on their hosts.

| What | Target | Measured | |
|---|---|---|---|
| `standard` at 40,000 requests/s and 300,000 events/s, fast machine | p99 5 ms; 10,000 requests per CPU-second; events visible in 75 ms | 3.0-3.3 ms; 11,149-11,413; 61-62 ms | met |
| The same, slow machine | | 7.4-9.0 ms; 6,262-7,083; 77-84 ms. A third run collapsed. | **missed** |
| Through a node's death and return, the nightly job and a training set, fast machine | p99 15 ms | 4.7-5.2 ms, no miss | met |
| The same, slow machine | | 10.9-20.7 ms, no miss | **missed** in 1 of 3 |
| `stored` at 40,000 requests/s | 40,000 requests per CPU-second | 30,464-40,198 | **missed** in 8 of 9 |
| At 80,000 | | 43,991-49,387 | met |
| | Twice Redis in Feast's layout | At least 3.1 times; about level once Redis is tuned | met; **missed** against the tuned |
| `hot` | p99 15 ms, for that borrower too | 6.1-7.8 ms; that borrower 7.3-9.7 ms | met |
| Catching up | 900,000 events/s after 20 minutes of lag, while scoring holds | 2.0-2.5 M after one minute's lag; no miss, but p99 14-25 ms | rate met; p99 **missed** in 3 of 4 |
| Rebuilding a wiped node while scoring | 100 MB/s | 234-246 MB/s | met |
| Reading "now" with 10 times the history | The same cost | 0.32-0.38 ms, against 0.30-0.38 | met |
| Loading single values | 500,000 rows per CPU-second | 776,398-829,417 | met |
| 5 B rows of 16 values | An hour | 2.7 M rows/s for 11 s, so 30 minutes | met, by multiplying up |
| Training, 200 stored values | 100,000 labels per CPU-second, and twice DuckDB | 81,011-103,724; on DuckDB's files, at best five sixths of DuckDB | **missed** |
| Training, the standard manifest | 25,000 labels per CPU-second | 76,746-82,088 | met |
| Ten times the rows to load or train on | Flat memory, at most tenfold time | Up to twice the memory, in 2-4 times the time | memory **missed**, time met |

These are from one run each, on separate virtual machines with TLS. Their commits and conditions are under
[scaling](scaling.md).

| What | Target | Measured | |
|---|---|---|---|
| 40 M borrowers at the full rates for 30 minutes on 48 cores, through a power loss | p99 15 ms | 11.1 ms; 9 misses in 72 M | met, with **only five events of history a borrower** |
| A backfill of 2 B rows meanwhile | 20 minutes | 10 min 19 s, in which four in ten spans of 5 s had a p99 over 15 ms | met |
| 24 machines of 8 cores | 400,000 requests/s and 3 M events/s | Both, at a p99 of 10.6 ms with no miss | met |
| Scaling from 3 to 6, 12 and 24 machines | 80% efficiency | 101, 62 and 66% by the nodes' CPU; 94, 55 and 53% by the machines' | **missed** from 12 |

### The standard shape

Every run below is at full size, and starts new processes on the same fresh data. Each command begins
`./furrow bench --node-cores 4 --node-memory 8 --check-every 1000 --warmup 30s`.

| `--rate 40000 --ramp 10s --duration 120s` | p50 ms | p99 ms | p99.9 ms | Misses of 4.8 M | Requests per CPU-second | Freshness p99 ms |
|---|---|---|---|---|---|---|
| Fast machine, three runs | 1.2 | 3.0-3.3 | 8.7-9.3 | 0 | 11,149-11,413 | 61-62 |
| Slow machine, two runs | 2.0-2.2 | 7.4-9.0 | 13-15 | 0 | 6,262-7,083 | 77-84 |
| Its third, while the host withheld CPU | 1,000 | 1,000 | 1,105 | **2.6 M** | 1,699 | 15,237 |

In that third run the nodes were saturated, and the stream fell up to 15 s behind, so scores were stale. It had caught up by the end. Leave
the room that [sizing](../docs/sizing.md) advises. [Overload](overload.md) has what is known of it.

The next runs add `--duration 80s --kill-at 10s --restart-at 20s --nightly-at 45s --train 300000 --train-at 50s`.

| | p50 ms | p99 ms | p99.9 ms | Misses of 3.2 M | Requests per CPU-second | Freshness p99 ms |
|---|---|---|---|---|---|---|
| Fast machine, three runs | 1.2 | 4.7-5.2 | 9.9-12.7 | 0 | 9,190-9,616 | 71-84 |
| Slow machine, three runs | 2.1-2.2 | 10.9-20.7 | 22-83 | 0 | 5,733-5,878 | 101-300 |

With a node frozen in place of all that, one run of 30 s had a p99 of 5.4 ms and no miss, and freshness at p99 was 1.3 s.

### Other shapes

The same command with `--ramp 10s`, and 30 s measured, or 40 s for `hot`. That is short: compilers are still at work, and few merges happen. No request missed.

| | Runs | p50 ms | p99 ms | p99.9 ms | Requests per CPU-second |
|---|---|---|---|---|---|
| `--shape stored --rate 40000` | 9 | 1.0-1.1 | 1.7-1.8 | 2.4-3.1 | 30,464-40,198 |
| The same with `--json-answers`, as other clients get them | 1 | 1.1 | 1.8 | 4.0 | 27,338 |
| `--shape stored --rate 80000` | 3 | 0.9 | 2.1-3.5 | 4.6-6.4 | 43,991-49,387 |
| `--shape hot --rate 40000` | 3 | 1.5-1.6 | 6.1-7.8 | 10.4-12.5 | 7,445-8,312 |

`standard` and `hot` use the [windows that nodes remember](stored-reads.md) for often-scored borrowers.

| From a cold start, with no scoring | Runs | Rows/s | Rows per CPU-second |
|---|---|---|---|
| `--shape load`: 30 M rows of one value | 3 | 7.3-8.0 M | 776,398-829,417 |
| `--shape load --values 16` | 3 | 2.7-2.8 M | 291,290-296,238 |
| `--shape stored --train 10000000` | 3 | 660,000-809,000 | 81,011-103,724 |
| `--train 5000000` | 3 | 684,000-710,000 | 76,746-82,088 |

### Peers

![Requests per CPU-second for 200 stored values](figures/stored.svg)

A request returns one borrower's 200 latest values, with Zipf keys. Redis ran bare on one core of the fast machine, saturated by
its clients, three times. It held fewer borrowers than Furrow's million, with no history, copies, tokens or log of
decisions. Feast's own server, which would stand in front of it, is not counted.

| Redis | Requests per CPU-second |
|---|---|
| `HMGET` on the hashes that Feast 0.59 writes | 9,371-9,657 |
| The same with `hash-max-listpack-entries 0`, at twice the memory | 45,415-46,062 |

`MGET` of ten packed values, a layout that Feast can't read, did over twice the tuned figure on another machine.

![Labels per CPU-second in training](figures/training.svg)

DuckDB's `ASOF JOIN` and Furrow (`bbeec5f`) took turns on the same files, three times: ten tables with 25 rows of 20 values for each of 50,000
borrowers. DuckDB did 63,300-70,100 labels per CPU-second. Furrow's nodes did 35,300-35,900 on their first million labels and 51,700-57,600 on
their second, and the command took another 14-15 CPU-seconds a million to write Parquet. [Training sets](training-sets.md) has the profile.
