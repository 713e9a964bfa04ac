# An explanation listed rows past its window's end

**Found by** a tester (a model). The fix of [1010](1010-advised-week-has-eight-days.md) caused it, and no release had it.

**How it showed.** A week with a daily hop ended at midnight, and its load at six. The decision counted 168 rows, and `furrow explain` said that it saw 174.

**Cause.** `RowsBehind` asked where the windows began, and took the time read for their end.

**Fix.** It asks `Extent.needs` for both.

**Test.** `EarlierTimesTest.anExplanationEndsWhereItsWindowDoes`.

**Cost.** None.
