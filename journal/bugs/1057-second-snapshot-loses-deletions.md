# A second snapshot loses deletions

**Who found it.** A tester (a model).

**How it showed.** Kafka Connect was killed after its snapshot and before it saved an offset, and a row was deleted meanwhile. The sum stayed a plain 9,100 for 100.

**Cause.** Connect sends every live row again, and no record of the deletion.

**Fix.** None is possible in the reader. With the guide's flattened records, a second snapshot is the same bytes as an update of each of those rows, after which the missing row must still count. The guide now says when one happens, and to load the table after it.

**Proof.** Rows A and B are sent. In one history B is deleted unseen, and a second snapshot sends A. In the other B stays, and `UPDATE t SET x = x` sends A.
Keys, values and offsets are the same, and the connector may have restarted in both. B counts only in the second. If all rows were deleted, the second snapshot sends nothing at all.

**Not built.** Other settings would tell more: `add.fields=source.snapshot` flags a snapshot's first record, and a reader could open a gap at a second one. That has not been run against the connector, and would miss an emptied table.
