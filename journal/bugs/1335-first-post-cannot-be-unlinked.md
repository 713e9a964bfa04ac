# A row posted before its shard's first record could not be unlinked

**Found by** a tester (a model).

**How it showed.** It counted on, unmarked, after an update to a null entity.

**Cause.** Only records and loads told a shard to keep the notes that an [unlinking](1055-unlinked-row-counts-for-good.md) needs.

**Fix.** Posts do too.

**Test.** `UnlinkedEventsTest.aRowThatIsPostedBeforeAnyRecordIsFoundToo`.
