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

The aim was twice the baseline at a p99 of 5 ms, on the way to 10,000. Neither half of it was met at `d0f488d9`.
