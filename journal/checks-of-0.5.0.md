# Checks on the way to 0.5.0

## The promise check

A tester (a model) who wrote none of the code recorded 1.01 M calls to `3db9f89a` under faults, with erasures, retention, change feeds, canaries, splits and drains. No row was lost and no value wrong.
It did not judge wrong clocks, zones, overload, the archive, upgrades, monitors, access or the clients.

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

Another tester (a model) recorded 655,000 calls to `f8ac3279`, mostly with two clusters on six cores. No judged record had a lost write or an unmarked wrong value. It judged about half of the promises, with no power cuts, failing disks or gray links.
Its checker was wrong in three places, by this release's rules. A second reader found each change as strict, and 38 planted lies were caught.

| Seed | Verdict |
|---|---|
| 7701 | Failed: not healed in 120 s, on saturated cores; and the checker did not know the mark past a gap |
| 7702 | Failed: the checker did not confirm its restore |
| 7703 | Failed: the checker's entity 0 lacked `whole_deletions` |
| 7704 to 7707 | Passed, with zones, access, monitors, a restore, the archive, splits and change feeds |
| `furrow faults local --archive --seed 51 --faults 9` | Failed: [a deadlock](bugs/1100-restarted-node-deadlocks.md) |
| `furrow faults local --erasures --seed 36` | No verdict: ended for time at fault 17 of 30 |
| Two fuzzers of values, 7710 to 7721 and 7730 | Passed |

A third tester (a model) recorded 1.53 M calls to `52812c8f`, mostly with two clusters on eight cores. No row was lost and no value wrong. It judged about 70 promises, and not zones, overload, a recovery from one disk, upgrades, S3, change feeds or sign-on.
It caught 33 planted lies. A second reader found its checker looser on lag under `keyed_by_entity`, where `lag_ms` then included other partitions'. It also adds two kinds of fault, and two writers to one workload.

| Seed | Verdict |
|---|---|
| 12001 to 12003, 12006, 12008, 12009 | Passed, with gray links, a wild clock, partitions, drains, erasures, and splits under power cuts |
| 12004, 12005 | Failed by errors in the checker. Both records passed once those were corrected. |
| 12007, with hung, full and failing disks | Failed 147 checks of marks, since the checker did not know that rule of `lag_ms`. It was not judged again. |
| `furrow faults local --archive --seed 51 --faults 9` | Failed: `nightly` and the last scrub timed out |
| `--erasures --seed 12010`, five faults at a light load | Failed: `nightly` timed out |
| `--governance --seed 12011`, likewise | Passed |
| Seeds 51 and 12010 again, [four runs](bugs/1201-nightly-starves-and-piles-up.md) on later builds | All failed in the same way |

A fourth tester (a model) restored that checker's strictness, and recorded 1.6 M calls to `ae0763ec`, with up to three clusters on eight cores. Eight of the nine runs failed. None showed a lost write or a wrong value, and 32 planted lies were caught.
It did not judge upgrades, a recovery from one disk, overload, S3, sign-on, monitors or the clients. **The pass was not repeated after the last fixes.**

| Seed | Verdict |
|---|---|
| 14001, 14002, 14004, 14006 to 14009 | Failed on 149 marks with no lagging partition to explain them. The checker asked three entities, where lag is kept for each shard; that is the likely cause. In 14001 an emptied node had also not healed in 120 s. |
| 14003 | Passed |
| 14005 | Failed, unexplained: with days sped up, a batch view 28 h old had a `lag_ms` of 48.6 h |
| 14011, 14012, two short runs that ask about 300 entities | Passed. No second reader saw that change. |
| 14021, its own mix of change feeds, splits and erasures | Failed on 36 values of a `keyed_by_row` view and 86 repeated reads. The samples look like errors of its oracle; not confirmed. |

[1201](bugs/1201-nightly-starves-and-piles-up.md) has the later runs of `furrow faults local`: seed 12010 passed twice, and 51 failed twice.

On a machine overloaded over fivefold, `e3ed8ea3` failed `ShortMixTest` and `RollingUpgradeTest` for pauses and refusals, and the latter also for a `nightly` that took minutes.
It failed `WideWorkloadTest` because `GapCheck` held a gap's first close against its second opening. That record passed once the check was corrected.
Under a like load, `168ab84a` failed `ShortMixTest` for eight scores that lagged over 5 s in a kill, and `RollingUpgradeTest` for `nightly`.

The last check of 0.4.0 (bug 810), on `3d227975`, failed in all three runs. None reported a wrong value.

| Seed | Failure | Likely cause, not proved |
|---|---|---|
| 506 | `purged`, with a decision's reference left in `recent-calls` | Bug 773 |
| 507, 508 | A load was refused for its row count, and 401 and 709 answers were `degraded` without an erasure. | Bug 794 |
| 507 | Two promotions were refused for lag. | Unknown |

## Upgrading

0.4.0's own `furrow faults local --nodes 3 --kinds UPGRADE --faults 6 --ease 3 --ballast 0 --seed 9201` passed, with `6f7e7e75` as the next build, seed 9202 with `f8ac3279`, and seed 9203 with `52812c8f`.
Seed 9204, with `ae0763ec`, failed 116 checks of gaps. Those that it printed were marks after the finish, from when a gap also marks `max_future` past its end. This release's checker passes that record.

A tester (a model) went from 0.4.0 to `ae0763ec`, back, and forward again.

| Seed | Verdict |
|---|---|
| 1420, under load | Failed only because a gate had too few requests. No row was lost, no replay changed, and four restores were right. |
| 1421, a random history | Failed: 11 of 2,580 answers, all of views with a retention, became 410 or `_gone`. A late step of the horizon is likely; not confirmed. |

## What the fixes cost

[The main job](figures-of-0.6.0.md#what-left-the-page), by turns on an idle machine. No run had a miss or a wrong answer. Later fixes, which also touch scoring and ingest, are not timed.

| Build | Requests per CPU-second | p99, ms |
|---|---|---|
| `3db9f89a` | 2,708, 2,602, 2,796 | 4.2, 81, 21 |
| `07aa17bd` | 2,722, 2,580, 2,402 | 4.8, 21, 126 |

The median is 5% lower, and the ranges overlap.

`furrow bench --borrowers 20000 --rate 10000 --warmup 40s --ramp 30s --duration 25s --node-cores 6 --node-memory 12`, by turns. The first pair had a busy host. The median is a third lower.

| Build | Requests per CPU-second | p99, ms |
|---|---|---|
| `3db9f89a` | 2,561, 3,713, 3,638 | 56, 6.3, 6.7 |
| `52812c8f` | 2,213, 2,467, 2,450 | 6.5, 7.9, 6.7 |
| `3db9f89a`, again; a busy host in the last | 3,568, 3,514, 1,653 | 7.1, 8.2, 39 |
| `ae0763ec`; a busy host in the first | 2,239, 2,369, 2,487 | 14, 7.0, 6.8 |
