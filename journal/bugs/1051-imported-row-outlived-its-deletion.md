# A view's imported row outlived its deletion

**Who found it.** A tester (a model).

**How it showed.** Under `keyed_by_row`, an imported row was dated back and then deleted. Its old values were served plain, before and after the deletion.

**Cause.** Dating back writes a streamed retraction, which never beats a batch's row. A doubt would not have served, since a batch's row settles it.

**Fix.** A view notes both times in `moved`, as a source does. A read is marked while a batch has a row at the old time, or hides the new one. A later record or post at that time ends the note.

**Tests.** `DatabaseModelTest` with `CONNECTOR_AND_IMPORTS` failed for 13 of 50 seeds without the fix.

**Cost.** Each read of a view in which any row was dated back looks in `moved`.

**Remainder.** A batch's row has no key, so one that the topic never had was not tied to its changes. Nothing tells its dating back from another row's insertion at an earlier time.
So `ValueFinder` marks it once a key first appears after the batch, at an earlier time, by a row or a deletion. A later load ends that.
`UndoneCorrectionsTest` and the stories of `IMPORTS_THEN_CONNECTOR` show it. A read that serves a batch's row now looks for such notes.
A change that was read before the batch was published still yields to the batch.
