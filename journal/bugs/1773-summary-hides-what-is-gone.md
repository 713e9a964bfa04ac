# An export's summary did not say what was gone or late

**Found by** three testers (models).

**How it showed.** One `--as-of` gave other rows with the same summary after a retention, an erasure and a purge. A day that the producer had not reached looked whole, and so did a stale change feed. Rejected rows were not counted.

**Cause.** The summary came from the catalog's gaps and coverage alone, before the first page.

**Fix.** `Shortfalls` also asks every shard for its watermark, its rejects and the keys that purges took. Clients take the summary after the last page. Pinning the horizon in the cursors was rejected: a purge does not wait for an export, so a long one could only fail.

**Tests.** `ExportSummaryTest`, `RejectMarksTest.aRowThatIsSentAgainClearsItsMarkButAnEarlierVersionDoesNot`.

**Cost.** Each shard is asked twice more, and reads its marks of rejects. That call waits for level 7, so until then the summary lacks five keys.
