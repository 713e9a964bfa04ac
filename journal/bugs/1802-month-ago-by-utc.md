# Under `ago: 1mo`, a derived feature over a stored view had UTC's time

**Found by** a tester (a model).

**How it showed.** At midnight of 1 March in Prague, the days since a report were -2 a month ago, where a read of 1 February gave 1.

**Cause.** The calendar was looked for only among the aggregates behind the feature.

**Fix.** It is that of the aggregates, or else of the stored features, or, if the feature names none, that of its time's parts. What was served before level 7 replays and trains as it was.

**Test.** `EarlyEndsTest`.

**Cost.** None.
