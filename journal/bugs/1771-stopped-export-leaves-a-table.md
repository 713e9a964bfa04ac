# A stopped, killed or failed export passed for a table

**Found by** a tester (a model).

**How it showed.** After Ctrl-C, SQL read 127,200 of 1,500,000 rows without a word. After a kill, `furrow import` published them. A cut answer of the store left `_SUCCESS` over no rows. Two exports could share a folder.

**Cause.** Each part got its last name at once, and no reader asks for `_SUCCESS`. Only an exception led to tidying up, and only of the names whose writes had returned.

**Fix.** `ExportFolder`, and its twin in Python, as [unfinished-exports](../unfinished-exports.md) explains. An upload whose last answer is lost is aborted, and then recognised by a name in its metadata.

**Tests.** `BrokenExportTest`, `BucketsTest.anObjectOfSeveralPartsIsWrittenThoughEachFirstAnswerIsLost`, `test_exports.py`.

**Cost.** One more object is written and deleted, and the folder is listed twice.
