# A retraction from before `fixed_entity` took its row at every time

**Found by** a tester (a model).

**How it showed.** A topic had a row at two times, and a post retracted the first. The source then gained that topic and `fixed_entity`. The row was gone, unmarked.

**Cause.** `ChangeAppender` took each post from before that line for a change.

**Fix.** A retraction among them counts only at its own time, as in a change feed. So does a `__deleted` row, against a record that is read later.

**Test.** `TopicMishapsTest.aRetractionFromBeforeTheChangeFeedTakesOnlyItsOwnTime`.
