# Older changes undid the snapshot after a migration

**Found by** a tester (a model), with the real connector.

**How it showed.** A connector was behind when a job retyped a column and signalled a blocking snapshot. The sum was a plain 8,001 for 81.

**Cause.** Debezium sends its backlog after the snapshot, and those changes beat its rows. The migration was excused because the snapshot began after it.

**Fix.** A snapshot makes up for a report only if no change from before the report is sent after it. Otherwise the table is stale until another snapshot. A report is dated by the first heartbeat that carried it, which also ends a clock that was once ahead hiding later reports. See [the proof](../change-feed-proof.md).

**Tests.** `ProverTest.aSnapshotMakesUpForAMigrationUnlessAnOlderChangeIsSentAfterIt` and `noClockOfTheDatabasesDatesAReportBeforeTheLastSnapshot`.

**Cost.** A second snapshot in that case.
