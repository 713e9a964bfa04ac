# A store that had missed a purge could be lent or backed up

**Found by** a model, by reading.

**How it would show.** A node returns on a disk from before a purge. Until it has purged again, a peer, a backup or a restore point can copy rows that show `purged`.

**Cause.** Nothing compared a store's mark with the catalog before copying it.

**Fix.** `Lender` and `ContinuousBackup` pass over a store that is behind a purge which has left the nodes.

**Test.** `MissedPurgeTest`, for a backup's loan and a peer's. A base uses the same check, and has no test.

**Cost.** If it is a shard's only copy, repairs and backups wait for its purge.
