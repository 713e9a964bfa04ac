# A deleted row came back in a grown topic without timestamps

**Found by.** `DatabaseModelTest` with posts, seed 100.

**How it showed.** A row was dated later and then deleted, in another partition. Its first version was served unmarked.

**Cause.** A read plays the order of timestamps and that of acceptance. Each timestamp was its row's time, and both orders put the deletion first.

**Fix.** `ViewAppender` notes a doubt where a row and its key's later-dated deletion have no order. The key's next record ends it, or a load of both times. At first a load of the deletion's time did, which seed 338 showed.

**Test.** Both seeds always run.
