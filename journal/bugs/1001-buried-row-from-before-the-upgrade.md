# A view served an older row in place of one from before the upgrade

**Found by.** `DatabaseModelTest`, seed 4980.

**How it showed.** A later row's deletion took a row that level 4 had stored. A third row, dated before both, was then served unmarked.

**Cause.** `Outcome` remembered only the rows whose records said that they were a change feed's, which level 4's did not.

**Fix.** It remembers all, and they count once any of the entity's rows says so.

**Test.** `TopicMishapsTest.aRowFromBeforeTheUpgradeIsNotBuriedUnmarked`.
