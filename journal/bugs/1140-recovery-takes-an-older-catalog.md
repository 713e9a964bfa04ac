# A recovery put an older catalog in place of its own log's

**Found by** a tester (a model). [The fix for the last disk](712-last-disk-drops-its-rows.md) caused it.

**How it showed.** An acknowledged erasure was in the survivor's registry log, while its writes of `seen` and `fed-catalog` hung. After the recovery the key was served. Release 0.4.0 kept the erasure.

**Cause.** The kept catalog was taken if it was later than the last entry that was proved committed. The log can be later than both.

**Fix.** The file names the leader that made its entry, and is taken only if the log lacks that entry.

**Not chosen.** Comparing it with the log's end. A leader that wakes from a freeze may append a later entry to a log that lacks all the freeze.

**Test.** `SalvageTest.aLogThatIsAheadOfTheKeptCatalogLosesNoChangeThoughItIsNotProvedCommitted`.

**Cost.** Eight bytes in that file.
