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
