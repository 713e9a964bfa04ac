# A cluster that was recovered from before a leap of time was not backed up

**Found by** a tester (a model), who tried to break [1744](1744-restore-carries-future-times.md).

**How it showed.** The time leapt an hour, and the machine was put back and recovered. No restore point followed, and no `problem` said why. A restore of a later write's instant succeeded, and gave the abandoned history.

**Cause.** The newest point was the one with the greatest time. After a long leap the abandoned history had also raised the pruner's floor past the present, which would have deleted every new chapter.

| Option | Verdict |
|---|---|
| Order heads by the witness's era | Points of 0.6.0 have none, and floors, bases and pruning go by time too. |
| Refuse such a recovery | It leaves only a restore, which has the same archive to choose from. |
| Delete the abandoned points | Only they have the erasures that the confirmation must repeat. |
| Name them in one object | Chosen. |

**Fix.** A writer that starts asks whether the newest point is dated after the last recovery, while its chapter's snapshot lacks that recovery. If so it lowers the floor and writes an `AbandonedHistory`. That also covers a short leap which the present has already overtaken, where the abandoned points would have stood for instants after the recovery.
`Lineage` passes those points over, `DeadEnds` reads them until a confirmation has repeated their withdrawals, and the pruner deletes them with their bases. A purge waits for that. A writer that still finds a point ahead of it reports a `problem`.

**Test.** `RestoreSimulationTest.aClusterThatIsRecoveredFromBeforeALeapOfTimeIsBackedUp`, with leaps of 61 s to 400 days.

**Cost.** One more listing to find the newest point. A new leader of a cluster that was ever restored or recovered reads one snapshot. Earlier releases ignore the new object, and behave as they did.
