# A stricter benchmark, and the baseline

**Problem.** The store's path for events and requests is to be rebuilt, and `harrow` would have rewarded a design that only puts work off. It already
flattered the present one:

| It | Now |
|---|---|
| Charged a short run about 40 µs a request for flushes and merges, where a day costs 58 | Events are charged at a whole day's rate |
| Left recent events out of a borrower's 8,000 bytes | They take 280 of them, a real node's share |
| Had only linear models | A third are 200 trees of depth 6, with exact leaves |
| Let `--hot`'s extra cache serve everyone: 10% of requests read the disk, against 85% | There is none, unless `--hot-cache` asks, with a caveat |
| Hid misses in the warm-up | They are a figure and a caveat |
| Said nothing of forwarding, the broker or interrupts | Each is reported beside the main figure |

A small slice still overstates the daily upkeep, which counts against the product.

## A day's rate

| Option | Numbers | Verdict |
|---|---|---|
| Finer steps in the slice's own simulated days | By estimate, 432 flushes of 375 rows would be mostly fixed cost | Not built: it would inflate the baseline |
| A cluster of one shard and 10,000 borrowers, with 280 bytes for each | 58 µs a request, 322 bytes written for an event, 150 live bytes a borrower; it took 98 s | Chosen |

Those numbers are from one run on a busy machine, with 600 borrowers at 2,500 requests/s.

**A wrong guess.** At first the charge was the greater of that rate and what the history's own events cost in upkeep. In the same run this gave
182 µs, against 187 by the old formula, so the stricter benchmark was kinder. Now both are added. That counts the history's four-hourly flushes twice,
about 11 µs by estimate. A second reader then found that the day's rate replaced the run's own even where the run had cost more, so the greater of those two is charged.

## Trees under the cache limit

The limit evicted ONNX Runtime's unpacked library, and nodes were not ready after 150 s. So it is unpacked in `/dev/shm`. Twenty tree models still take a
node about 25 s to start, since each is tried in a child process.

## Against 0.3.0

`f3a394f8` and `5220c06c` ran by turns on one virtual machine of 32 AMD EPYC cores without AVX-512, each with its own benchmark, and the later one with `--tree-models 0`.
The two set-ups ran at once, on 16 cores each.

```sh
furrow bench --shape harrow --borrowers 3000 --dir D --node-cores 6 --node-memory 12 --rate 14000 --warmup 45s --ramp 35s --duration 40s
```

The old formula has `event_upkeep_us_in_the_run` in place of `event_upkeep_us_per_request`. The last column is how long the machine's cores waited for their host's, in a run of 120-150 s.

| In order | Server µs an answer | Per CPU-second, old formula | New formula | p99 ms | Misses of 560,656 | In the warm-up | Reads a request | Waited, s |
|---|---|---|---|---|---|---|---|---|
| `f3a394f8` | 773 | 1,244 | | 1,080 | 155,652 | Not reported | 3.6 | 497 |
| `5220c06c` | 424 | 2,113 | 1,933 | 39 | 0 | 41,901 | 2.5 | 244 |
| `f3a394f8` | | 0 | | | All; the stream was over 30 s behind | Not reported | | 1,158 |
| `5220c06c` | 464 | 1,962 | 1,808 | 37 | 0 | 0 | 2.5 | 202 |
| `f3a394f8` | 544 | 1,657 | | 138 | 0 | Not reported | 2.4 | 234 |
| `5220c06c` | 541 | 1,715 | 1,607 | 159 | 0 | 0 | 2.5 | 256 |

No checked answer was wrong. The runs of 0.3.0 that failed are those in which the host was busiest, so they do not show that it is slower. The last two
had a like host, and are within 1% in server CPU. One build varied by 28%, so a loss of 5% could hide here. Neither build holds 14,000 a second on this machine every time.

So it was repeated with `221b2b2e` on a machine with a quiet host, with `--borrowers 1000 --rate 8000 --warmup 35s --ramp 25s --duration 30s`. Nothing was missed or wrong.

| Three runs each, by turns | Server µs an answer | Per CPU-second, old formula | New formula | p99 ms |
|---|---|---|---|---|
| `f3a394f8` | 483, 484, 469 | 1,659, 1,660, 1,723 | | 8.2, 5.4, 3.7 |
| `221b2b2e` | 504, 449, 480 | 1,611, 1,784, 1,689 | 1,520, 1,659, 1,578 | 4.6, 3.8, 3.7 |

The medians of server CPU are within 1%, which is less than runs vary. The new formula takes about 7% off the figure.

Earlier comparisons of this kind had 600 borrowers at 10,000 a second, with `--warmup 40s --ramp 30s --duration 30s`. In three runs each, `5c72202` answered 1,485-1,595
requests per CPU-second and `7a663c9` 1,439-1,588. The same comparison put `a138a41`, a little earlier, 9% below it.

## The baseline

It is `5220c06c`, at 10,000 requests/s. [A later entry](figures-of-0.6.0.md#what-left-the-page) has the command. This was another machine of the same kind, with a quieter host,
and each set-up ran alone, in 311 and 357 s. No run had a miss, a caveat or a wrong answer.

| Nodes, in order | Per CPU-second | Server µs an answer | p99 ms | Broker µs | Interrupts µs | Events' upkeep in the run, µs | Waited, s |
|---|---|---|---|---|---|---|---|
| 3 | 1,505 | 559 | 75 | 35 | 79 | 29 | 11 |
| 12 | 817 | 1,029 | 13 | 37 | 136 | 32 | 16 |
| 3 | 1,633 | 505 | 20 | 36 | 78 | 26 | 1 |
| 12 | 881 | 940 | 13 | 35 | 136 | 30 | 2 |
| 3 | 1,721 | 473 | 11 | 33 | 74 | 25 | 1 |
| 12 | 776 | 1,093 | 435 | 34 | 145 | 37 | 74 |

- A day's rate is measured once for a set-up, and varies. It came to 77 µs a request for three nodes and 67 for twelve, though both measure it on three. It was 72 in the comparison above.
- The history's upkeep was 57 µs on three nodes and 123 on twelve, whose 48 shards are each a quarter of the size.
- Fixed costs weigh more at a lower rate, so compare a later build at the same one. The highest rate that the baseline holds was not searched for.

## The baseline in detail

The twelve nodes had `--nodes 12 --node-cores 2 --node-memory 6`.

| Median (range) | Three nodes | Twelve nodes |
|---|---|---|
| **Requests per CPU-second** | **1,633** (1,505-1,721) | **817** (776-881) |
| Upkeep in that, µs a request | 140 | 197 |
| Outside it: the broker; interrupts, µs a request | 35; 78 | 35; 136 |
| p50 ms | 1.0 (1.0-1.2) | 1.7 (1.5-2.1) |
| p99 ms | 20 (11-75) | 13 (13-435) |
| Forwarded | None | 75% |
| Device reads a request | 3.0 | 3.2 |
| Bytes written; stored, for each event and copy | 321; 42.5 | 319; 43.5 |
| Bytes cached; of recent events, for each borrower and copy | 5,884; 150 | 4,046; 150 |
| A node's memory tables, MB | 729 | 316 |
