# The wrong one of two rows with one id stayed

**Found by** reading.

**How it showed.** A row from before a field was added shared its id with a new one, and was then updated and deleted. The sum was 8,000 for 7.

**Cause.** The survivor is found by a sum of digests, and the older row's `before` had a field that its stored version lacked.

**Fix.** A transaction now comes in one write. So a `before` that matches no version is of the row from before that write, whose stored digest is taken off.

**Test.** `MirrorRowsTest.aRowFromBeforeAFieldWasAddedMayBeUpdatedWhileItSharesItsId`, which had been a known bug.

**Cost.** Two more look-ups for a change of a row that shares its id. A transaction that takes several writes can still leave the wrong row.
