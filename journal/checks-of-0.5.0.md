# Checks on the way to 0.5.0

## The promise check

A tester (a model) who wrote none of the code recorded 1.01 M calls to `3db9f89a` under faults, with erasures, retention, change feeds, canaries, splits and drains. No row was lost and no value wrong.
It did not judge wrong clocks, zones, overload, the archive, upgrades, monitors, access or the clients. It has not been run on the fixes.

| Seed | Verdict |
|---|---|
| 9101 | Failed: not healed in 120 s, on overloaded cores |
| 9102 | Ended by a bug in the workload |
| 9103 | Failed: bug 758, and an error in the oracle |
| 9104 | Failed: bug 758 |
| 9105 | Passed, with a restore |
| 9106 | Failed: bug 794 |
| 9107 | Failed by an error in the checker. The record passed once that was corrected. |
| 9108 | Failed only on 400s that the mix of workloads rightly caused |

The last check of 0.4.0, on `3d227975`, failed in all three runs. None reported a wrong value.

| Seed | Failure | Likely cause, not proved |
|---|---|---|
| 506 | `purged`, with a decision's reference left in `recent-calls` | Bug 773 |
| 507, 508 | A load was refused for its row count, and 401 and 709 answers were `degraded` without an erasure. | Bug 794 |
| 507 | Two promotions were refused for lag. | Unknown |

## Upgrading

0.4.0's own `furrow faults local --nodes 3 --kinds UPGRADE --faults 6 --ease 3 --ballast 0 --seed 9201` passed, with `6f7e7e75` as the next build.

## What the fixes cost

[The main job](../docs/figures.md#the-main-job), by turns on an idle machine. No run had a miss or a wrong answer. Later fixes, which also touch scoring and ingest, are not timed.

| Build | Requests per CPU-second | p99, ms |
|---|---|---|
| `3db9f89a` | 2,708, 2,602, 2,796 | 4.2, 81, 21 |
| `07aa17bd` | 2,722, 2,580, 2,402 | 4.8, 21, 126 |

The median is 5% lower, and the ranges overlap.
