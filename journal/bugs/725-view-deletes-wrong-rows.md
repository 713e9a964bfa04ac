# A view's deletion took too much or too little

**Found by.** A tester (a model).

**How it showed.** A row was dated back and then deleted, and its first value stayed. Deleting row 4 of borrower 4 took that borrower's other row. A load of later times ended the mark of a tombstone that was never applied, or was lost.

**Cause.** What a key means was guessed from one record. Gaps began at `complete_from`, though a view serves rows of any age.

**Fix.** `keyed_by_row` says whether a key names one row. If so, `ViewAppender` retracts its later-dated versions. If that is undeclared, it marks them, since a topic that is keyed by entity after the connector looks the same.
A key is no longer the entity in a change feed, unless declared so, nor where the entity's rows have other keys. A gap that may hide a deletion reaches back to `LostTimes.firstDeletable`.

**Tests.** `DatabaseModelTest`. `TopicMishapsTest`.

The test found three more of the kind. A row that came back and was then dated beneath its own deletion read as null. One that came back hid a later row of another key, and a row that was deleted before its own time left its older versions; both are now marked.

**Cost.** No load fills such a gap in a view, so an entity without a row is marked until the gap is closed.
