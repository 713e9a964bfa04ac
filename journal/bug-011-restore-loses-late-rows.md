# A restore's gap left out rows that had arrived late

**How it showed.** A payment dated an hour before a backup was acknowledged after it. After a restore, with the gap filled as
documented, the sum was 10 for 110, and `present`.

**Cause.** The gap began at the backup, or at the stream's watermark then. But a row that is sent over HTTP may have any event time.

**Fix.** The gap begins at the table's `complete_from`, as a Kafka gap without `max_lateness` does. The registry opens it so in the
entry that restores, so the job that widened it a second later is gone. Entries of earlier releases apply as they did.

**Test.** `RestoreGapTest.aLateRowIsWithinTheGapWhichSparesTrainingRowsFromBeforeTheBackup`, and `RestoreTest` in `registry`.

**Cost.** Filling the gap takes a load of all the streamed history that no load owns yet. Sending the rows again and closing the gap,
or accepting it, is no more work than before.

**Still open.** A load or patch that was published after the backup is lost unmarked, if its rows are in a batch view, in a range that a load
owns, or in a table that only Kafka feeds. The backup has no trace of it, so the only cure is to mark every value of every table after each restore.
That was not built. `RestoreGapTest.aPatchAfterTheBackupIsNotLostUnsaid` shows it, and is expected to fail.
