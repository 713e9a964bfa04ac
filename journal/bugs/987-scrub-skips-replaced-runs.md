# A scrub did not read archived runs that only older instants need

**Found by** a tester (a model), as a rest of [707](707-scrub-passes-unrestorable-archive.md).

**How it showed.** An archived run that no store used any longer was damaged, and kept its size. The scrub found nothing, though instants in the window needed it.

**Cause.** `FullScrub` checked only the sizes of archived runs, and left reading them to the shards, which a merge or a purge has given other runs.

**Fix.** It reads every file of every base.

**Test.** `RestoreSimulationTest.aFullScrubReadsAnArchivedRunThatOnlyABaseStillNames`.

**Cost.** The node that runs a scrub reads all archived history, which the shards read too.
