# Two nodes that uploaded a file at once left two objects

**Who found it.** `ArchiveTest`, twice.

**Cause.** A node listed a file's objects and then put its own, under a new name. Only uploads within one process took turns.

**Fix.** `UploadTurn`, an empty object that is put if absent. It is advice, and is waited for only so long, so the archive's invariant does not rest on it.

| Rejected | Why |
|---|---|
| One name for each file | A paused collector could delete an object that was made again. |
| The loser deletes its object | A third node may have seen only that one standing, and the loser may wake long after its root is gone. |

**Test.** `UploadRaceTest`. Three nodes left 42 objects of 20 files.

**Cost.** A put, a listing and a delete more for each upload. A node that dies in one holds that file's next upload back for 10 s or more.
