# Checks on the way to 0.6.0

A tester (a model) who wrote none of the product's code made these runs, on a machine of 32 cores that eight others kept busy. Every run is listed, failed ones too.
Unless a row says otherwise, nodes ran without the optimising compiler, to spare the cores. So these runs say nothing about speed.

## What they found

All were found at `9eca426e`, the first three with the real Debezium connector against SQL. `d0f488d9` ended the first two, and asks about three more names. The rest are [known issues](../docs/limits.md).

| Finding | Example |
|---|---|
| **A wrong value:** PostgreSQL's `lsn` is not the order of commits, even for one row. | One transaction inserts row 7. A second inserts it too, which is logged before it waits. The first deletes the row and commits, and then the second commits. SQL had 500, and Furrow a plain 0. |
| **A wrong value:** an id that two rows share for a moment. | Under a deferrable primary key, `SET id = id + 1` renumbers three instalments of one time. SQL had 321, and Furrow a plain 300. |
| **A wrong value:** a column's `DEFAULT` passes for its old value. | Without `REPLICA IDENTITY FULL`, Debezium fills a deletion's `before` with the defaults, so a row that never was is retracted. SQL had 0, and Furrow a plain 20. |
| **An erasure that is not whole:** a table's `id` is named as the erased type. | After `purged`, a branch's history still gave its customer's key. |
| A mistyped second key trains as zeros, unmarked. | `_unknown_entity` concerns only the label's own key, as documented, so the merchant `007` for `7` is not shown. |
| Some marks of a deletion are stored as rows without a question. | `operation`, `operationType`, `header__change_oper`, `cdcOp`, `is_delete` and `meta.deleted` |
| A change feed in JSON can't have a `date` beside a `timestamp`. | One `time_unit` holds for both, so every record is a reject, though it carries its schema. The values are marked. |

The cure for a shared id leaves one case. If one of the two rows is deleted in that transaction, the other can keep the deleted one's values.

## The upgrade from the real 0.5.0

A script starts three nodes of `c1bf624f` with TLS off, an archive and a broker. Clients post events with corrections and retractions, produce to a topic, and score one model over a borrower and another over a borrower, a shop and an `ago`.
The nodes go forward one at a time, all go back, all go forward again, and the upgrade is finished. On the way, nodes of each release are killed, and rebuilt from the other's copies. A split follows the finish.

After each step every node replays earlier scores, explains decisions and builds the same training rows. In the end an oracle that takes rows from what was sent judges 2,500 scores, and four restores must give the old answers:
0.5.0's backup, its archive, a new backup, and on 0.5.0 a backup that the new release took before the finish. With an even seed, rounds pass in seconds, so runs and summaries cross between the releases.

| Commit | Seed | Verdict |
|---|---|---|
| `9eca426e` | 1 | Ended in its set-up: my script promoted before the topic was read. |
| `9eca426e` | 1 | Failed by my error, a wrong field in the search of decisions. The rows, values, replays and restores passed. |
| `74ac1e6a` | 2 | Passed. No decision was missing. A topic whose rows omit an optional field and carry an undeclared name was read as before, up to the finish. |
| `b2d697f7` | 4 | Passed, with 238 files in the archive. One decision was missing, from just before a node of 0.5.0 was killed, as that release allows. |
| `482d666e4` | 8 | Passed. One decision was missing, from while two nodes ran 0.5.0. |
| `a63c69b42` | 81002 | Passed, 204,389 calls. This run used the recorder [below](#the-promises-under-faults), with TLS. Nodes of each release were rebuilt from the other's copies, and one went back. A kill of all and a split followed the finish, and the new release restored 0.5.0's backup. A restart paused writes for at most 2.3 s. |

`ReleasedFormatsTest` now keeps a folder that 0.5.0 wrote, with runs, summaries, spill files and a log. Its first two versions failed by my errors: a variance of 10^34 was saved in another spelling, and the test expected what only an upgrade from before 0.5.0 does.

## The promises under faults

The first kind of run is a black-box recorder with an oracle of its own, whose nodes have network namespaces and, for power cuts, file systems of their own. The second is `furrow faults local`.

| Commit | Seed | Run | Verdict |
|---|---|---|---|
| `d5e439c4` | 71001 | Recorder, with power cuts | Ended at its first fault, since the machine lacked `nft`. |
| `d5e439c4` | 71002 | Recorder, with power cuts in a split, in the nightly job, of all nodes, and with an old disk | Failed 13,402 training rows, since the checker did not know `_unknown_entity`. It now lets that be true only where the score said so, and the same 156,104 calls pass. |
| `d5e439c4` | 7101 | `local --governance`, with `KILL`, `KILL_ALL`, `SLOW_NODE` and `OVERLOAD` | Passed. The flood got 3,813 refusals. |
| `a260a015` | 1 | `GovernanceRunTest`, beside a load average of 200 | Passed, but it does not judge availability. A frozen node paused writes for 21 s there. |
| `58e5f855` | 7102 | `local --erasures`, wide, with `KILL`, `PAUSE`, `KILL_ALL`, `SPLIT`, `SLOW_NODE` and `OVERLOAD` | Passed, with 83,694 scores over several entities. Its flood was never refused, so it was no overload. |
| `d0f488d9` | 71003 | Recorder, with power cuts in a split, in the nightly job, of all nodes, and with an old disk | Passed, 112,469 calls. The split took 80 s to heal on crowded cores. |
| `f81d8bc5` | 7103 | `local --archive --ranged`, wide, on four nodes, with empty, old and slow disks, a drain, and a killed broker; with the optimising compiler | **Failed** in its restore, by an error of the checker, and was stopped there. The workload had redefined a table after the restore point, so the new cluster rightly refused the old token until it was confirmed. The history before the restore passes. The checker now confirms a restore, but only if it redefined such a table since. Restoring a later, quiet instant would have tested less. |
| `482d666e4` | 71004 | Recorder, with power cuts | Stopped unjudged. On three crowded cores a split finished one of four shards in 3.5 minutes. On eight cores it took 17 s. |
| `482d666e4` | 71005 | Recorder, with power cuts | Passed, 129,711 calls. The nodes ignored 30 unreadable checkpoint files. |
| `482d666e4` | 7104 | `local`, with seven kinds of fault | Passed |
| `482d666e4` | 81001 | Recorder, with seven partitions, broken links and kills, on four saturated cores and heaps of 320 MB | **Failed** to heal in 120 s after a kill, and writes paused for 10 s. Primaries moved in a circle, 15 times in 80 s, with no node down or slow. `bc155f96f` answers that. No value was wrong in 128,614 calls. |
| `482d666e4` | 8101 | `local --archive --erasures --ranged`, wide, with five faults on those cores | **Failed** to finish a split in 2 minutes; it took 6, while the registry changed its leader 14 times. No live fold served a read. The 988,576 values, 113 exports and the restore passed. |
| `76f2dfdd7` | 82001 | Recorder, with clocks 6 s and a year off, cuts and freezes | Passed, 99,499 calls. It drew no majority of wrong clocks. |
| `4df56c241` | 82010 | Recorder, with power cuts of all nodes, in a split and in the nightly job, an old disk and two partitions | Passed, 71,655 calls |
| `7917116cd` | 82020 | `local --archive --erasures`, wide, with five faults on four saturated cores | **Failed.** A node that was killed while the archive was away had copies still catching up after 2 minutes, and writes paused for 3.07 s. Primaries still moved 11 times in 80 s. The split ended within a minute. No live fold served a read, for a cause that was not found. The 742,440 values passed. My time limit ended it in its restore, which is unjudged. |

## Values, and the scripts of earlier bugs

| Commit | Seed | Check | Verdict |
|---|---|---|---|
| `9eca426e` | 1 | The real connector in 17 new shapes | **Failed** three, as above. Rolled-back and repeated truncations, `COPY`, erased borrowers, a renamed column, infinite times, NaN, an expired snapshot and compaction in an outage were right or marked. The random transactions failed by my error: their row 0 with only nulls counts as placeholders, as documented, and was marked. |
| `9eca426e` | 2 | Three sessions of random transactions, through kills of a node and of Connect, a split and two snapshots | Passed, for a source and a view, with no mark |
| `9eca426e` | 1 | Imports with shuffled versions and retractions; parts of times in six zones from 1930 to 2370; labels; names; a purge of one key from 11 aggregates, loads, imports and views | **Failed** for the `id` and the second key, as above. The rest passed. |
| `9eca426e` | 1 | Decisions through `kill -9`: of all nodes, of a node that is starting, beside frozen peers and across a split, with inputs of up to 11 KB | Failed by my error, since it read only the first page of the log. |
| `9eca426e` | 2 | The same | Passed: all 20,756 decisions were there once. |
| `74ac1e6a` | 1 | `latest_per`, `slope` and months against a naive oracle, through corrections, patches and summaries | Passed |
| `74ac1e6a` | 7200 to 7215 | The fuzzer of marks | Passed |
| `74ac1e6a` | 7220 | The fuzzer of values, with wide rows | Ended in its set-up: its rows left out fields that it had not called optional. |
| `74ac1e6a` | 7221 | The fuzzer of values, with imports, on three nodes | Passed, 46,457 values |
| `58e5f855` | 7222, 7223 | The same with wide rows over 100 days, and with 100 windows | Passed, 448,413 values |
| `58e5f855` | 7224 | The same with full tails | **Failed** 10 simulated values, by reading through an error of its oracle. It let a load hide an import where an earlier import had replaced that load, against [the rule](../docs/internals/storage.md#simulated-imports). The rows that it lacked fit those five hours in number. |
| `58e5f855`, `c1bf624f` | 7224 | The same, the first with the oracle mended | Passed, but neither got as far as that step. |
| `58e5f855` | 1 | Exports and their versions through loads, patches and reverts; `read_many`; 43 kinds of Arrow column | Passed |
| `b2d697f7` | 7230 | The fuzzer of values | Stopped unjudged, when I saw that **no vector kernel runs without the optimising compiler.** So the runs above say nothing of those. |
| `b2d697f7` | 7231 to 7234 | The same, with that compiler | Passed, but only 13,249 values on starved cores |
| `b2d697f7` | 1 | Sums, extremes and variances around ±2^24, where the vector kernels end, in tails, spills and summaries; with that compiler | Passed, 20,250 values |
| `d0f488d9` | 3 | The real connector in 21 shapes, and random transactions | The first two wrong values are gone. **Failed** three: the `DEFAULT`, and two in which one of two rows with one id is deleted. |
| `d0f488d9` | 4 | Four stops and crashes of Connect amid updates of the same rows | Passed. A repeated change has the same `sequence`. |
| `663fc45cf` | 1 | The real connector in 33 shapes: unlogged changes, shared ids and dates | Ended twice by my error, since partitions had no topics. Then **failed** nine, [as below](#the-heartbeat-that-reports-unlogged-changes). Twelve random series of shared ids passed. |
| `68206c334` | 2 | The same in 38 shapes | Ended once, since PostgreSQL now refuses `SET UNLOGGED`. Then the five wrong values were gone, and 37 passed. It **failed** a transaction that truncates a partitioned table, fills it and truncates one partition: 9,100 for 0. |
| `a63c69b42` | 7224 | The fuzzer of values with full tails, and its oracle mended | Passed, 66,737 values, but on none would the old oracle have differed. |
| `68206c334` | 8203 | The same, made to pile five loads and imports on the same hours | Passed, 9,031 values. On 321 the old oracle differs, and Furrow follows [the documented rules](../docs/internals/storage.md#simulated-imports). So that oracle was wrong, as was supposed of seed 7224. |
| `a63c69b42` | 8201, 8202 | The same with `slope`, `nth_last`, `latest_per` and months, over imports and over 46 days; on one node with the optimising compiler | Passed, 69,357 values |
| `68206c334` | 8300 to 8315 | The fuzzer of marks | Passed |
| `68206c334` | 1 | A purge of keys that are ids of a shop's rows, or in its decisions, on three copies and through a restart | Rows of 13 kinds, histories and exports passed. It **failed** four ways: a refusal's text and the file of recent calls kept the key, one erased second key made a training set of decisions fail whole, and a pending load turned earlier reads into 410. |
| `68206c334` | 5 | 24 XGBoost boosters with codes for null | **Two were served with other scores,** as the limits allow: their code lay among the values of a column that also had nulls. None was refused for nothing. |
| `7917116cd` | 1 | The purge again | No file or answer had the key. It still **failed** the pending load, and a training set of decisions is refused if the erased key was a numeric input. |
| `7917116cd` | 3 | The real connector in 38 shapes | Stopped unjudged by my time limit |

Earlier bugs have 221 scripts on real processes, of which three are about speed under overload and were left to others. The cores did not allow all the rest, and 134 have passed, on `9eca426e`, `b2d697f7` or `f81d8bc5`.
Seventeen declare flattened feeds, and so needed a new set-up. Six of those now use `format: debezium`, and no longer accept a refusal. Ten run at level 5, and one dropped a line. All 17 pass, but that one first failed at level 5, where its rule does not apply.
Under the new format, the real connector's 15 cases equal SQL, and only the stopped connector's is marked.

| Script that failed | Why |
|---|---|
| The cost of ingest under another partitioner | At `9eca426e` it was 65 CPU-seconds for 20, which was known. |
| An outage in slow time | It found the machine too slow to judge. |
| A busy borrower, twice, and a pile of status calls | Their set-up could not score the busy borrower on starved cores. A rollback there took 9 s. |
| Four with flattened feeds, before they were adapted | `apply` refused them, as it should. |

### The heartbeat that reports unlogged changes

| At `663fc45cf` | Gave |
|---|---|
| The connector's role is under row security | **A wrong value:** 100 for 9,100 |
| One transaction detaches a partition, deletes from it and attaches it | **A wrong value:** 9,100 for 100 |
| One transaction updates a table between `SET UNLOGGED` and `SET LOGGED`, or under another name | **A wrong value** each: 9,100 for 2 |
| A column is renamed, rewritten and renamed back, over three heartbeats | **A wrong value:** 9,100 for 18,200 |
| A whole partitioned table is truncated; a new partition gets a row at once; `SET NOT NULL` stands beside another column's rewrite | A table that is stale for nothing |
| A `timestamp(6)` from the last hours of 1969 | A reject, although the schema states its unit |

## Two trials from outside

Both went by the guides alone, at `482d666e4`, on three nodes and a SeaweedFS.

| Trial | Verdict |
|---|---|
| A partitioned Delta table in a bucket, with deletions and updates, to a gated XGBoost champion, and back to SQL on its decisions | It works. The training set equals SQL, and so does what each decision saw, asked of an export's versions after a patch. Two steps failed by my script's errors. |
| A credit model of 14 features on Berka's 30,200 transactions, with 22,985 generated rows of its loans | All 583,940 values equal DuckDB's: in training, a month `ago`, with hindsight, after the nightly job and as drafts. The rows have corrections, retractions and nulls, and the labels lie on month ends, a leap day and changes of the clocks. Ten bad definitions were refused with their cause. |

The first found **a wrong value:** an export with `--versions` could be imported, and `replaced_at` was ignored with a note. No page listed the columns of exported decisions, and the README still denied exports and months.

At `68206c334` that import was refused, and the credit model again equalled SQL. A step that my error had hidden then **failed**: an export spelt `outcome` in capitals, so SQL written by the reference found none of 301 decisions. At `7917116cd` every step of that trial passed.

## A second reading of loosened tests

| Test | Change since 0.5.0 | Verdict |
|---|---|---|
| `HarrowBenchTest` | The least bytes written for an event went from 46 plus all that is stored to 46 + 2 × 41. | As strict. What is stored now counts views and summaries, which no event writes, and it gained bounds of its own. |
| The console's test of a lost majority | It takes two wordings. | As strict. A node gives one before 5 s are over and the other after, and the page may ask at either time. Both are refusals that name the registry. |
| `ErasureReachTest` | Two tests of 13 spellings of a key became one, and `SpellingsTest` is gone. | As strict. The search for spellings is gone, since every reject without an entity now holds the purge. The new test's record spells no key, so it would fail under any search. |
| `HarrowTest` | It no longer asks that 300,000 events go to 290,000 borrowers. | Rightly so: that gave events empty tails. Two new tests bound the tails from both sides, and the scored borrowers' pace is still checked. |
| `BenchTest` | The frozen node's requests are counted as exempt, and the slow p99 is the whole run's. | The count has the same bounds. The p99 is a little looser, since any slow phase would pass it, but the exempt phase has no p99 to ask for. |
| `SlowSyncsTest` | Deleted with its class. | `SlowNodesTest` has the slow disk, the single pause and the machine that is slow throughout, under seeds. `UnfitLeaderTest` replaces a slow leader, but feeds it a made-up wait. Only `SLOW_DISK` slows real syncs, and no test runs it. |

A later tester read the first two again, and agrees. With about 161 bytes written, the floor of 128 fails a meter that leaves out any one of the three writes. It would also fail a store that met the target of 120, and must then be derived anew.

## What the checker learnt

| New | The lie that was planted and caught |
|---|---|
| A made-up Debezium connector feeds a source and a view under `--governance` | A redated row that counts twice; a moved row that stays, unmarked; a repeat that revives a row; a view's answer that changes; a real history whose changes went to other entities |
| `SLOW_NODE` | A refused score, and a pause of 4 s |
| `OVERLOAD` | A stale score in the flood, a refusal 3 s after it, and a pause of 4 s |
| Scores over several entities | Another entity's part that lacks the last 100 ms; a score over 5 s old |
| `slope`, `latest_per`, `nth_last` and months | A slope and a sum that are off by one bit; the last value for the third last; a month that never ends; an unfinished month as a whole one |
| Exports | Lost pages; repeated pages; versions that begin a microsecond early |

The two new faults are among the usual ones, so a seed now draws other faults than under 0.5.0. Name `--kinds` to repeat an old run.
A mirror's check judges each row of each entity as the check of deletions judges an account, so it needed no oracle of its own. The price is that the made-up database rests while a reset is swept, since a row may then count beside its later self.

The eight new lies first took `WideWorkloadTest` to 497 CPU-seconds, since each forged history was judged from nothing. Those that keep the rows now share the oracle's answers, and it takes 159, where 177 was recorded before. These are single runs on a crowded machine.
One run in between missed the endless month, since reads at a month's end were left to chance. A client of their own now makes them.

A later run of the real Debezium against SQL, with seed 4 at `7917116c`, passed all 38 cases.

Three more ran side by side at `e4290461`, on eight cores each, while the whole test suite used the same cores.

| Seed | Run | Verdict |
|---|---|---|
| 91000 | `local --archive --erasures`, with six faults | Passed, 545,012 values |
| 91001 | Recorder, with power cuts | **Failed** on two pauses of the stream, of 6.2 s beside a deaf node and 5.5 s beside a frozen one. Their cause was not traced. None of 705,396 checks found a violation. |
| 91002 | An upgrade from the real 0.5.0 | Passed, 179,086 calls |

Three more ran at `461acd18`, which has the same product code, on an otherwise idle machine. Only their verdicts were kept.

| Seed | Run | Verdict |
|---|---|---|
| 91001 | Recorder, with power cuts, repeated | Passed. That does not explain the pauses of the first run. |
| 91002 | Recorder, with partitions | Passed |
| 91003 | Recorder, with wrong clocks | Passed |

The [last checks](last-checks-of-0.6.0.md) followed these.
