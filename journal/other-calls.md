# Everything but the main job

## The problem

The benchmark covers scoring, loads and training. Nothing said whether another call was slow, or grew badly with its input. So we
timed each at two sizes with `experiments/other-calls`, at `442b06b`. [The last figures](#recovery-disk-and-growth) now come from
[a second round](#again-on-quiet-cores), which is the last section here.

The machine's 32 cores were shared with other builds and benchmarks, at load averages from 17 to 135. That was the largest effect
that we saw. The same import of two million events took 13.6 s and 14.5 s at loads near 100, and 3.4 s at 17. We first blamed the
one borrower who had half of them, and profiled a node for nothing.

## The worst gap is still there

No call grew faster than its input. The worst ratio is the command line's start: `furrow read` takes a thousand times as long as
the request that it sends. Of 357 ms in one quiet run, about 230 went on the JVM, picocli and Jackson, and 120 on starting Netty
and the request itself. The launcher already keeps an archive of classes. We tried to better it, nine alternating runs each:

| `furrow read` | Least ms | Median ms |
|---|---|---|
| The launcher as it is | 396 | 777 |
| Its `java` command, without the script | 417 | 845 |
| The same without `--add-opens`, which we thought spoiled the archive | 462 | 710 |
| JDK 25's ahead-of-time cache in place of the archive | 401 | 782 |
| Both | 379 | 695 |

The first two rows differ only by noise, and by as much as the others do. The cache is twice the size and takes 4.6 s to make, so
we changed nothing. A real gain needs a native image or a resident process, and neither was tried.

One fault turned up. A holdout of 250,000 labels is within the limit on rows but over that on bytes, and the refusal did not say how
many would fit. Now it does.

## Catching up

The benchmark can't hold its stream back, so a second source read a topic that already held 36 M events, which is 20 minutes at
30,000 a second. The scored models did not use that source, and it had no views. So this measures the rate and the harm to
scoring, but not a model's return from `stale`. Scoring ran at 4,000 requests/s, with 30,000 live events/s besides.

| Load average | Seconds | Nodes' CPU-s, scoring included | Scoring's p99 in each 5 s | Misses |
|---|---|---|---|---|
| 110 | 49.8 | 304 | 19-48 ms | 0 |
| 135 | 41.8 | 379 | 15-1,179 ms | 1,149 |
| 107 | 22.9 | 257 | 11-21 ms | 0 |

The second began when the driver had run for only 20 s, and its p99 was already over 500 ms. The third had the same nodes and
driver, a minute warmer. Before the first, with no catching up, p99 was 19-150 ms. So these runs don't show whether scoring holds.

The first benchmark run, with one catching up and one rebuild, had none wrong of 1,201 answers. We stopped the second's cluster
by mistake while its answers were being checked, so it has no verdict.

## Memory at ten times the rows

We sampled private memory (`RssAnon`), since mapped files would swamp the total. It rose by a third to a half for an import of ten times
the rows, and doubled in the command for a training set. A JVM with room to spare collects late, so this is an upper bound on what is
needed. It shows that memory is far from proportional, but not that it is flat.

## Peers

Redis was pinned to one core that other work also used. Its rates per CPU-second are usable, but its latencies are not: at half
load, its p99 ran from 6 ms to 5 s.

## The last comparison with the baseline

We chose to start cold nodes at the full 40,000 requests/s, since `baseline` has no `--ramp`. That was a poor choice: both versions
collapsed in all three runs, so the runs rank nothing. They do show that a collapse does not heal while the load lasts. For 55 s the
nodes stayed saturated, at 218-236 CPU-seconds in the last 20 on 12 cores, refusing every score and still not keeping up with the stream.
`6268d1e` refuses before it evaluates, and that was not enough. We have no profile of this state. Two later runs held
the rate, but they differed in three ways at once: a ramp, a faster machine, and 30% of the data.

At 10,000 requests/s, CPU per request doubled for both versions between the first pair and the third, on identical data. The
broker's and the driver's rose too. We take it for the host's other tenants, but did not prove it.

## Runs that failed

- Two of the three runs with `--kill-at` did not start. They came within 30 s of the end of the first, and the killed node's ports were reported
  as in use. The next run started. We did not find out what held them.
- A trial round at `d45807d`, one run each, gave: `stored` 15,862 requests per CPU-second; `deep` 4,197; `hot` p99 7.3 ms for that
  borrower; p99 3.4 ms through a node's death and 6.4 ms during the nightly job and training; `load` 483,481 rows per CPU-second;
  training 37,779 on `stored` and 27,064 on `standard`.

## Again, on quiet cores

At `9251d3c`, 20 cores were kept for these runs, while builds and tests had the other 12 and shared the disk. Most commands took a
third to a half of their earlier time. We put that down to the machine, as we did not run the old commit beside it.

### Catching up is fast, and scoring feels it

Three nodes of 4 cores took 40,000 requests/s, 300,000 events/s and the backfill. The backlog was 18 M events, where 20 minutes would be
360 M: we had 12 GB of disk. So few merges of the backlog fell into the measured time, and a return from `stale` is still not measured.
The first run, with 300,000 borrowers, outgrew that disk and we stopped it. Its one 5 s of catching up had a p99 of 15.6 ms. The
others had 100,000 borrowers.

A reader that is behind never rests, and p99 rose past the 15 ms that we allow during other background work. That is now the worst gap. We
tried resting for 15 ms after each round while behind (`resting-reader.patch`). The runs are in order; only the last three took turns.

| Reader | Seconds | M events/s | p99 in the 5 s before, ms | In each 5 s of catching up | Freshness p99 of the run, ms |
|---|---|---|---|---|---|
| As it is | 8.9 | 2.0 | 6.1 | 24.8, 18.3 | 99 |
| As it is | 7.3 | 2.5 | 5.3 | 14.1, 11.1 | 106 |
| As it is | 7.4 | 2.4 | 6.7 | 20.0, 12.8 | 114 |
| Resting | 11.2 | 1.6 | 4.3 | 11.9, 9.7, 9.4 | 86 |
| Resting | 10.8 | 1.7 | 5.7 | 9.6, 10.1, 7.3 | 88 |
| As it is | 8.9 | 2.0 | 8.0 | 19.7, 22.8 | 127 |
| Resting | 12.9 | 1.4 | 5.7 | 19.3, 10.1, 9.9 | 98 |

No run had a miss, or a wrong answer among 1,403. **We did not keep the rest,** though it met both limits in two runs of three. A topic whose live
rate takes over half of its reader's time would never catch up once behind. And when the scored source is the one that lags, scores are
refused, so resting would only make the outage half as long again. A safe version would rest only while the node answers scores and the
backlog shrinks. It was not built.

### Rebuilding

A node was killed, wiped and started at once, under the same traffic. The rate is the segments that it had, over the time from the command
until it was ready. An empty node of this size needs about 4.5 s of that, so the rate grows with the data.

| Borrowers | MB | Seconds | MB/s | Worst p99 in 5 s, ms | Misses | Wrong |
|---|---|---|---|---|---|---|
| 100,000 | 776 | 6.2 | 125 | 8.6 | 0 | 0 of 1,403 |
| 300,000 | 1,815 | 7.4 | 245 | 9.6 | 0 | 0 of 802 |
| 300,000 | 1,820 | 7.4 | 246 | 9.3 | 0 | 0 of 802 |
| 300,000 | 1,848 | 7.9 | 234 | 10.1 | 0 | 0 of 802 |

### Memory levels off

The command's memory again rose by a half for ten times the import, and doubled for ten times the labels. We guessed that it was the young
generation being touched, and that a small one would flatten it. That was wrong: the large import took twice as much.

| The command's peak private MiB, one run each | Import, 1.9 M | 19 M | Training, 50,000 | 500,000 |
|---|---|---|---|---|
| As it is | 710 | 1,052 | 445-459 | 926-934 |
| `-Xmn96m` | 420 | 2,119 | 425-461 | 731-881 |
| `-Xmx256m`, on busy cores | 382 | 627 | 424-454 | 549-613 |

Both commands finish in a heap of 256 MiB, so much of the rest is garbage not yet collected. We then went to a hundred times the rows, on
one node and the busy cores:

| Rows | Import: seconds | Command, MiB | Node, MiB | Training: seconds | Command, MiB | Node, MiB |
|---|---|---|---|---|---|---|
| As above | 2.3 | 700 | 412 | 3.2-4.0 | 443-466 | 590-785 |
| Ten times | 4.8 | 1,028 | 732 | 22.9-23.1 | 893-902 | 879-907 |
| A hundred times | 37.2 | 1,130 | 1,057 | 253.9 | 1,125 | 970 |

The second tenfold step cost the command a tenth to a quarter more, and the importing node 44% more. So memory is not flat, but it grows
ever more slowly, and we changed nothing. Training's last step took 11 times as long, for 9.6-9.9 times the node's CPU.

The first measure of disk, `deep` with 500 borrowers, found no segments at all: the import still fitted the memory tables. We used 2,000.

## Recovery, disk and growth

Commit `9251d3c`, on [the fast machine](baseline.md#against-the-targets-with-the-data-in-memory). The drivers are in
[`experiments/other-calls`](../experiments/other-calls/README.md).
Catching up and rebuilding ran under `standard`'s full traffic: 40,000 requests/s, 300,000 events/s and a backfill. Their p99 is of the worst 5 s.

| What | Conditions | Result |
|---|---|---|
| Catching up | 18 M events in Kafka, which is a minute's worth, for a source that no model reads; 100,000 borrowers; four runs | 7.3-8.9 s, so 2.0-2.5 M events/s besides the live ones. No miss; p99 14-25 ms. |
| Rebuilding a wiped node | 300,000 borrowers; from the command that starts it until it is ready; three runs | 1.8 GB in 7.4-7.9 s, so 234-246 MB/s. No miss; p99 9.3-10.1 ms. |
| Starting three nodes | Until all are ready; three runs | Empty and sized for 2 GiB, 3.4-3.5 s. With 3.3-3.4 GB each, 7.5-8.2 s. |
| Disk, busy borrowers | `deep` with 2,000 borrowers, once imported; nine fields and a numeric id | 15.2 bytes an event and copy, and 6.9 of checkpoints |
| Disk, all borrowers | `standard` with 300,000, likewise | 16.6 bytes, and 5.1 of checkpoints. In both, a node also held 1.1 GB of log. |
| Reading 200 aggregates | 648 events a day; the median of 2,000 reads, twelve times by turns | 30 days of history, 0.30-0.38 ms. 300 days, 0.32-0.38 ms. |

| Three nodes sized for 2 GiB, not pinned | Runs | Seconds | Nodes' CPU-s | Peak private MiB, command | The same, a node |
|---|---|---|---|---|---|
| `furrow import`, 1.9 M events | 3 | 2.3-2.5 | 12-14 | 681-723 | 393-409 |
| 19 M | 3 | 5.0-5.7 | 32-36 | 1,030-1,053 | 750-755 |
| 194 M, on one node and busy cores | 1 | 37 | 71 | 1,130 | 1,057 |
| `furrow training-set`, 50,000 labels of 200 aggregates | 6 | 1.9-2.5 | 9-19 | 435-482 | 792-861 |
| 500,000 | 6 | 7.4-8.0 | 84-92 | 920-936 | 799-875 |
| 5 M, on one node and busy cores | 1 | 254 | 755 | 1,125 | 970 |

## Every other call

The same commit and cores, with four nodes sized for 2 GiB, 2,000 aggregates and 2 M events. Calls are sent one at a time from
Python, whose own time is included. A range is over the medians of three new clusters; for scores, of 4,000 calls on each node.

| Score of 200 aggregates, ms | On a node with the shard | Forwarded |
|---|---|---|
| Linear | 0.11-0.17 | 0.32-0.36 |
| ONNX, 300 trees of XGBoost | 0.10-0.12 | 0.31-0.34 |
| Linear, over TLS | 0.12-0.15 | 0.34-0.38 |
| ONNX, over TLS | 0.11-0.13 | 0.36-0.38 |

| Median | Small | Large |
|---|---|---|
| `/v1/read` of 1, 200 and 2,000 features | Over 50 events: 0.3-0.4, 0.4-0.5 and 1.4-1.5 ms | Over a million: 0.3-0.4, 1.1-1.8 and 2.1-2.7 ms |
| `/v1/history` | 50 rows: 0.4-0.5 ms | 10,000 rows: 18-23 ms. 100,000: 156-157 ms |
| `furrow apply`, with the backfill | 20 features: 0.42-0.44 s | 2,000 features: 0.52-0.61 s |
| `furrow gate run`, for AUC | 1,000 labels: 0.84-0.93 s | 100,000 labels: 1.4-1.6 s |
| `furrow history` | 50 rows: 0.26-0.31 s | 10,000 rows: 0.39-0.43 s |
| `furrow read`, `score`, `status`, `catalog`, `decisions` | 0.27-0.36 s | |

Most of a command's time is its JVM's start. A script that makes many calls should use a [client](../docs/guides/python.md).
