# The reported bugs, tried again for 0.6.0

Outside the repository, 221 scripts repeat reported bugs on real processes. None had been run since the governor, the upkeep and the heartbeats were rebuilt.
A model that wrote none of those changes ran them all. **None showed a regression, and 13 still fail as they were written,** because of their set-up.

| Commit | First runs | Passed | Cores |
|---|---|---|---|
| `461acd181` | 195 | 174 | Four to ten scripts at a time, on five to nine saturated cores |
| `07ea7580e` | 1 | 1 | Nine |
| `9018a8a43` | 25 | 24 | Six at a time on nine, and nine for each script of overload |

On `9018a8a43`, 26 scripts of erasure, topics, files and Python were run again, and passed. So were the failures and adapted copies below. The other 143 ran only on `461acd181`.

## Set-ups that are out of date

Twelve scripts declare a flattened feed, which `apply` refuses, and one calls a method that has gained a parameter. Five more pass mainly by that refusal, which shows little.
All 18 were adapted in copies, most to `format: debezium`, and pass on both commits. A second model read the changes, and had one control made stricter.
Ten now want the exact value where they took a mark, or accept no refusal. One waits 7 s in place of 2, since its guard is now staleness.
With the real connector, 14 kinds of change equal SQL, and the stopped connector's table is marked.

## Failures on crowded cores

Each passed unchanged on `9018a8a43` with more room. The first runs of all but the last were on the earlier commit, so that crowding was their cause is an inference.

| Script | First run | Again |
|---|---|---|
| A monitor of large requests | Its control had no result after 10 s. | Passed |
| A tombstone | The first row was not read in 20 s. | Passed |
| Served scores of trees | A call for 1,000 keys took over 5 s, and was refused as stale. | Passed |
| A copied folder | Its twelve nodes were not all ready in 90 s. | Passed |
| Twins of all nodes | The cluster was not ready 26 s after the twins had stopped. | Passed |
| Large records | 1,500 of 900 kB were not read in 20 s. | Passed |
| Another partitioner | The benchmark's stream fell 27 s behind. | 17.7 CPU-seconds, against 17.2 with Furrow's |
| An outage in slow time | It found the machine too slow: 54 and 63 s, for its limit of 45. | Too slow again at 65 and 58 s. Alone on three cores it passed, at 44 s. |
| A busy borrower | Its set-up could not score that borrower in 20 s. | Passed |

The last two have little margin. The outage's script restarts a node twice, and each restart now has a warm-up.
The busy borrower has 100,000 distinct values, whose first count took 0.53 to 0.68 s on three idle cores. At 750 ms [it is refused for a minute](../docs/reference/reads.md#large-requests).
I suspected a regression there, but 0.5.0 took 0.80 s on one node, and was refused likewise.

## Overload

Each figure is from one run, with a core for each node. No answer was wrong.

| Script | Result |
|---|---|
| Scores beside 150,000 events a second | Of 8,000 a second, 2,682 were answered, and the rest got 429. The lag stayed under 2 s. **Refusals went on for about 6 s after the load had ended.** |
| 13,000 and 26,000 scores a second | 9,878 and 13,398 were answered, at a p99 of 36 and 34 ms. |
| A node with 6% of its core, twice | 833 of 64,000 scores were missed, and then none. |

## Attempts to break the last fixes

| Fix | Tried | Found |
|---|---|---|
| Words of deletion in columns that are not read | Nine kinds of column, through Python, Parquet, CSV, JSON Lines and folders | **Python stored the deleted row in any flat table,** since it sent such columns as nulls. The fix's test had used a nested one. Parquet needlessly refused a row that also had `_deleted`. Both are fixed. |
| | | **A word in a struct or a binary column is still stored as a row,** and so is one that is padded with spaces, except in CSV. |
| A replica identity that is put back | 14 shapes, with the real connector | **Plain wrong values in three:** two where the table's trigger had been dropped, and one with lapses on both sides of a `TRUNCATE` in one transaction. All 14 now pass. |
| Exactly-once delivery | A distributed worker that was paused, killed amid updates, and killed once a snapshot had begun | None of 683 plain reads was older than its lag said. The median lag was 2.1 s, on crowded cores. A standalone worker's task fails, and its table is marked. |
| Erased ids in a feed's view | About 200 random changes on three copies, through a purge and a restart | No plain value was wrong, replays agreed, and no file kept a key. |
| An erased key in a numeric input | Training on decisions, for four types, in CSV, Parquet and Python | Only that key's row was gone. |

The example labels, payments and definitions were also written in 157 variants, as spreadsheets and people save them. In the report, each that differed was refused with its cause, or had other values or columns, or only spelt a label's number differently.
