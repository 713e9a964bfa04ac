# A node that could store nothing passed `/ready`

**Found by.** A review of the manual, by a model.

**How it showed.** One node of three had a full disk and a `failing` copy, and `/ready` answered 200. A rolling restart would have gone on to the next node.

**Cause.** Readiness asked only whether the disk hangs or reads slowly. A copy that can't write its log still applies from memory, and so stays fresh.

**Fix.** A node with a `failing` copy is not ready.

**Test.** `FullDiskTest.aNodeThatCannotWriteIsNotReadyUntilItCan`.

**Cost.** A load balancer leaves such a node out, although it could still answer.
