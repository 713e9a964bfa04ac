# An old drill brought back access

**Found by** a tester (a model).

**How it showed.** After an untouched drill, the original removed a group from `oidc` and changed `readers`. In its restore that group made an administrator's token, and the rightful reader got 403.

**Cause.** As in [703](703-drill-erases-production.md). Besides, no times were compared: the `oidc` of the cluster that began last won, and every old list of readers was intersected.

**Fix.** The newest `oidc` holds. Another cluster's `readers` count only if they changed after the restored cluster's own, or after the two parted. A change of `oidc` is now also salvaged when a snapshot is lost.

**Tests.** `FamilyTreeTest.anUntouchedDrillOrPredecessorHasNoSayInWhoReads` and `aRemovedGroupStaysOutThoughTheNewestSnapshotIsLost`.

**Cost.** None.
