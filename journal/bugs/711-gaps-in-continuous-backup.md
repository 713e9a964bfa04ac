# Stops, outages and restores left time out of the archive

**Found by** a tester (a model), among the known limits.

| What happened | Cause | Now |
|---|---|---|
| A restore after a planned stop lacked the last acknowledged write. | Nothing was shipped after the signal. | A node that is told to stop first has the leader write a point, and waits up to 3 s. |
| A restored cluster without `--archive` was not backed up, and no alert fired. | Its restore point had an age of 0. | The age counts from the restore. It is still backed up only if asked, since a drill's points hold up the original's purges. |
| An outage of over five minutes leaves instants that can't be restored. | A primary keeps no more of its log. | Every copy keeps its log for as long as its disk and heap have room, and the registry's snapshots keep its rulings. |

**Failed attempt.** Each node first waited only for its own shipment. Those without a primary left at once, and the leader lost its majority before the point was written.

**Outages.** Only the primary knew what was shipped, and only in memory, so a restart or failover in an outage could lose instants too. So did the leader's restart, which forgot the rulings before its snapshot.
The leader now tells every node what the archive has, and a node that has not been told keeps everything.

**What is left.** The log needs a bound: the writes of an endless outage fit no disk, and refusing them would stop scoring. At the brief's rate the heap's bound comes after an estimated ten minutes for each GB. A copy that was built from a peer's store has no earlier log, and leaves a hole if it is the primary at the end. Every later instant still has those rows, and reads them with `as_of`. The refusal says so, and `RestoreSimulationTest.theInstantAfterSuchAHole…` compares each instant of a hole with the original's.
So a fix is not impossible: a restore could cut a later store back. But a manifest has only its newest Kafka offsets, identities and watermarks, so [that was not built](012-two-disks-of-three.md#copies-that-were-ahead). `RestoreSimulationTest.anInstantOfAnOutage…` is expected to fail.

**Not chosen.** Backing a restored cluster up by default. Every drill would then write into the original's archive, hold up its purges, and make its restore ask questions.

**Tests.** `ArchiveRepairsTest.aPlannedStopShipsTheLastWrite`; `ContinuousBackupTest`. `ShardHostTest.theLogOutlastsALongOutageOfTheArchiveOnAFollowerThatRestarts` and the next; `PipelineTest.aRestartKeepsTheRulingsThatTheArchiveLacks`.

**Cost.** A planned stop takes up to 3 s longer, during which the node serves. In an outage logs grow, a restart reads them all, and a purge waits. Each point costs a small message to each node. All this takes level 5.
