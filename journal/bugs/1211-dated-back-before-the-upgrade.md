# A row that was dated back under 0.4.0 keeps its old value

**Who found it.** A tester (a model).

**How it showed.** After the upgrade and `keyed_by_row: true`, the view still serves the version with the later time, unmarked.

**Cause.** `ViewAppender.undo` retracts or doubts that version when the change is stored, and 0.4.0 did neither.

**Fix.** **Open**, with no attempt yet. A read could find it in the notes, if the store knew the declaration and its instant. Until then, load the view again.

**Test.** `UndoneCorrectionsTest.aRowThatWasDatedBackBeforeTheUpgradeIsMarked`, which is expected to fail.
