# A restore took a drill for the original

**Found by** a tester (a model).

**How it showed.** The original had a patch and a rollback that a drill in the same archive lacked. A restore `--at` the time of the crash, or one after a drill that followed the original's stop, served a plain 1,600 for 400.

**Cause.** `Lineages` dropped each cluster that had ended before the instant, or before another was restored, and took the one that was left without a word.

**Fix.** An archive with several clusters needs `--from-cluster`. The refusal gives each one's parent and the instant of its fork, which the audit log's `restore` entries have recorded since 0.4.0. Every restore prints its cluster and instant.

**Not chosen.** Letting a cluster replace the one from whose newest instant it was restored. A drill after a planned stop does exactly that, and may then rehearse anything.

**Tests.** `FamilyTreeTest.noDrillPassesForTheOriginal`; `ContinuousBackupTest`.

**Cost.** One more option for as long as a predecessor or drill is in the archive.
