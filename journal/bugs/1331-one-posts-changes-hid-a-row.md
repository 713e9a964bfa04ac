# One post's changes hid a row from its unlinking

**Found by** a tester (a model).

**How it showed.** A post deleted a row and brought it back at an earlier time. After an update to a null entity it still counted, unmarked.

**Cause.** `RowOwners` sorts notes by acceptance and offset, which one post's rows share. So the latest by event time passed for the last.

**Fix.** A posted row's note has its place in the write as its offset.

**Test.** `UnlinkedRowsTest.theLastOfOnePostsChangesIsTheOneToUnlink`.
