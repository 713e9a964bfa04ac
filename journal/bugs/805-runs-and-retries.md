# A copy that missed loads kept runs of its own, and a retry across an upgrade is refused

**Who found it.** A model, by reading the manual and the journal.

**How it showed.** Two copies merge a load with the next, and a third load then replaces the first. A copy that missed all three keeps the replaced one apart, and never shares those files. Separately, a command's retry gets "different request" from a snapshot of an earlier release. No row is wrong, and nothing happens twice.

**Cause.** Loads merge by size and by what is current at the time. A key is bound to a hash of its command's JSON, and some commands have gained fields.

**Fix.** A copy takes the runs in which a majority has the same loads, in one commit, once their digests add up to its own. Merging loads by periods would mix replaced loads with current ones, which slows reads.

In the releases' logs only one command's hash differed: an apply from 0.1.0, whose gates have gained two defaults. `RememberedResults` also tries the hash without them.

**Left.** If all three copies grouped their loads differently, none has a majority.

**Cost.** That copy fetches those loads once.

**Tests.** `SharedRunsTest.aCopyThatMissedLoadsComesToTheSameRuns`, and for the retries `ReleasedLogsTest.aReleasesSnapshotKnowsTheRetriesOfItsCommands`.
