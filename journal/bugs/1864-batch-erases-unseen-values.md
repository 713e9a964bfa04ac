# A batch erased an optional value that its staging had not seen

**Found by** testers (models), as what [1582](1582-advice-blanks-other-columns.md) left: a value that arrived between the staging and the publishing, and a first load over streamed rows.

**Cause.** Rows were looked up only as they were staged, and not at all in a first load. Stored rows don't say which nulls were meant.

| Option | Verdict |
|---|---|
| Look up a first load's rows too | It costs a backfill a look-up for each row, and leaves the race. |
| Mark left-out cells in the store | A new format for every block. |
| Ask the comparison at publishing | Chosen. It visits each replaced row anyway, and is repeated if another batch is published meanwhile. |

**Fix.** From level 7 on, the first chunk that leaves a field out tells the registry, which costs one entry. The comparison gives, for each field, when the newest value that would become null was accepted. `LeftOutFields` refuses the batch if the look-ups can't have seen that value: it came after the batch began, a revert may have brought it back, or nothing was looked up.
A batch that has both meant nulls and rows without the field may then be refused for a meant one. Nulls in every row cure that.

**What stays.** A streamed correction still means null by leaving an optional field out. A view's patch is compared at publishing only with the row of its own time, and not with an earlier one that came meanwhile.

**Tests.** `test_left_out.py`.
