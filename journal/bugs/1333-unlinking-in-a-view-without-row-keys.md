# A view whose keys name no row serves an unlinked one

**Found by** a tester (a model).

**How it showed.** With `keyed_by_row: false`, or records without keys, an update to a null entity left a plain 9,000.

**Cause.** A view's row has no id, so an [unlinking](1055-unlinked-row-counts-for-good.md) finds it only by its record's key.

**Fix.** **Open**, with no attempt built. Finding rows by their time would let one keyless insertion mark every entity that has a row then. A shared key and the time together would find some. Without `skip_without_key`, the record is a reject, and marks.

**Test.** `UnlinkedRowsTest.soDoesOneOfAViewWhoseKeysNameNoRow`, a known bug.
