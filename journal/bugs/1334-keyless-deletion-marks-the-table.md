# Deleting a keyless row without a time marked the whole table

**Found by** a tester (a model).

**How it showed.** Under `skip_without_key` and `whole_deletions`, its insertion was skipped, but its deletion was a reject without an entity.

**Cause.** A deletion always had to have a time.

**Fix.** A keyless one needs none, where it is an [unlinking](1055-unlinked-row-counts-for-good.md). Without `whole_deletions` it is still a reject.

**Test.** `UnlinkedRowsTest.norDoesAKeylessRowsDeletionIfItIsWhole`.
