# Statements changed rows unseen

**Found by** testers (models).

**How it showed.** Nine migrations in PostgreSQL, and a restored dump and a column with a space in MariaDB, left plain wrong sums. A `TRUNCATE` never ended MySQL's staleness.

**Cause.** The heartbeat read neither a column's command within its transaction, nor schemas, generated columns or partitions that were gone again. MySQL's statements were searched with patterns, in which `furrow.vouch` had two meanings.

**Fix.** The heartbeat reads those, with a second event trigger for what leaves no trace. MySQL's statements are read as tokens, and each clause counts unless it is known to be harmless.

**Tests.** `HeartbeatScriptTest` and `SchemaLogTest`.

**Cost.** A superuser must run the SQL again. Each `DROP TABLE` in the database, and each statement on a partition, counts the followed tables' partitions. Not timed.
