# A keyless retraction took its row at every time

**Found by** a tester (a model).

**How it showed.** Under `skip_without_key`, a `_deleted` record without an entity took a row of another time. The sum was a plain 0 for 9,000.

**Cause.** An [unlinking](1055-unlinked-row-counts-for-good.md) had no time.

**Fix.** A retraction's has its time, and spares a row of any other. One without a time is a reject.

**Test.** `UnlinkedRowsTest.aKeylessRetractionTakesOnlyItsOwnTime`.
