# Deleting another row cleared the mark of an old deletion

**Who found it.** A tester (a model), in 3 of 500 random histories across an upgrade.

**How it showed.** A release before 0.3.0 had stored a deletion, and the entity came back with an earlier time. It read `missing` and `degraded`, as [documented](../../docs/guides/kafka.md#deletions).
Once an older row of another key was deleted, it read plain `missing`.

**Cause.** That deletion has a second row of nulls at its record's time. `OldDeletions` took it for the entity's latest row, though it spares the rows after the one that it names.

**Fix.** `OldDeletions` passes over such second rows. The nulls of the named row still count.

**Test.** `WholeOrMarkedTest.onlyTheDeletionOfALaterRowClearsTheMarkOfAnOldOne`.

**Cost.** None measured. By reading, an instant that an early build of 0.3.0 answered plainly in this case gains the mark too.
