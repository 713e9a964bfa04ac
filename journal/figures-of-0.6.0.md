# The runs behind the figures of 0.6.0

Most of [the figures](../docs/figures.md) were still those of 0.4.0, so they were taken again or left the page. Unless a section says otherwise, a virtual machine of 32 AMD EPYC cores ran nothing else.
That page has the commands. No checked answer was wrong. "Waited" is the time for which the machine's cores waited for their host.

## The main job

[The fourth round](fourth-round.md) has the runs at 20,000 requests/s up to `e4290461`. These are the last, by turns, with a fresh set-up for each commit. None had a miss or a caveat, and the cores waited at most 2 s.

| Commit | Per CPU-second | p50, ms | p99, ms | Worst 10 s, ms | µs of upkeep |
|---|---|---|---|---|---|
| `e9776c7f`, the baseline | 2,129; 2,239; 2,213 | 0.83; 0.84; 0.84 | 8.3; 7.3; 7.7 | 14.0; 9.2; 9.8 | 65; 65; 73 |
| `30d0d502` | 3,915; 4,021; 3,945 | 0.95; 0.94; 0.92 | 5.3; 4.4; 4.9 | 10.4; 5.9; 8.7 | 37; 37; 38 |

The medians' ratio is 1.78, where `e4290461` had 1.73. That shows no gain, since the baseline was faster too. The charge for upkeep, which each set-up measures once, was about a quarter lower on both sides.
A request took 89 µs of scoring, 41 of sockets and reads, 20 of applying, 18 of compilers, 17 of Kafka, 15 of peers and logs, and 7 of the registry.

At 40,000 requests/s, `461acd18` ran with plain callers and the Java client by turns, from one set-up. A fixed warm-up of 80 s stood in for `--warm`, and left the compilers 2.4 to 2.8% of the CPU, where that option asks for under 2%.
The cores waited 1 to 8 s in each run.

| Callers | Per CPU-second | p50; p99; worst 10 s, ms | Misses; in the warm-up | Readable at p99, ms | µs of sockets; scoring | Driver's CPU-s; late at p99, ms |
|---|---|---|---|---|---|---|
| Plain | 4,423 | 1.2; 7.8; 9.6 | 0; 4,497 | 151 | 36; 89 | 233; 1.0 |
| | 4,383 | 1.3; 9.5; 16.0 | 0; 317 | 151 | 35; 91 | 238; 1.0 |
| | 4,345 | 1.3; 10.7; 16.4 | 0; 6,018 | 152 | 36; 90 | 236; 1.0 |
| Java | 3,523 | 2.3; 211; 1,000 | 7,685; 14,800 | 175 | 55; 120 | 272; 7.9 |
| | 3,935 | 1.7; 418; 1,000 | 10,912; 11,345 | 244 | 48; 102 | 264; 15.7 |
| | 3,627 | 2.3; 1,000; 1,000 | 17,567; 42,221 | 245 | 54; 114 | 270; 17.1 |

[The baseline](truthful-benchmark.md#the-baseline) answered 1,971 and 1,968 there, at a p99 of 458 and 478 ms, but not by turns with these. The Java client's misses are [unexplained](governor.md); their codes were not kept.

## Fraud

Six nodes had 8,000 requests/s, with a fresh set-up for each commit. Every run had caveats for its memory and for live folds of ordinary borrowers.

| Commit | Per CPU-second | p50; p99; worst 10 s, ms | Misses | Device reads a request | Bytes for a borrower and copy | Waited, s |
|---|---|---|---|---|---|---|
| `e9776c7f` | 636 | 3.3; 71; 139 | 0 | 5.5 | 13,359 | 2 |
| `e4290461` | 1,248 | 1.5; 6.7; 7.4 | 0 | 2.3 | 10,477 | 1 |
| `e9776c7f` | 651 | 3.3; 53; 108 | 0 | 5.5 | 13,279 | 2 |
| `e4290461` | 1,254 | 1.5; 6.4; 7.5 | 0 | 2.3 | 10,483 | 1 |
| `e9776c7f` | 341 | 171; 1,159; 1,180 | 113,457 | 9.0 | 13,372 | 325 |
| `e4290461` | 1,048 | 2.3; 11.1; 16.9 | 0 | 2.3 | 10,434 | 222 |

In the first pair, scoring fell from 696 to 315 µs a request, sockets and reads from 333 to 142, applying from 132 to 41, and upkeep from 125 to 88.

## Under trouble

The aim was three runs of each scenario. Most got one or two, and [the figures](../docs/figures.md#under-trouble) have every one that ended. All had a quick set-up, and those whose caveats were read had 8,300 to 13,000 bytes of memory for a borrower and copy.
The clusters of six nodes had two days of history. The compilers still took 5 to 22% of the nodes' CPU.

**The first round,** at `fcdf4997`, was meant to search for the capacity. A flag that its scenario also set was turned off by being given, which `0bec5dce` has since fixed, so the least capacity of 8,000 was used as it stood.
That was too low for plain callers, whose "overload" is therefore left out of the figures: they held 12,000 requests/s at 11 ms, and at 24,000 had 22,400 answered at 123 ms. `fraud` at three times 2,500 had 244% answered, at 118 ms.
The cores waited at most 1.2% of the time that they ran. The three clusters that restarted did so at the same moment, and the runs ended 59 s later, as their first refusals for lag came.

**The second round,** at `5d1082e8`, had a busy host.

| Step | CPU-seconds run | Waited |
|---|---|---|
| The searches, and overload | 10,417 | 1,824 |
| Sick nodes, neighbours and busy keys | 9,480 | 1,446 |
| The restart and the drain | 4,402 | 337 |
| Overload and neighbours again | 5,456 | 1,212 |

So it does not show whether its worse figures come from the higher rate or from the host. The search for plain callers failed at 15,000 and 12,247, and held 11,067 at the second try and 11,642.
The Java client held no rate that it tried, from 12,000 down to 8,416, so its capacity is only the least that it was given. The restarted nodes began to refuse as `stale` after about 20 s, and answered after 66.

Four runs passed the script's own time limit, and left no figures: both of `sick-node` in the first round (480 s), and `calm` (800 s) and `split` (about 300 s) in the second. Their logs were not read, so a hang is not ruled out.

## The archive

`experiments/archive/year` ran once at `fcdf4997`, on five crowded cores.

| | [Release 0.4.0](archive.md#measurements) | Now |
|---|---|---|
| The disk's mean over days 45-60, and 385-400 | 49.4 and 49.6 MB | 56.3 and 98.0 MB |
| In the archive at the end | 574 MB, in 858 files | 525 MB, in 286 files |

The disk gained a steady 0.12 MB a day, which looked like a regression. **The script was the cause.** Its `-Dfurrow.miniature` has needed the simulation's jar since that left a node's class path, so its tiny loads were too small to leave the disk.
With the jar, `4f5fc558` had 49.4 and 49.6 MB, and 574 MB in 858 files, just as 0.4.0 did. Year-old reads took 96 to 195 ms, and 142 to 285 in the first run.

## The catalog

The benchmark ran once at `fcdf4997` on the same cores, and reached its limit of 1,100 s before it gave a registry member's heap. The image was 53 MiB, and the annex 360 MiB.

## What left the page

The main job of 0.4.0 and 0.5.0 was this command. [The second round](second-round.md) and [the third](third-round.md) have its runs.

```sh
furrow bench --shape harrow --borrowers 3000 --rate 10000 --warmup 45s --ramp 35s --duration 40s \
  --dir three --node-cores 6 --node-memory 12
```

The page ends with links to the other figures that were not taken again. Restoring five years' catalog to three nodes took 0.4.0 88 to 92 s, on shared cores.
