# A backlog undid a row that was posted to a view

**Found by.** A tester (a model). Release 0.4.0 has it too.

**How it showed.** A view's row was corrected over HTTP while its reader was behind. An older record was then read, and the value was a plain 9,000 for 7.

**Cause.** A row that is posted to a view has no provenance, so no record was [judged](720-grown-topic.md) against it.

**Fix.** `ViewAppender` also finds the rows without a link that were accepted since a record was written, and takes each for a posted rival. A post ends a doubt at its time.

**Not chosen.** A note for each post: reads of deletions and rejects' marks tell a posted row by its lack of one.

**Tests.** `TopicMishapsTest.aBacklogDoesNotUndoAPostedRow`, and `DatabaseModelTest`'s stories with posts.

**Cost.** One more look-up for each entity in a write from a view's topic. It was not timed.
