# One snapshot gave two values of `_unknown_entity`

**Found by** a tester (a model).

**How it showed.** A borrower's events were all retracted after a label's time. The row said true while a summary served, and false afterwards.

**Cause.** Having met a row at the label's time answered for the snapshot, and whether a read meets one depends on its way.

**Fix.** A key is known if a table had it at the snapshot, at the label's time, or in the row's simulation. Meeting a row only spares that search. Earlier snapshots follow this too, since they had no one answer.

**Test.** `EveryCrossingTest`.

**Cost.** One or two more look-ups for a key that the snapshot lacks.
