# A confirmation without the archive gave up its erasures for good

**Found by** an engineer (a model), from a lead.

**How it showed.** The last disk of three had missed an erasure, and the recovery was confirmed with `without the archive:`. The archive came back, and had the erasure. Yet a later restore served the borrower, as did the cluster. Revocations and `readers` went the same way.

**Cause.** Any confirmation counted as having read the archive's record of the lost time. Restores then skipped that record, and the pruner deleted it.

**Fix.** The catalog notes that the archive has not been read for that recovery. Until it has, restores read the record, and nothing is pruned. The leader tries every 5 s, and repeats what it finds.

**Tests.** `LostWithdrawalsTest.aRestoreAfterAConfirmationWithoutTheArchive…` and the next two; `ArchiveAwayAtRecoveryTest`.

**Cost.** One new entry, from level 5 on. Lost `readers` are intersected with today's, so a right that was given meanwhile may need applying again.
If the record revokes the last administrator's token, all of it waits for another token, and only the leader's log says so. Of a damaged record, the leader repeats what is left without asking.
