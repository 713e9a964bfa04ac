# A feature that is mostly zero drifted by chance in a small holdout

**Found by** a tester (a model), as a lead. With 100 rows, 61 more of 500 sound features passed a PSI of 0.2 than by deciles alone.

**Cause.** [Bug 803's fix](803-console-hides-trouble.md) gave bins to what lies outside the range of the few other values. The holdout leaves those empty by construction, and new rows fall into them by chance.

**Fix.** Those bins take a holdout of 400 rows. The halves remain.

**Test.** `MeasuresTest.valuesBeyondTheFewThatASmallHoldoutHasAreNoDrift`.

**Cost.** With a smaller holdout, a move of those few values shows only as an empty half.
