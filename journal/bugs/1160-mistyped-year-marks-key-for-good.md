# A mistyped year marked a returned key for good

**Found by** a tester (a model).

**How it showed.** A record dated 2207 was rejected, and its key was erased and came back. Once a new table read that topic, the key's values were `degraded` in every table, and nothing ended it.

**Cause.** The fix of 1070 widened the erasure's marks to the date of any record that it took, even one that was rejected for that date.

**Fix.** A reject whose date can't be read, or is too far ahead, widens them only to the table's `max_future` after the erasure.

**Test.** `ErasureReachTest.aRejectsMistypedYearDoesNotMarkItsKeyUntilThen`.

**Cost.** None.
