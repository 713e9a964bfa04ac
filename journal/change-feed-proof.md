# A change feed is current only while it is proved

**The problem.** Release 0.6.0 took a mirror for current unless it recognised something bad. Testers (models) with real PostgreSQL and MySQL found 16 more things that gave plain wrong values, in the fourth round of such finds.
Each doubt was also worked out in a reader's memory, from three topics and two clocks, so a restart could lose it.

## The design

A mirror's watermark moves only while an unbroken proof reaches from a snapshot to the last heartbeat. The code is in `node/kafka`'s package `changes`.

| Part | Holds | Where |
|---|---|---|
| The start | A snapshot whose rows are all in the topic, by the count in its notification | `SnapshotAudit`, `Prover.settle` |
| The chain | Each heartbeat names the one before, and the server and timeline | `furrow.last_beat`, `Envelope.linkInRow`, `Prover.checkLink` |
| Nulls | A converter that had kept a heartbeat's null still does. | `Prover.checkNulls` |
| The order | All goes by when the connector sent it. A heartbeat that shows that clock going back is a break. | `Prover.checkClock` |
| Unlogged changes | A report is dated by the first heartbeat that carried it. | `Prover.dateOf`, `UnloggedChanges` |
| A snapshot's rows | No shard gets one before the news of its snapshot. One without a notification is a break. | `ConnectorWatch.awaitSnapshotOf` |
| A row's identity | Its entity, time and id, and the other columns of the record's key. A change of those columns is a break. | `RecordKeys`, `MirrorAppender.idOf`, `FeedKey` |
| The definition | An edit of how rows are read is a break, unless it only takes what was rejected. | `FeedBreaks.judgeEdit` |
| A whole snapshot | If nothing was missed before it, it should end no row. A sweep that finds one is a break. | `FeedProof.wasWholeBefore`, `ProofStore.noteEndedRow` |
| Truncations | PostgreSQL's heartbeats report each, and one that the topic lacks is a break. | `Prover.checkTruncation` |
| Untried databases | A table of Oracle's or SQL Server's has an accepted gap until its owner closes that. | `ProofStore.doubtUntriedQuery` |
| Settings and statements | A connector's setting and a statement of MySQL's pass only if they are known to be harmless. | `HarmlessSettings`, `ConnectorScope`, `Statement` |
| Between two states | A shard gets [whole transactions](whole-transactions.md). It marks its values if not, and from the start of a reset to the end of its sweep. | `ChangeGate`, `ResetEffect` |

A **break** (`FeedBreak`) is a gap of cause `broken`, with the connector's time of the place. Only a reset that was sent later closes it, or `furrow gaps close`. Finding it again opens nothing, so any reader may repeat the check.
The **place** up to which the heartbeats are checked (`FeedProof`) is in the registry too, with their offsets. It is stored after each snapshot and every five minutes, and a reader that starts checks the rest again.
No watermark passes a heartbeat until its breaks are stored. Before level 7 neither can be, so a break then keeps the table stale for as long as its reader lives.

To add a kind of break, add a `FeedBreak.Kind` and call `ProofStore.record`, or `FeedBreaks.record` in the registry.

## Choices

**Who proves.** A table's watermark is the least of its partitions', so one reader is enough: that of partition 0. The others need no DDL and no count.

**Where the place is kept.**

| Option | Why not |
|---|---|
| In memory, from the topic's end | A database that is restored while the node is down passes. |
| Read all heartbeats at each start | A week has 600,000 of them, for each table. |
| Start at the stored watermark | That finds the place by a clock, and has no room for the reports' dates. |

**Counting a snapshot.** The readers could count as they go, but each has some partitions, may take over in the middle, and has several cursors. The shards lack rows that were skipped, erased or rejected. So the prover reads that stretch of the topic a second time, beside the snapshot.

**A migration, and then a blocking snapshot.** Debezium sends its backlog after the snapshot, so the report of the migration and older changes may both follow it.
My first thought was to excuse only reports that were sent before the snapshot. A connector that is not behind loses that race about as often as it wins, so sound use would often need a second snapshot.
So this is the one place where the two clocks are compared, once, by the least delay of the last 30 heartbeats. The same pass over the topic finds the oldest change that was sent after the snapshot began, and a report that is later than that stands.
Dropping those older changes would be a cure, but they are read before the report that condemns them.

A hole in the chain across a snapshot is judged likewise: a new slot's last lost heartbeat is older than its snapshot, with 2 s of slack, while a connector that still skips a restored log loses later ones too.

**A key of several columns.**

| Option | Why not |
|---|---|
| Let `id` be a list | Every way in would need it, since loads and imports have ids, and users would have to know. |
| Put the other columns into every id | A table whose `id` is unique anyway would differ from all of its loads. |
| Hash the record's key as bytes | They change with the key's schema and converter, and a reject keeps no key for its replay. |
| **Take the names from the key and the values from the rows, and change an id only when two rows meet** | Chosen. The hash fits in the unused bits of a stamp's first cell. |

**What is absent proves nothing, and breaks nothing.** Heartbeats without links, as 0.6.0's SQL and other databases send, and notifications without a count are taken as before. Once a chain has been seen, its absence is a break.

## What is left

| What | Notes |
|---|---|
| Two shards at one instant | See [whole transactions](whole-transactions.md#across-shards). |
| `before` must match the stored row | Not built, and only thought through. Values differ soundly after an added field, a purged key, a vouched migration, and wherever a snapshot spells a value unlike the log. A `before` with no row at all is safer, but also follows a reject that was dated ahead and then discarded. Either finds a loss only once that row changes again. |
| A blocking snapshot with a filter | No record shows it, so it still passes as the snapshot that closes a gap or follows a migration. The heartbeat could count the table's rows on request. |
| A connector that is edited after the apply | A dropped `TRUNCATE` and defaults for nulls show. Other skipped operations, masks and lists of tables would need a probe row in the table itself. |
| A copy of the disk from between the last heartbeat and a change | The chain is whole and the timeline the same, and under a second of changes is lost. |
| Renumbering in a backlog across a topic's growth | Rows that share an id are counted in the order of sending, or of reading if their transaction outgrows its room. If the newer of two is rejected, the next deletion is taken for the older's. |
| Gaps of other causes | They still close by comparing the connector's clock with the cluster's. |
| An allow-list of PostgreSQL's statements | `postgres-heartbeat.sql` still compares the catalogs for what is known to be bad. An event trigger gets no parsed statement in SQL, so it could only count every `ALTER TABLE`. |
| MySQL's prepared XA transactions | They count before they commit. The reference's second query [reports a rollback](bugs/1982-mysql-restore-unseen.md), but `apply` does not ask for it. |
| MariaDB 11.4 and later | Said to give no positions within a transaction. Changes at one position go by their sending, but their order against a `TRUNCATE` has not been run. |
| A seeded test with real MySQL and MariaDB | `DebeziumDrawTest` draws on PostgreSQL alone. |
