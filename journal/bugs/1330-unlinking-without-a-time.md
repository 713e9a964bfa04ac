# A row went on counting if its time was set to null with its entity

**Found by** a tester (a model).

**How it showed.** After `SET merchant = NULL, matched_at = NULL`, the sum was a plain 9,000 for 0.

**Cause.** An [unlinking](1055-unlinked-row-counts-for-good.md) was read with its time, which it does not need, and skipped if that was bad.

**Fix.** It is read without one, and its timestamp is then doubted.

**Test.** `UnlinkedRowsTest.theUpdateNeedsNoTime`.
