# The last checks of 0.6.0

These follow the [earlier checks](checks-of-0.6.0.md), and were made by a tester (a model) who wrote none of the product's code. Every run is listed, failed ones too.
Nodes ran with the optimising compiler. The black-box recorder is not in this repository. Its whole pass has ten runs:

| Run | Faults |
|---|---|
| 1 | A backup, a lost broker, two nodes and all nodes at once, old and damaged disks, and a restore |
| 2 | One node or link at a time, with limits on every pause |
| 3 | A clock that is a year ahead, and pauses of over two minutes |
| 4 | Wrong clocks, every disk replaced in turn, and overlapping faults |
| 5 | Twenty simulated days, with the nightly job, damage and a restore |
| 6 | Partitions of five nodes |
| 7 | Power cuts and failing disks on five nodes |
| 8 | Two of five nodes lost for good, and others added |
| 9 | Power cuts in splits and in the nightly job |
| 10 | Change feeds with erasures, through splits and kills |

## What the recorder learnt

| Change | Why |
|---|---|
| Run 10 follows a made-up database under `format: debezium`. | Its flattened feeds can now be declared only at level 5, where it still runs unchanged. The new oracle is SQL's answer alone. Rows move between two accounts, of which one is erased now and then, and the connector repeats itself and takes snapshots. |
| A run fails for any lost decision unless a node lost its power or disk. | Any kill excused that before, but a killed node now keeps its decisions. |
| A script has real builds of the five earlier releases write data, a backup and, from 0.4.0 on, an archive. | The suite's fixtures are single nodes' folders. They have no backup, no archive and nothing of 0.4.0. |

That script asks about 300 questions on each of three nodes: reads at past instants, replays, histories, training rows and explanations. The old release's own sums are first compared with what was sent.
It asks again after the upgrade, after the finish, after the nightly job and a restart, and of clusters restored from the backup and the archive. A new answer may add keys, but no mark.
Release 0.5.0 goes forward one node at a time, all the way back and forward again, while a client writes and scores.

## The whole pass, after the last change

All ran once at `30d0d502`, five or six at a time on cores of their own, with nothing else on the machine. Most kept their cores full.
No run lost a write or changed an answer. Two runs and one planted lie failed, and none was repeated.

| Seed | Run | Cores | Verdict |
|---|---|---|---|
| 11001 | 1 | 7 | Passed, 229,989 calls |
| 11002 | 2 | 6 | Passed, 203,752 calls. With one node away, writes paused for at most 2.1 s. No decision was lost, though a node was killed. |
| 11003 | 3 | 7 | Passed, 138,896 calls |
| 11004 | 4 | 6 | **Failed** one check of `status`, [as below](#status-and-clocks-that-were-met). Its 231,090 calls had no violation. |
| 11005 | 5 | 6 | Passed, 187,137 calls |
| 11006 | 6 | 7 | Passed, 244,923 calls |
| 11007 | 7, with power cuts | 7 | Passed, 261,838 calls |
| 11008 | 8 | 7 | Passed, 270,115 calls. The replacement of a node again did nothing. |
| 11009 | 9, with power cuts | 6 | Passed, 263,706 calls |
| 11010 | 10, under `format: debezium` | 6 | Passed, 112,340 calls |
| 11011 | 10, with flattened feeds at level 5 | 6 | **Failed** 20 values of two erased accounts, [as below](#a-deletion-outlasts-dropped-records). |
| 11020 | `furrow faults local --archive --erasures --faults 9` | 12 | Passed, 2,475,597 values. It drew no split or move, so it does not answer the slow moves of 10101 and 10102. |
| 11021 | The recorder through an upgrade from `c1bf624f`, with one node going back | 6 | Passed, 135,513 calls. A restart paused writes for at most 0.6 s. |
| 11045 | `c1bf624f` forward, back and forward, and its backup and archive | 6 | Passed |
| 11040 | Data and backups of `11d870b`, `7a663c9`, `f3a394f8` and `3db9f89a`, and the last one's archive | 6 or 7 for two | Passed |
| 11100 to 11115 | The fuzzer of marks | 7, shared with the next | Passed |
| 11030, 11031 | The fuzzer of values with the new aggregates, over imports and over 80 days | | Passed, 99,143 values |
| | Lies planted in the records of runs 1 and 10 | 7 | **One of 53 counts as missed.** It removed a record from the one topic that may lose records, so the check of Kafka allowed it. Three other checks objected. |

The recorder's script for a retention across an upgrade was not run.

### Status and clocks that were met

Two of three clocks were put back 40 s, and the check wanted `status` to say so once the nodes had restarted. That took 92 s. The leader had warned while the difference fell from 39.9 s to 10.8 s, since time then runs at half speed.
By the check, the cluster's time had met those clocks, and there was rightly nothing to report. So the check's premise was wrong. It should ask while the difference is over 10 s, and it has not been mended.

## Before the last changes

These had eight cores of a machine whose load average was 50 to 130. Idle-priority builds ran on those cores too.

| Commit | Seed | Run | Verdict |
|---|---|---|---|
| `461acd18` | 67010 | Run 10 unchanged, at level 5 | **Failed** 2 of 297,559 checks of values, [as below](#a-deletion-outlasts-dropped-records). No shard stopped reading, as one did twice with this seed in 0.5.0. |
| `461acd18` | 67010 | Run 10 under `format: debezium` | **Failed** 7 sums, [as below](#a-row-counted-twice-in-a-snapshot). By my error 360 reads also lagged, since my connector stopped with the load. |
| `461acd18` | 10201 | The same with a snapshot every 3 s, and one frozen node | Passed, 21,231 calls |
| `461acd18` | 10101 | `local --archive --erasures`, on four nodes with heaps of 384 MB | **Failed** to heal in 2 minutes after a node joined and left. Its days take 9 s, so a node had 42,000 segments by then, and it spent over a third of its CPU collecting garbage. The small heaps were my choice, and another check shared the saturated cores. I stopped it after eight faults, so no value was judged. |
| `cb8a1a24` | 10008 | Run 8 | Passed, 273,039 calls. The replacement of a node did nothing, since the two new nodes were already in use. |
| `cb8a1a24` | 10102 | `local --archive --erasures`, on four nodes with heaps of 2 GB | **Failed** three times on saturated cores. Two backups did not end in 2 minutes, and neither did the move of a copy. A node had 17,000 files, and the backups fetched a steady 100 a second. Whether 0.5.0 is quicker there was not tried. I stopped it after eight faults, so no value was judged. |
| `367dac07` | 10301 | `local --erasures --ranged`, wide, on three nodes, with killed, frozen and deposed brokers and nodes | Passed, 1,270,357 values. It was aimed at readers that fetch ahead, but its backlogs are small. |
| `367dac07` | 67010 | Run 10 under `format: debezium`, after the fix | Passed, 121,168 calls with 134 erasures. All ten lies that were planted in its record were caught. |
| `367dac07` | 10400 to 10415, and 10501 | The fuzzer of marks, and that of values with imports and the new aggregates | Passed, the second with 18,403 values |
| `367dac07` | 5 | `c1bf624f` forward, back and forward, and its backup and archive | Passed. The slowest of 1,773 writes took 1.1 s. |
| `461acd18` | 1 to 4 | Data and backups of `11d870b`, `7a663c9`, `f3a394f8` and `3db9f89a`, and the last one's archive | Passed. Five starts first ended in their set-up by my errors: an oracle that let posted rows beat a load, a publication without its count, and a promotion before any post. |

### A deletion outlasts dropped records

A flattened view had several rows for an account that had been erased. One key was deleted, and then got a row and a deletion that were both dated before the erasure, and so dropped.
Another key's row, dated before the first deletion, then read as an unmarked null although the database had it. Release 0.5.0 showed the same kind of fault.
Under seed 11011, one account had a deletion, a later row, and then a row that the erasure dropped, after which the deletion hid another key's row again. The second account also read as an unmarked null, and was not traced.
It was left alone: after `upgrade finish` such a view is `degraded` until it moves to `format: debezium`.

### A row counted twice in a snapshot

The broker was out of reach for 21 s, in which rows were redated and two snapshots were taken. While that backlog was read, seven sums had both the old and the new version of one row, which the database never had.
Those answers said `degraded` for their lag. The run with frequent snapshots looked for an unmarked one, and found none.
A snapshot had voided the changes before it that were still in the topic. Since `36d23091` they apply until the snapshot brings their row. [The reference](../docs/reference/change-feeds.md#when-the-table-is-current) names the case that is left.

## A second reading of changed tests

| Test | Change | Verdict |
|---|---|---|
| `WideWorkloadTest` | One forgery adds the row that it needed by coincidence, and a run goes on until it holds what the forgeries need. | As strict. The forgery now lies by one instant, where it lied by 100 ms. |
| `FurrowClientTest`, `ReliefTest` | They wait for their premises. | As strict |
| `SlowElectionTest` | Its slack went from 500 ms to 200. | Stricter, but its planted bug failed it in only one run of two. |
| `FraudOracle` | With several drivers it allows for their measured skew. | Looser by that bound, which is about one write's round trip, and still capped by `as_of`. One driver is judged as before. |
| `EveryWayInTest`, `ConnectorChecksTest`, `NamedKeysTwinTest`, `ErasedIdsTest`, `DebeziumChangesTest`, `BackgroundTest` | They gain cases, and the first loses an exemption. | As strict or stricter |
| The benchmark's neighbours | They connect before the measured time. | Easier, since the nodes no longer meet those handshakes in it. |
| 18 scripts of earlier bugs | They use `format: debezium`. | As strict or stricter, once one that takes `not_available` for a mark first shows a plain value. |
| The script of an outage in slow time | Its `max_lag` went from 48 s to 72, since a restart now has a warm-up. | Its check of the answer's status is looser. Its check of the lag is the same, and would still show the bug. |
