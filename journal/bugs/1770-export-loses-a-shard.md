# An export that ran short of memory lost a shard, and succeeded

**Found by** a tester (a model).

**How it showed.** Sized as in a container of 2.2 GB, an export wrote `_SUCCESS` over 209,568 of 240,000 rows. With 512 MB it hung in silence.

**Cause.** A worker caught only `RuntimeException`, and nobody asked for its result. Eight threads each held six row groups and two copies of a 32 MB upload. The Java client took an exchange off its queue before it copied the answer, so an `Error` there stranded the call. `Pieces` and `ArrowPieces` also let an `Error` pass for silence.

**Fix.** The rows are the sum of every cursor's result, so a worker that gave none fails the export. Uploads read from the file. Threads and row groups are sized by the heap, and Python reads three cursors at once. An `Error` in a call of the Java client ends that call.

**Tests.** `BrokenExportTest.aSmallContainerIsEnoughAndLessMemoryIsAPlainFailure`, `PiecesTest`.

**Cost.** Row groups are smaller under a heap of 3 GB. See [unfinished-exports](../unfinished-exports.md) for memory and time.
