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

**What it can't see.** A replica identity that is changed and put back leaves only a transaction id that every `GRANT` changes too. It matters only under a constant `DEFAULT` time.

## MariaDB

Its real connector had never been run. With the guide's settings the table was stale for good, since an idle binlog triggers no heartbeat until `connect.keep.alive.interval.ms` is short. `apply` now asks for that.
Of 23 cases against SQL, the 12 with logged changes or harmless DDL were right, and 11 were wrong and unmarked: nine of DDL, a cascading foreign key, and a session with `binlog_format=STATEMENT`.

The connector publishes each statement, so `SchemaLog` reads those, and needs nothing in the database. It goes by words and not by a grammar, so it counts whatever it does not know to be harmless. A snapshot's `CREATE TABLE` shows a cascade.
Ten of the 11 are now marked, and the 12 stay right. For the last the connector only logs a warning and sends nothing, so no reader can know. That run was a script, and the suite has only `SchemaLogTest`.

Oracle's and SQL Server's connectors have not been run, so their DDL is not read.

## A table's broker that Connect can't reach

Heartbeats then pass while the table's changes wait in the producer, and Furrow sees an idle table. Nothing was built for this.

| Option | Why not yet |
|---|---|
| A short `delivery.timeout.ms` | Each pause of a broker would fail the connector until someone restarts it. |
| Connect's exactly-once delivery | It should end it, since a heartbeat commits with all before it. It needs distributed workers, and was not run. |
| Count the changes that Debezium's transaction topic announces | Tombstones and repeats make the offsets only a lower bound. |

**Tests.** Eight `UNLOGGED` cases of `DebeziumChangesTest`, and three migrations that must stay unmarked.
