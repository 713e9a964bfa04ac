# A posted correction hid that its row was buried

**Found by.** `DatabaseModelTest` with posts, seed 920.

**How it showed.** A view's row was corrected over HTTP, and another row's deletion took it. An older row was then served unmarked.

**Cause.** `Outcome` forgot that the database had a row once anything was posted at its time.

**Fix.** Only a retraction makes it forget.

**Test.** That seed always runs.
