# A restart made a second reject of a deletion's tombstone

**Found by.** `DatabaseModelTest`.

**How it showed.** After a replay, one reject remained that none could apply, and its gap marked the whole table.

**Cause.** A new reader looked behind a tombstone only for a valid deletion.

**Fix.** It now recalls a rejected one too.

**Tests.** `DatabaseModelTest` showed it in one of 2,000 seeds. `TopicMishapsTest` has the case.
