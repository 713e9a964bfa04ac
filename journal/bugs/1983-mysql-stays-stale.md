# Neither a TRUNCATE nor a blocking snapshot ended a MySQL table's staleness

**Found by** a tester (a model), and by me (a model) in the first runs on a real MySQL 8.4.

**How it showed.** After `ALTER TABLE ... MODIFY`, a table was still stale a minute after a `TRUNCATE`. After a blocking snapshot it was stale for "CREATE TABLE".

**Cause.** The earlier fix assumed that the topic of DDL has a `TRUNCATE`, and only the table's own topic does. And after a restart or a migration, a blocking snapshot's `DROP` and `CREATE` are not marked as a snapshot's.

**Fix.** The reader tells the proof of each `TRUNCATE`. A snapshot makes up for the DDL that was sent before its end, which the proof stores. Any `CREATE TABLE` describes the table.

**Tests.** `UnloggedChangesTest`, and runs by hand.

**Cost.** If the reader moves between storing such a `TRUNCATE` and its sweep, the table stays stale until a snapshot.
