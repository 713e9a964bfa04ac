# Checks on the way to 0.6.0

A tester (a model) who wrote none of the product's code made these runs, on a machine of 32 cores that eight others kept busy. Every run is listed, failed ones too.
Unless a row says otherwise, nodes ran without the optimising compiler, to spare the cores. So these runs say nothing about speed.

## What they found

All were found at `9eca426e`, the first three with the real Debezium connector against SQL.

| Finding | Example |
|---|---|
| **A wrong value:** PostgreSQL's `lsn` is not the order of commits, even for one row. | One transaction inserts row 7. A second inserts it too, which is logged before it waits. The first deletes the row and commits, and then the second commits. SQL had 500, and Furrow a plain 0. |
| **A wrong value:** an id that two rows share for a moment. | Under a deferrable primary key, `SET id = id + 1` renumbers three instalments of one time. SQL had 321, and Furrow a plain 300. |
| **A wrong value:** a column's `DEFAULT` passes for its old value. | Without `REPLICA IDENTITY FULL`, Debezium fills a deletion's `before` with the defaults, so a row that never was is retracted. SQL had 0, and Furrow a plain 20. |
| **An erasure that is not whole:** a table's `id` is named as the erased type. | After `purged`, a branch's history still gave its customer's key. |
| A mistyped second key trains as zeros, unmarked. | `_unknown_entity` concerns only the label's own key, as documented, so the merchant `007` for `7` is not shown. |
| Some marks of a deletion are stored as rows without a question. | `operation`, `operationType`, `header__change_oper`, `cdcOp`, `is_delete` and `meta.deleted` |
| A change feed in JSON can't have a `date` beside a `timestamp`. | One `time_unit` holds for both, so every record is a reject, though it carries its schema. The values are marked. |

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

`ReleasedFormatsTest` now keeps a folder that 0.5.0 wrote, with runs, summaries, spill files and a log. Its first two versions failed by my errors: a variance of 10^34 was saved in another spelling, and the test expected what only an upgrade from before 0.5.0 does.

## The promises under faults

The first kind of run is a black-box recorder with an oracle of its own, whose nodes have network namespaces and, for power cuts, file systems of their own. The second is `furrow faults local`.

| Commit | Seed | Run | Verdict |
|---|---|---|---|
| `d5e439c4` | 71001 | Recorder, with power cuts | Ended at its first fault, since the machine lacked `nft`. |
| `d5e439c4` | 71002 | Recorder, with power cuts in a split, in the nightly job, of all nodes, and with an old disk | Failed 13,402 training rows, since the checker did not know `_unknown_entity`. It now lets that be true only where the score said so, and the same 156,104 calls pass. |
| `d5e439c4` | 7101 | `local --governance`, with `KILL`, `KILL_ALL`, `SLOW_NODE` and `OVERLOAD` | Passed. The flood got 3,813 refusals. |

## Values, and the scripts of earlier bugs

| Commit | Seed | Check | Verdict |
|---|---|---|---|
| `9eca426e` | 1 | The real connector in 17 new shapes | **Failed** three, as above. Rolled-back and repeated truncations, `COPY`, erased borrowers, a renamed column, infinite times, NaN, an expired snapshot and compaction in an outage were right or marked. The random transactions failed by my error: their row 0 with only nulls counts as placeholders, as documented, and was marked. |
| `9eca426e` | 2 | Three sessions of random transactions, through kills of a node and of Connect, a split and two snapshots | Passed, for a source and a view, with no mark |
| `9eca426e` | 1 | Imports with shuffled versions and retractions; parts of times in six zones from 1930 to 2370; labels; names; a purge of one key from 11 aggregates, loads, imports and views | **Failed** for the `id` and the second key, as above. The rest passed. |
| `9eca426e` | 1 | Decisions through `kill -9`: of all nodes, of a node that is starting, beside frozen peers and across a split, with inputs of up to 11 KB | Failed by my error, since it read only the first page of the log. |
| `9eca426e` | 2 | The same | Passed: all 20,756 decisions were there once. |
| `74ac1e6a` | 1 | `latest_per`, `slope` and months against a naive oracle, through corrections, patches and summaries | Passed |

## A second reading of loosened tests

| Test | Change since 0.5.0 | Verdict |
|---|---|---|
| `HarrowBenchTest` | The least bytes written for an event went from 46 plus all that is stored to 46 + 2 × 41. | As strict. What is stored now counts views and summaries, which no event writes, and it gained bounds of its own. |
| The console's test of a lost majority | It takes two wordings. | As strict. A node gives one before 5 s are over and the other after, and the page may ask at either time. Both are refusals that name the registry. |
| `ErasureReachTest` | Two tests of 13 spellings of a key became one, and `SpellingsTest` is gone. | As strict. The search for spellings is gone, since every reject without an entity now holds the purge. The new test's record spells no key, so it would fail under any search. |
| `HarrowTest` | It no longer asks that 300,000 events go to 290,000 borrowers. | Rightly so: that gave events empty tails. Two new tests bound the tails from both sides, and the scored borrowers' pace is still checked. |
| `BenchTest` | The frozen node's requests are counted as exempt, and the slow p99 is the whole run's. | The count has the same bounds. The p99 is a little looser, since any slow phase would pass it, but the exempt phase has no p99 to ask for. |
| `SlowSyncsTest` | Deleted with its class. | `SlowNodesTest` has the slow disk, the single pause and the machine that is slow throughout, under seeds. `UnfitLeaderTest` replaces a slow leader, but feeds it a made-up wait. Only `SLOW_DISK` slows real syncs, and no test runs it. |

## What the checker learnt

| New | The lie that was planted and caught |
|---|---|
| A made-up Debezium connector feeds a source and a view under `--governance` | A redated row that counts twice; a moved row that stays, unmarked; a repeat that revives a row; a view's answer that changes; a real history whose changes went to other entities |
| `SLOW_NODE` | A refused score, and a pause of 4 s |
| `OVERLOAD` | A stale score in the flood, a refusal 3 s after it, and a pause of 4 s |
| Scores over several entities | Another entity's part that lacks the last 100 ms; a score over 5 s old |

The two new faults are among the usual ones, so a seed now draws other faults than under 0.5.0. Name `--kinds` to repeat an old run.
A mirror's check judges each row of each entity as the check of deletions judges an account, so it needed no oracle of its own. The price is that the made-up database rests while a reset is swept, since a row may then count beside its later self.
