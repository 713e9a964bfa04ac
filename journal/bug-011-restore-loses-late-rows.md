# A restore's gap left out rows that had arrived late

**How it showed.** A payment dated an hour before a backup was acknowledged after it. After a restore, with the gap filled as
documented, the sum was 10 for 110, and `present`.

**Cause.** The gap began at the backup, or at the stream's watermark then. But a row that is sent over HTTP may have any event time.

**Fix.** The gap begins at the table's `complete_from`, as a Kafka gap without `max_lateness` does. The registry opens it so in the
entry that restores, so the job that widened it a second later is gone. Entries of earlier releases apply as they did.

**Test.** `RestoreGapTest.aLateRowIsWithinTheGapWhichSparesTrainingRowsFromBeforeTheBackup`, and `RestoreTest` in `registry`.

**Cost.** Filling the gap takes a load of all the streamed history that no load owns yet. Sending the rows again and closing the gap,
or accepting it, is no more work than before.

**Still open.** A load, patch or revert that came after the backup is lost unmarked, if its rows are in a batch view, in a range that a load
owns, or in a table that only Kafka feeds. `RestoreGapTest.aPatchAfterTheBackupIsNotLostUnsaid` shows it, and is expected to fail. A recovery from one
disk has the same limit for the entries that the disk lacks.

A backup is the same bytes whether or not a patch followed it, so a restore can only mark both cases or neither. Marking both was built: a restore opened an
accepted gap on every such table, which only later loads or the team's `gaps close` ended. That test then passed. But every value of every loaded or Kafka table was
`degraded` after every restore, also one that lost nothing, and even once its documented gap was filled. A check of random histories, which requires whole values to
be plain after a restore, failed on 15 of 16 seeds. So it was taken out again, and the manual says to repeat those batches before callers move.

**Attempt to break it.** A tester (a model) found one more loss, which is open too: a row that is dated up to `max_future` ahead can lie past the gap's end, if the restore
comes within that time. Ending the gap that much later would keep it from being filled for an hour after every restore, since no load may reach into the future.
`RestoreGapTest.aLostRowThatWasDatedAfterTheRestoreIsNotLostUnsaid` shows it, and is expected to fail.

The random histories also found that a gap which now starts at the source's `origin` refused a total read before that origin, which has no rows to lose. It is
whole from the upgrade on (`WholeOrMarkedTest.aGapFromTheOriginTakesNothingFromATotalBeforeIt`).
