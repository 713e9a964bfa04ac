# A bucket's folder objects stopped a restore

**Found by** a tester (a model).

**How it showed.** With an empty object for each folder, as copying and mounting tools leave, `init` died with a `NumberFormatException`.

**Cause.** Every listed key was parsed as one of Furrow's.

**Fix.** Neither kind of store lists markers of folders or hidden files. Among the backups, any other name that Furrow can't have written is passed over too.

**Tests.** `ObjectStoreTest.whatCopyingAndMountingToolsLeaveIsNotListed`; `RestoreSimulationTest.othersFilesAmongTheBackupsAreLeftAlone`.

**Cost.** None.
