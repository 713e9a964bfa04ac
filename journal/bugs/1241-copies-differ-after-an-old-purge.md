# Copies differ on 410 for rows that 0.4.0 purged

**Found by** a tester (a model).

**How it shows.** After an upgrade, a read that needs rows from before a retention's horizon gets 410 on one copy or restore, and an answer on another.

**Cause,** by reading. Under 0.4.0 each copy chose and noted its own expired rows. In a mixed cluster only the old nodes remove any. [709](709-purge-changes-marks.md) makes copies agree only on what expires from level 5 on.

**Checked.** The tester's upgrade was run again, with each answer held against the first that its question ever got. None differed: a copy gives the original answer or 410.

**Not fixed.** No fix was built.

| Considered | Why not |
|---|---|
| Every copy answers | One lacks the rows, and its note does not say whether any stood. |
| Every copy refuses whatever 0.4.0 may have taken | No copy knows what the others took, so right answers of committed instants would become 410 on all. |
| Rebuilding every copy from one at the finish | That would work, but moves all the data. |

**Test.** `ExpiredEntitiesTest.copiesAgreeOnWhatOnlyOneOfThemPurgedUnderRelease040` is expected to fail. It writes 0.4.0's note by hand.
