# The upgrade from 0.3.0 marks right values

**Who found it.** A tester (a model).

**How it showed.** A plain source had one id at two times, or a time corrected by a retraction and a new row. After the upgrade its right totals were `degraded`, Feast's lookups got 409, and no list named the table.

**Cause.** Nothing that 0.3.0 stored says which sources were change feeds, so `OldDoubles` takes each for one.

**Open.** No fix was tried. To drop the mark would pass a real change feed's doubles as right. The cure is a survey that lists such sources, and a way for a team to say that one was no change feed.

**Test,** expected to fail. `ChangeFeedTest.anUpgradeDoubtsNoTimeThatAPlainFeedHadCorrected`.
