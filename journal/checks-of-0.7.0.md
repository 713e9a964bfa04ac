# The checks on the way to 0.7.0

Testers and second readers were models. From about the time that the first fixes were merged, the machine's host withheld 30 to 50% of its CPU, so no time here says much.
`checks/` has the changes to outside scripts and checkers as patches, and `new-finds.patch` adds the scripts of the finds below.

## Testers

| Part | Finds | Still open |
|---|---|---|
| The core, with a record under faults | 7: an added feature read as a plain null, a monitor blamed a rival's lag, two holes between loads stopped scores, the archive's absence stopped scores and a rollback, and a revert gave 410 | None |
| Clients and connectors | 7: `renamed` with both names, three ways in which Python and Spark turned values into nulls, a staged batch that erased later values, a resumed load that was published in part, and a retry's counts | None |
| The operator's tools | 4: a restore from before a leap of time lost a row, a split and a shared topic kept a purged key, and a truncated view gave 410 | None |
| The fixes to values, gates, decisions and going back | 5, of which the fixes had caused four: a shift on one pair, a group that dropped out, a retired stream's past, a mixed cluster's outage, and a value in a monitor's action | None |
| The fixes to the archive and exports | 4: a relation over a spent reader, a recovery from before a leap, a key that starts with a dot, and a killed export's new folder | The recovery. pandas still takes that folder for empty, which the guide now says. |

**No new tester has yet tried to break** the fixes to change feeds, erasure, the ways in, or the limits of load, nor those that answered the last two testers. The fixes to erasure and the ways in, and most of those to change feeds and exports,
have tests that were only seen to pass. A tester ran 24 of their scripts again, which had failed on 0.6.0. Of those, 22 passed at once. `ops-1` passed at its second run, after a control got 401, probably from another cluster on its port.
`7U-export-loses-a-shard` passed only as a looser copy, with 110 s for 30 and one attempt for six, so it is still to be run as it stands. It also takes the mark of an unfinished export for Parquet.

These scripts of change feeds were not run after their fixes: `7F` 4, 8, 11, 12, 14 and the last case of 9, `7D-mariadb` and `7B-filtered-snapshot`. No real MySQL or MariaDB was run.
They were run later, with MySQL 8.4, and three failed: [1983](bugs/1983-mysql-stays-stale.md), [1986](bugs/1986-another-publications-heartbeat.md) and [1987](bugs/1987-clock-leaps-in-a-backlog.md). Those are fixed. The script of the XA rollback was not run again, and must still fail, since it has the old query.

### Leads

- A change feed lagged by 3 to 4 s for a snapshot of 0.2 s. Compare that with 0.6.0 on a quiet machine.
- A champion's dead feed may now block its replacement under `max_drop` or `max_shift`.
- Rows that are posted before their producers name an added field sum as a plain 0.
- A restore with `--at` may revive a shorter retention, and ignores a later `retired` or change of team. Restoring an instant of level 5 raises the level at once.
- A retired keyed topic that is read beside a live stream with one lagging partition may miss a mark.
- `renamed` ignores an alias that is another column's name. Python does not retry a proxy's 502 or 504.
- 0.6.0's Python client writes an export's cursor, which has a key, into the Parquet files' metadata.
- `register` refused an `XGBClassifier` of one tree that was fitted on two rows.
- Taking the compiler's niceness out may have made `stale-loop` worse. It went stale on both releases.

## The promise check

| Seed | Build | Workloads and faults | Calls | Verdict |
|---|---|---|---|---|
| 81001 | 0.6.0's code | `one`, `broker`, `kill_all`, `pause`, `partition`, `shards` | 73,818 | Passed |
| 81002 | The same | Power cuts, `nightly`, `one`, `split`, a restore | 75,024 | **Failed:** faults of `7P` that are since fixed, and five lagging reads on full cores, untraced |
| 82001 | The same | The new `lifetimes.py`, with the archive away | 15,586 | **Failed:** a purge without the archive stopped scores |
| 82002 | | Kills, pauses, a split | 10,385 | **Failed,** as its oracle lacked `conflicting`. The record then passed. |
| 82003 | | Those, a wipe, `kill_all`, the archive away | 20,376 | **Failed** as 82001, and by an error of the checker |
| 82004 | | Kills, pauses, a stop, a wipe, `kill_all`, a split | 18,419 | Passed |
| 82005 | | The archive away | 16,820 | **Failed** as 82001, and for a hole under `ago` |
| 82006 | | None | 16,533 | Passed |
| 82007 | | Kills, pauses, a stop, wipes, `kill_all` | 24,000 | Passed |
| 82008 | | Kills, stops, a pause, a split, the archive away | 17,347 | **Failed** as 82001 |
| 79101 | `4edaf33e9` | `changes`: `broker`, `kill_all`, `one` | 28,866 | **Failed:** 91 reads lagged without a fault, by up to 7.6 s after a snapshot. No value was wrong. |
| 79102 | The same | `core`, `entities`: `pause`, `kill_all`, `one` | 57,170 | Passed |
| 79103 | The same | `changes`: `one` | 17,998 | **Failed:** 26 such reads, by up to 5.7 s |

The last three ran with `promises-feed-marks.patch`. Its second reader found it looser in one way, which the new rule needs: a value may be marked beside a snapshot or `TRUNCATE`. The checks of values are unchanged.
The lag was [traced and cut](bugs/1988-lag-after-a-snapshot.md) later.

## Tests and checks that changed

| What | Second reading |
|---|---|
| `7O-going-back-cannot-read-spills` reads a restored cluster at its backup's instant | As strict. 0.5.0 alone gives `not_available` for the present too. |
| `BatchThreadsTest`, `CompleteAndCurrentTest`, `PlacerTest`, `BackgroundTest`, `NamedKeysTest` | Stricter, or as strict |
| The fault workload repeats a call that got `expired` | Slightly looser. It still records each attempt. |
| `GateTest`, `ReportTest`, `FreshOrMarkedTest`, `DatabaseModelTest`, `HeavyScoresTest`, `test_streams.py` and the boosters' tests | They expect the new rules. `DatabaseModelTest` allows a mark during a reset. |
| `SlowNodesTest` has 10 to 19 trials, for 4 | It follows the new limit on a rest. |
| `GovernorTest` lost its test of the compiler's niceness, and `SpoolTest` that of overflow files | Both went with their code. `LateEntriesTest` checks that only late entries reach the disk. |
| `AwkwardCallersTest` takes a 503 in place of a 409 | **Looser.** It no longer proves that a score is refused as too heavy. |
| `ModelDatabase` gives each of MySQL's changes its own position | **Looser.** It no longer tests the order within one event. |
| `EveryCrossingTest` asks only streams to have read the archive | **Looser** than its first form. Its batch sources never do, and nobody found out why. |

## What the fixes cost

`harrow` ran at 20,000 requests a second, by turns with 0.6.0, alone on a virtual machine of 32 cores, with [the figures' commands](../docs/figures.md#the-main-job). No run had a miss or a wrong answer.

| Commit | Requests per CPU-second | p99, ms | Worst 10 s, ms | The cores' wait for their host, s |
|---|---|---|---|---|
| 0.6.0 | 3,655; 3,197; 3,621 | 5.8; 78; 8.5 | 17; 133; 24 | 23; 176; 85 |
| `d9b3eaccf` | 2,974; 3,527; 3,179 | 408; 10; 146 | 507; 14; 225 | 647; 216; 165 |
| 0.6.0 | 3,879; 3,715; 3,690 | 4.9; 6.2; 5.4 | 12; 23; 8.2 | 1.3; 3.4; 6.9 |
| `4edaf33e9` | 3,935; 3,745; 3,954 | 4.3; 5.8; 4.6 | 5.9; 12; 7.4 | 1.1; 2.7; 1.5 |
| 0.6.0 | 3,702; 3,562; 3,980 | 116; 14; 5.2 | | 22; 400; 1.0 |
| `3bf90f0e4`, with [the tail's cures](tail.md) | 3,828; 3,485; 3,984 | 7.0; 17; 3.7 | | 19; 360; 5.3 |

The first comparison gives 0.88 and the second 1.06, and both follow the host's waits. The two pairs with like, short waits differ by 1.5 and 0.8%, so the fixes together cost nothing that shows.
Upkeep took 42.8 µs of a request for 40.6. No fix was timed by itself, and neither were change feeds, which now read each snapshot twice, or purges, which now read undeclared fields.
The third comparison gives 1.03, and its pairs 1.03, 0.98 and 1.00. The loops' starting over of stalled requests landed after it.

## The whole suite

| Commit | Result |
|---|---|
| `0ab519c88` | **Stopped** after 27 minutes and 22 of 566 jobs, beside other work. `ShortMixTest` and `RollingUpgradeTest` failed on pauses and lag at a load of 150. Four Python cases wanted an unknown category named, which a model's refusal now does again. |
| `4edaf33e9` | **Failed:** 5,244 passed and 5 failed, in 49 minutes, with 30 to 49% of the CPU withheld and a tester beside it. |
| `121751ca3` | 5,348 passed and 3 failed, beside other work at a load of 100. `ShortMixTest` had a pause of 3.0 s and a stale topic; [long yields](bugs/1950-long-yields-starve-the-write-path.md) may have been why. A Python test's port was taken. `OverloadTest` got [no refusal from the door](bugs/1920-refusals-fill-a-round.md). |
| `232472f91` | 5,411 passed and 4 failed, beside other work. `OverloadTest` failed again. Two cases of `ShardCallsTest` still expected the next call to start a race, which an alarm now does. `PeerReportsTest` read a command line that the JDK had cut short, which had also emptied a check of `ReleaseTest`. All four tests were changed. A second reader found `OverloadTest` looser for a node of many loops, and the budget's floor in `ShardCallsTest` looser and its ceiling stricter. Its race had lost its bound in time, which is back, at 8 ms for 5. |

| Of those five | Cause |
|---|---|
| Two of `DebeziumChangesTest` | The product: [a sound snapshot passed for a filtered one](bugs/1707-filtered-snapshot.md). Fixed. |
| `FreshOrMarkedTest` | It promoted a view of three weeks ago, which is now refused. It promotes beside a recent load, and reverts that. |
| `RollingUpgradeTest` | Writes paused for 3.7 s, where 3 are allowed, as the leader stopped. The election alone took 1.3 s. |
| `HeavyMonitorsTest` | A monitor had not run in five minutes. A node that is short of CPU holds refusals and paces monitors. |

The last two are put down to the host. Unchanged, both passed their one run at `afe7711f6` with about a tenth of the CPU withheld. That shows no cause, and neither was compared with 0.6.0 under the same shortage.
`ReleasedFormatsTest` still has no folder of 0.4.0 or 0.6.0, though `GoingBackTest` opens a cluster that the real 0.6.0 wrote.

## The changes since `b2442cb67`

A second reader read every change to an existing test, and ran none. It found none that was loosened to hide a fault. Those that are not listed only gained cases or checks, lost a mark of a known bug, or follow a new name or signature.

| What | Second reading |
|---|---|
| `GovernorTest`'s prompt refusals have twice the capacity for 1.2 times, with the same seeds | **Looser,** by [the door's new rule](idle-misses.md#the-door). A new test gives 1.2 times 4 s to settle, where it had 0.6, and asks for 80% of the capacity, for 90. It has no case of one team. |
| Its almost full cluster must miss nothing, where under 3% could be late and a tenth refused | It expects the new rule, and bounds a wait only by a second. **Its workload is also easier, which the rule does not explain:** three stalls take effect, 1.5 s apart, where eleven came 0.7 s apart. The old pace is back in two tests. It misses 1.3%, within the old bound, but 17% are late, where 3% were allowed, which is marked as a known bug. |
| Its starved stream allows a p99 of a second for the first 5 s | **Looser,** by that rule. It had to be under 25 ms after 3 s, and under 50 ms for the whole run. |
| `FairQueueTest` waits 250 ms after an overload, for 100 | **Looser,** since strain is now paid off over time. |
| `HedgeTest` | As strict, for [the new rule](racing.md). Further calls still add a tenth without refunds, and a new case allows a fifth if all races are prompt. |
| `DatabaseModelTest` catches up with 200 polls between restarts, for 20 | **Looser** in that timing, since a restarted reader [forgets what it held](whole-transactions.md). So it no longer shows progress under frequent restarts. It is stricter on values, which must be of some commit even while the watermark is behind. |
| `MirrorRowsTest` | Stricter, as two known bugs now pass. Its filtered snapshot of MySQL gave way to a case that is still open. [MySQL's fix](bugs/1982-mysql-restore-unseen.md) has only tests of its parts, and a run by hand. |
| `VanishedFieldTest` posts the id 7, for 0 | As strict. The old row would erase a stored value, which is now refused, and `test_left_out.py` checks that. |
| `SalvageTest`, `TopicMishapsTest`, `RestoreSimulationTest` | Stricter. The first has a new known bug, a committed split. The last has a new workload, with four leaps for one. |
| `DebeziumProofTest` takes a snapshot before its `TRUNCATE` | As strict. That closes the gap of the new case before it. |
| `StaffingTest` is gone, `CrewTest` is rewritten, and `ReliefTest` became `PassingOnTest` | They follow [the shared sockets](shared-sockets.md), which replaced their code. `CrewTest` is stricter, but runs only on Linux. The case that judged a backlog by its time is gone. |
| `NettyTransportTest` takes an answer from any serving loop | **Looser,** since a connection no longer has one loop. |
| `promises-unknown-keys.patch` | It is right for `334950a79`, but **not as strict as it could be.** It skips a score if any key that it names and reads was ever erased, where only the card counted. It does not check `unknown_types`, and a score set's flag is still checked only for an unknown card. |

The fault tests whose limits, timing or workload changed are `GovernorTest`, `FairQueueTest`, `DatabaseModelTest` and `RestoreSimulationTest`. No seed changed.

| Seed | Build | Workloads and faults | Calls | Verdict |
|---|---|---|---|---|
| 79101 | With [the lag's fix](bugs/1988-lag-after-a-snapshot.md) | `changes` again | | **Failed** on two degraded values beside a `TRUNCATE`, which the reference allows. No read lagged. |
| 79103 | The same | `changes` again | | Passed |
| 91417 | `af8a0bb58` | `core`, `entities`, `order`: `pause`, `kill_all`, `one`, `flood` | 75,769 | **Failed:** 551 of "unknown_entity is wrong", which the patch removes, since the checker predates `334950a79`. One score lacked its caller's write, to a table that its version does not read. That check was left as it is. |
| 91418 | The same, with the patch | `core`, `entities`, `trials`: `slow`, `kill_all`, `one` | 53,107 | **Failed:** 45 answers of 400, as one key had two entity types, apparently from running `core` with `trials`. There was also one 410 for a purged payer, which is known. |

The tester of the last two, a model, found no bug in the shared loops and the races. All 1,207,685 scores under frozen loops were right and logged, and 5,619 pipelined writes were stored once, in order. It left three leads.

- Under stalls, races logged 6.7% more decisions than callers saw.
- A half-close loses the pending answers.
- No metric counts takeovers.
