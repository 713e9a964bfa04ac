# A copy that missed loads keeps runs of its own, and a retry across an upgrade is refused

**Who found it.** A model, by reading the manual and the journal.

**How it showed.** Two copies merge a load with the next, and a third load then replaces the first. A copy that missed all three keeps the replaced one apart, and never shares those files. Separately, a command's retry gets "different request" from a snapshot of an earlier release. No row is wrong, and nothing happens twice.

**Cause.** Loads merge by size and by what is current at the time. A key is bound to a hash of its command's JSON, and some commands have gained fields.

**Open.** Merging loads by periods would mix replaced loads with current ones, which slows reads. Knowing old retries would take each release's own encoding of each command. Neither was built.

**Tests,** expected to fail. `SharedRunsTest.aCopyThatMissedLoadsComesToTheSameRuns` and `ReleasedLogsTest.aReleasesSnapshotKnowsTheRetriesOfItsCommands`.
