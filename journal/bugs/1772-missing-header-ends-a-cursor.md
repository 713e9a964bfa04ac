# A missing header ended an export's cursor

**Found by** a tester (a model), by reading.

**How it showed.** Behind a gateway that drops unknown headers, an export had one page of each shard, and `_SUCCESS`. Python took a page that was cut after its schema for an empty one, and gave up at a 408. A cursor that decoded to `null` got 500.

**Cause.** Only the absence of `Furrow-Next` said that a page was the last. Arrow's reader takes the end of its input for the end of a stream.

**Fix.** A page's own metadata has the next cursor, or says that there is none. From a node of 0.6.0, the absence of the header counts only if `Furrow-Request-Id` came back. Python requires Arrow's last message in every answer, and asks again after a 408 unless the call is a change. `furrow backup` likewise took a chunk of any length, and now requires each file's size.

**Tests.** `BrokenExportTest.aGatewayThatDropsHeadersEndsNoCursor` and `aBackupWhoseChunksAreCutFailsToo`, `ExportSummaryTest.aCursorOfNullIsBadInput`, `test_exports.py`.

**Cost.** A page gains the metadata `furrow.next`. Earlier clients ignore it.
