# Three ways in which a restore was not what it seemed

**Found by** testers (models), by reading. Each is shown by its test, and none on real nodes.

| | What happened | Cause | Fix | Test |
|---|---|---|---|---|
| 1030 | After all machines were put back, the archive joined their new log to the old one, so a restore had other rows than the cluster. | Only a recorded recovery started the tracks afresh. | So does a last point whose time is in none of the registry's reigns. | `RestoreSimulationTest.noPointJoinsTheLogOfMachinesThatWerePutBackToTheOneBefore` |
| 1031 | A restore with `--at` read a topic unasked, though its definition had been changed and changed back. | Only the newest catalog was compared. | So is the one before each later edit that the recent audit log names. | `FamilyTreeTest.aDefinitionThatWasChangedAndChangedBackLeavesARestoreToBeConfirmed` |
| 1032 | A restore that goes on reading the archive said nothing of lost old runs. | It did not look for them. | It names one, and needs confirming. A refusal would let one old file stop every restore. | `RestoreSimulationTest.aFullScrubReadsAnArchivedRunThatOnlyABaseStillNames` |

**Cost.** Such a restore lists each archived file once.
