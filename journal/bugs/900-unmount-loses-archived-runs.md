# An unmounted folder took the only copy of old runs

**Found by** a tester (a model).

**How it showed.** The archive's folder was an empty mount point for 10 s, just after a node had begun to shed. It uploaded beneath it, read that back, and deleted its own files. 32 of 80 histories failed.

**Cause.** The label was looked for once in a pass, which may take hours.

**Fix.** A node's `FolderObjects` requires the label before and after each put, before each delete, and after each listing or empty read.

**Test.** `ObjectStoreTest.aStoreThatCannotBeUsedNeverPassesForEmpty`.

**Cost.** A few more `stat` calls for each object.
