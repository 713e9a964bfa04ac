# A zone's new rules kept deleted rows

**Found by** reading.

**How it showed.** It was not run. A `before` with a local time is read by the new rules, so its retraction is for an instant that has no row.

**Cause.** The cluster's rules for a zone change with a node's Java, which no `apply` judges.

**Fix.** If the old and new rules differ at any time that a stored row may have, the registry opens an accepted gap, which a snapshot closes. A law for the future opens none.

**Test.** `MirrorRowsTest.aLawThatMovesPastTimesMarksTheRowsUntilASnapshot`.

**Cost.** A correction of a zone's distant past also marks its tables, even those whose times all have an offset.
