# A backlog undoes a row that was posted to a view

**Found by.** A tester (a model). Release 0.4.0 has it too.

**How it showed.** A view's row was corrected over HTTP while its reader was behind. An older record was then read, and the value was a plain 9,000 for 7.

**Cause.** A row that is posted to a view has no provenance, so no record is [judged](720-grown-topic.md) against it.

**Fix.** None yet, and none was attempted. Such a row needs a note, as a source's posted change has. But reads of deletions and rejects' marks tell a posted row by its lack of one, and must change with it.

**Tests.** `TopicMishapsTest` has the expected failure.
