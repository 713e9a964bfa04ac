# A disk from before a purge named deleted files, and spread them

**Found by** a tester (a model).

**How it showed.** A node came back on such a disk, and its shards had had no write since. Its copies counted as current, later purges stalled, and a restore failed 15 of 40 histories. Once the others had been rebuilt from it, 33 did.

**Cause.** A copy was rebuilt only if it lacked entries that no log still had.

**Fix.** A store whose archived file is lost asks the other members. If all are current, and one names no lost file, it is rebuilt. A store that has just been opened looks for each file that its copy's last root did not keep, and no base names a new archived file that is absent.

**Not chosen.** Giving up every store that is behind a finished purge. It may be the last copy of recent writes, and merges replace archived files too.

**Test.** `ArchiveRepairsTest.aStoreFromBeforeAPurgeIsRebuiltThoughItLacksNoWrite`.

**Cost.** A new copy lists each of its archived files once. It takes level 5. Until the next pass, within 30 s, the store can still be lent; the borrower is then rebuilt likewise.
