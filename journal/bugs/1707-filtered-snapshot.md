# A filtered snapshot deleted rows, and a dropped TRUNCATE kept them

**Found by** reading, and shown by a tester (a model) with the real connector.

**How it showed.** A blocking snapshot of one borrower left another at a plain 0 for 9,100. A connector that had lost `skipped.operations` left 9,100 for 0 after a `TRUNCATE`.

**Cause.** No record shows a signal's filter, and only `apply` sees the settings.

**Fix.** Both contradict [the proof](../change-feed-proof.md), and are breaks. A snapshot of a table that has missed no change ends no row, and PostgreSQL's heartbeat reports each `TRUNCATE`.
Oracle's and SQL Server's tables rest on queries that were never run, so they are marked until their owner's word.

The full suite then found a false break. A stopped connector makes no heartbeats, so it lost its slot and a deletion while the chain stayed whole, and its next snapshot passed for a filtered one.
A snapshot now must end no row only if a heartbeat was sent in the 5 s before it. A slot that is lost in a shorter stop still costs a second snapshot, and a filter after a longer silence passes.

**Tests.** Two cases each of `DebeziumProofTest` and `ProverTest`, and `MirrorRowsTest.anUntriedQueryMarksValuesUntilTheOwnersWordWhateverSnapshotsCome`.

**Cost.** A whole snapshot that mends a loss which nothing had noticed needs a second one, or the owner's word. Each `TRUNCATE` has about a minute of the topic read again.
