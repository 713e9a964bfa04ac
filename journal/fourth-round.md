# A fourth round on cost

These runs are of the `harrow` shape at 20,000 requests a second, with [the baseline's commands](truthful-benchmark.md#the-baseline), alone on a virtual machine of 32 cores.
Each commit had a fresh set-up, which its three runs shared. No checked answer was wrong.

| Commit | What it has | Requests per CPU-second | p99, ms | By turns with |
|---|---|---|---|---|
| `e9776c7f` | The baseline | 2,024; 1,937; 2,163 | | `07609e43` |
| `07609e43` | The cures for wrong answers | 1,845; 1,924; 2,030 | | The baseline |
| `e9776c7f` | The baseline | 1,986; 1,956; 2,112 | 17.9; 54.0; 7.5 | `f632d1a3` |
| `f632d1a3` | The first speed work | 3,005; 2,891; 2,725 | 7.3; 6.6; 8.7 | The baseline |
| `d0f488d9` | Most of the speed work | 3,262; 3,554; 3,228 | 6.5; 6.3; 7.6 | Itself, with the options below |
| `e9776c7f` | The baseline | 2,223; 2,104; 2,115 | 7.0; 27.1; 7.8 | `482d666e` |
| `482d666e` | The rest of that work | 3,317; 2,929; 3,683 | 7.0; 8.7; 6.5 | The baseline |
| `e9776c7f` | The baseline | 2,112; 2,124; 1,947 | 8.0; 7.9; 20.3 | `e4290461` |
| `e4290461` | A spare loop, and shards that save by turns | 3,670; 3,659; 3,532 | 4.8; 5.3; 5.7 | The baseline |

The cures cost about 5%, which is within the runs' spread. In the baseline's runs with a p99 of 17.9 and 54.0 ms, the host made the machine wait.
The baseline has no spool of decisions. At `07609e43` the spool competed for the page cache, and at `f632d1a3` a fault in the benchmark's limit starved that cache.
Since then the spool's 8 to 12 MiB are locked and lie outside the limit. So part of the step to `d0f488d9` may be the benchmark's repair.

At `d0f488d9` a request took 93 to 110 µs of scoring, 45 to 53 of sockets and reads, 46 of upkeep, 24 to 32 of compilers, 20 of applying, 19 of Kafka, 16 of peers and logs, and 7 of the registry.

Two options were tried on that commit, once each. Neither became the default, since each made the slowest requests slower, and one run does not show a gain of this size.

| Option | Requests per CPU-second | p99, ms |
|---|---|---|
| One event loop for each node | 3,506 | 16.1 |
| Compiling the streams' code early | 3,351 | 8.8 |
| Both | 3,584 | 17.2 |

The aim was twice the baseline at a p99 of 5 ms, on the way to 10,000. `e4290461` has 1.73 times the baseline, and met the p99 in one run of three. Its median request is slower, at 1.0 to 1.1 ms against 0.85 to 0.96.
A request took 91 to 95 µs of scoring, 43 of sockets and reads, 52 of upkeep, 21 of applying, 19 of compilers, 17 of Kafka, 16 of peers and logs, and 7 of the registry. Upkeep had been 45 at `482d666e`, and we did not find why it rose.
Part of the compilers' fall from 28 is work that [now comes before the measured time](spare-loop.md).

## Other shapes

These compare the baseline with `482d666e`, by turns. Two clusters ran side by side on 16 cores each, and each run had a fresh set-up. The shapes that score had
`--warmup 35s --ramp 20s --duration 25s --node-cores 3 --node-memory 8`. Cells are requests or rows per CPU-second, and then the p99 in ms.

| Shape | The baseline | `482d666e` |
|---|---|---|
| `standard --borrowers 200000 --rate 10000` | 2,899; 2,936; 3,043 (5.9; 6.1; 5.9) | 3,605; 3,453; 3,641 (4.9; 5.0; 4.8) |
| `stored --borrowers 200000 --rate 20000` | 8,023; 8,687; 8,355 (4.4; 3.0; 3.1) | 9,248; 9,693; 9,239 (3.1; 3.4; 3.1) |
| `hot --borrowers 200000 --rate 8000` | 2,800; 2,621; 2,935 (5.7; 6.4; 5.7) | 2,883; 2,631; 3,339 (**18.6; 16.9**; 5.1) |
| `deep --borrowers 500 --rate 3000` | 2,035; 2,246; 2,288 (4.0; 3.7; 3.8) | 2,483; 2,648; 2,235 (3.6; 3.2; 3.6) |
| `load --borrowers 500000` | 282,000; 299,000; 302,000 | 280,000; 287,000; 304,000 |
| `standard --borrowers 50000 --train 300000` | 16,300; 16,700; 17,600 | 15,300; 16,800; 18,800 |

`hot` had become worse: its first two runs missed 269 and 2 requests, where the baseline missed none. The compilers took twice the baseline's time in both.
In later runs by turns, beside two other benchmarks, neither that commit nor `d7db594a` missed any. The first answered 2,630, 2,419 and 2,993 at a p99 of 8.5, 16.7 and 9.1 ms, and the second 3,146, 3,275 and 3,293 at 12.0, 7.7 and 9.7.

`fraud` on six nodes at 8,000 requests a second ran by turns at `2fac22eb`. The baseline answered 636, 646 and 621 requests per CPU-second, at a p99 of 80, 68 and 96 ms.
That commit answered 1,106, 1,132 and 1,150, at 7.7, 6.5 and 6.7 ms. Both had the caveat of too much cache. A request took 332 to 349 µs of scoring, 140 of sockets and reads,
111 to 119 of compilers, 88 of upkeep, 60 of peers, 42 of applying, 39 of Kafka and 27 of the registry.
