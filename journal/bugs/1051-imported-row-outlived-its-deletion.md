# A view's imported row outlived its deletion

**Who found it.** A tester (a model).

**How it showed.** Under `keyed_by_row`, an imported row was dated back and then deleted. Its old values were served plain, before and after the deletion.

**Cause.** Dating back writes a streamed retraction, which never beats a batch's row. A doubt would not have served, since a batch's row settles it.

**Fix.** A view notes both times in `moved`, as a source does. A read is marked while a batch has a row at the old time, or hides the new one. A later record or post at that time ends the note.

**Tests.** `DatabaseModelTest` with `CONNECTOR_AND_IMPORTS` failed for 13 of 50 seeds without the fix.

**Cost.** Each read of a view in which any row was dated back looks in `moved`. A batch's row has no key, so one that the topic never had at that time is still not tied to its later changes.
`UndoneCorrectionsTest.aChangeDatesBackAnImportedRowThatTheTopicNeverHad` is expected to fail.
