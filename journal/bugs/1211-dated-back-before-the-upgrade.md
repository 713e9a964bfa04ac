# A row that was dated back under 0.4.0 keeps its old value

**Who found it.** A tester (a model).

**How it showed.** After the upgrade and `keyed_by_row: true`, the view still serves the version with the later time, unmarked.

**Cause.** `ViewAppender.undo` retracts or doubts that version when the change is stored, and 0.4.0 did neither.

**Fix.** A read finds the later record in the notes, and marks the value: see `OldMoves`. Sending the row again, or a load, ends that. So it is for a row that 0.5.0 read before the declaration.
The catalog keeps the instants at which a view's keys changed their meaning, so earlier reads keep their answers.

**Cost.** Reading a row that was accepted before the declaration also reads its entity's notes since then.

**Left.** Rows of 0.3.0 have no notes. A retention that ends the earlier time takes the note, and so the mark.

**Tests.** `UndoneCorrectionsTest.aRowThatWasDatedBackBeforeTheUpgradeIsMarked`, and the next.
