# In a restored cluster, `purged` was false

**Found by** a tester (a model).

**How it showed.** An erased row stayed readable in the archive after its erasure was `purged`.

**Cause.** The root `restored` kept the old files until one leader had counted six hours, and the purge did not wait for it.

**Fix.** The leader releases that root once every copy has one of its own, and a purge waits until it has.

**Test.** `ArchiveRepairsTest.aRestoreLetsItsFilesGoOnceTheStoresHoldTheirOwn`.

**Cost.** None.
