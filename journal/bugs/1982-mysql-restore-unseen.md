# A restore of MySQL, and its filtered snapshots, went unnoticed

**Found by** reading.

**How it showed.** A server that went back to a copy of its disk kept the deletion that it had lost, and a blocking snapshot with a filter deleted the other rows.

**Cause.** Only PostgreSQL's heartbeats formed a chain.

**Fix.** A heartbeat's row has its old `beats` in `before`, and its `source` has the server's id, so the query of 0.6.0 already makes a chain. With that, a snapshot that ends rows of a whole table is a break here too.
My first try took a `TRUNCATE` just before a snapshot for a filter, since it is [in no DDL](1983-mysql-stays-stale.md). The snapshot's count now looks for one in the minute before.

No record shows an XA rollback. The reference has a query that watches its counter in `performance_schema`. On MySQL 8.4 that made the table stale, and a commit did not. It is no cure for those who keep the old query.

**Tests.** `EnvelopeTest.aHeartbeatsOldRowNamesTheOneBefore` and `ProverTest`. By hand on MySQL 8.4, a restore and a filter opened a gap, which a snapshot closed. Restarts of the server and the connector, and whole snapshots, opened none.

**Cost.** A heartbeat's table must have one row. A snapshot needs a second if it mends a loss that nothing showed, or follows a `TRUNCATE` that was still unswept after a minute.
