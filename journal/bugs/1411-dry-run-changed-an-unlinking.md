# A dry run or a reverted load changed what an unlinking did

**Found by** a tester (a model).

**How it showed.** A row counted on if its unlinking was written before such a load and read after it. After a dry run, an unlinking under another key deleted the row unmarked.

**Cause.** In `RowOwners`, a staged row's note replaced that of the streamed row.

**Fix.** It replaces no note of a streamed row that still stands.

**Test.** `UnlinkedRowsTest.aLoadThatIsNeverPublishedHasNoSay`.
