# Decisions that go with a node's disk leave no `unclean_stop`

**Who found it.** A tester (a model).

**How it showed.** A node was killed while scoring, and came back on an empty folder. 27 answered decisions were gone, and the audit log said nothing.

**Cause.** `UncleanStops` keeps its only marker in the data folder.

**Open.** The registry would have to record clean stops, and audit any other new process, or the removal of a dead node.

**Test,** expected to fail. `AwkwardCallersTest.decisionsThatMayHaveGoneWithADiskAreAudited`.
