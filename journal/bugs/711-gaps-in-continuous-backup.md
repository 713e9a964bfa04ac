# Stops, outages and restores left time out of the archive

**Found by** a tester (a model), among the known limits. **Partly fixed.**

| What happened | Cause | Now |
|---|---|---|
| A restore after a planned stop lacked the last acknowledged write. | Nothing was shipped after the signal. | A node that is told to stop first has the leader write a point, and waits up to 3 s. |
| A restored cluster without `--archive` was not backed up, and no alert fired. | Its restore point had an age of 0. | The age counts from the restore. It is still backed up only if asked, since a drill's points hold up the original's purges. |
| An outage of over five minutes leaves instants that can't be restored. | A primary keeps no more of its log. | **Open.** No data is lost: every later instant has those rows and their history. |

**Failed attempt.** Each node first waited only for its own shipment. Those without a primary left at once, and the leader lost its majority before the point was written.

**Why the log is not kept longer.** All of a node's shards share it, the heap has an index entry for each record, and only the primary knows what was shipped. So it needs bounds from the disk and the heap, and that position on every copy.

**Tests.** `ArchiveRepairsTest.aPlannedStopShipsTheLastWrite`; `ContinuousBackupTest`. `ShardHostTest.theLogOutlastsALongOutageOfTheArchiveWhileThereIsRoom` is expected to fail.

**Cost.** A planned stop takes up to 3 s longer, during which the node serves. It takes level 5.
