# Decisions that go with a node's disk leave no `unclean_stop`

**Who found it.** A tester (a model).

**How it showed.** A node was killed while scoring, and came back on an empty folder. 27 answered decisions were gone, and the audit log said nothing.

**Cause.** `UncleanStops` keeps its only marker in the data folder.

**Fix.** The registry keeps each node's last process, and a clean stop writes its id into the folder. The next process reports what it finds there, so an empty or old folder is audited. So is the removal of a node that is down.

**Left.** A process that loses its disk before the registry has heard of it is audited only if the node had an earlier one.

**Cost.** One entry for each start, at level 5. Emptying a folder after a clean stop is audited too.

**Test.** `AwkwardCallersTest.decisionsThatMayHaveGoneWithADiskAreAudited`.
