# Changes that a database does not log

**The problem.** Against SQL on a real PostgreSQL, a change feed gave plain wrong values after `ALTER COLUMN ... USING`, a swapped column or table, a dropped, truncated or attached partition, and a deletion without `REPLICA IDENTITY FULL` under a constant `DEFAULT` time.
In each, the topic has no record, or one that looks real.

| Option | Verdict |
|---|---|
| Compare the envelopes' schemas | `USING amount / 100` leaves the schema as it was, and a dropped partition sends nothing. An idle table would never tell. |
| Debezium's topic of schema changes | PostgreSQL's connector has none, since logical decoding has no DDL. |
| Mark a retraction that finds no row | It ends only the `DEFAULT` case, and compaction or an erasure leaves such retractions too. |
| An event trigger | It needs a superuser, and gives the statement's time and not its commit's. A snapshot that began in between would pass for later. |
| Furrow connects to the database | Every node would need a password, a driver and a route. |
| The heartbeat sends the raw catalogs, and Furrow keeps the last | Too large each second. And a node that was down can't tell whether the difference came before the snapshot or after. |
| **The heartbeat's query compares the catalogs, and sends when they last differed** | Chosen. It already runs in the database each second, and queues behind all changes. A node needs no state but the time of the last reset. |

The time is when the heartbeat noticed, which is never before the commit. So the error is on the safe side: a migration under a stopped connector may need a second snapshot.
The database's clock is put on the connector's by the least delay that any heartbeat has shown, which errs the same way.

**Stale, not a gap.** The last good watermark is true, a snapshot makes the table stale anyway, and no registry entry has to race the watermark.

**Needless refusals cost scores,** so changes go by column, and a rewrite counts only for a column whose own catalog row changed with it. The catalogs can't tell `int` to `bigint` from a `USING`, so `furrow.vouch` takes the migration's word.

**Row security** came from a tester (a model): a connector's own role took a snapshot of only the rows that a policy showed it, and 9,100 was a plain 100. The heartbeat runs in that role's session, so it reports that too.

**Changes that are put back** between two heartbeats were my blind spot, and the same tester got four wrong values from them: a partition that is detached, cleaned and attached, a table or a column under another name, and `SET UNLOGGED`.
The first two leave a new transaction id in `pg_inherits` and `pg_type`. A column's change now counts under every name that it has had. The last looks like `VACUUM FULL`, so a publication that sends nothing has PostgreSQL refuse it.
The tester also found a partitioned table's `TRUNCATE`, and a new partition's first row, stale for nothing. A trigger and `furrow.follow` now record those in their own transactions. That excuse then hid a partition's `TRUNCATE` later in the same transaction, which reuses the file, so each partition has a trigger too.

**A replica identity or row security that is put back** leaves only a transaction id in `pg_class`, which every `GRANT` changes too. So an event trigger came back for that one job. It only leaves a trace, and the heartbeat still gives the time.

| Where the trace goes | Verdict |
|---|---|
| A table of ours | The function would need its owner's rights, and so run the tables' owner's triggers as a superuser. |
| A logical message | A node that is down would miss it. |
| Nowhere: refuse the statement | Row security is a fair thing to turn on. |
| **The comment of the table's own trigger** | Chosen. Whoever alters the table may write it, and it commits with the change. |

Without a superuser, the transaction id counts after all. That is needlessly stale, and never wrong. `HeartbeatScriptTest` has both.
A tester (a model) got two wrong values past the first version: with the table's own trigger dropped, and with two lapses around a `TRUNCATE` in one transaction, which left the same trace. The first now falls back too, and the trace is a time.

## MariaDB

Its real connector had never been run. With the guide's settings the table was stale for good, since an idle binlog triggers no heartbeat until `connect.keep.alive.interval.ms` is short. `apply` now asks for that.
Of 23 cases against SQL, the 12 with logged changes or harmless DDL were right, and 11 were wrong and unmarked: nine of DDL, a cascading foreign key, and a session with `binlog_format=STATEMENT`.

The connector publishes each statement, so `SchemaLog` reads those, and needs nothing in the database. It goes by words and not by a grammar, so it counts whatever it does not know to be harmless. A snapshot's `CREATE TABLE` shows a cascade.
Ten of the 11 are now marked, and the 12 stay right. For the last the connector only logs a warning and sends nothing, so no reader can know. That run was a script, and the suite has only `SchemaLogTest`.

The server's own setting can be seen, so the heartbeat's query now writes the time into its row's `unlogged_at` while that is not `ROW`. With the real connector, three seconds of `STATEMENT` left the table stale until a snapshot, after which it equalled SQL.
A session's setting can't: it may last a millisecond, and `performance_schema` shows only live sessions. A trigger sees it, so the reference gives one that refuses the change. It did so under both `STATEMENT` and `sql_log_bin = 0`.

## Oracle and SQL Server

Neither can run here, so this is from documentation. SQL Server's connector sends no DDL, only a table's new shape once a capture instance is added, so `SchemaLog` has nothing to read there. Oracle's has DDL, but a list of harmless statements that was never tried would be a guess.
Both databases keep the time of a table's last DDL, so they use `unlogged_at` too, and any DDL counts. `EnvelopeTest` reads that column in each encoding. **The two queries have never been run.**

## A table's broker that Connect can't reach

Heartbeats passed while the table's changes waited in the producer. With a second broker behind a held cable, a deleted 9,000 still counted after 6 s, unmarked.

| Option | Verdict |
|---|---|
| A short `delivery.timeout.ms` | Each pause of a broker would fail the connector until someone restarts it. |
| A producer's buffer of one batch | It would keep the order, at a round trip for each change of partition. Not run. |
| A heartbeat that says how far each topic must have got | The database knows no offsets. Debezium's transaction topic has counts, but tombstones and repeats make offsets only a lower bound, and no node reads all partitions. |
| A heartbeat that reports the slot's confirmed position | That does follow the brokers' acknowledgements, but only each `offset.flush.interval.ms`, a worker's setting of 60 s, and only in PostgreSQL. |
| **Connect's exactly-once delivery** | Chosen. A heartbeat commits with all before it. The same cable now gives a stale table, and all other cases of `DebeziumChangesTest` pass on such a worker. |

The price is distributed workers, and that one unreachable broker stops all of a connector's tables.

**Two traps.** A standalone worker takes `exactly.once.support: required` and ignores it. So `apply` also asks for a transactional id, with which such a worker's producer can't send. Its task then failed at the start, with no record sent.
And a commit reaches its partitions one by one, so a heartbeat could show before a notification of its own transaction. The ends of the notifications and the DDL now count uncommitted records. With an open transaction there, the old reader stayed current.

**Tests.** The `UNLOGGED` cases of `DebeziumChangesTest`, and three migrations that must stay unmarked.
