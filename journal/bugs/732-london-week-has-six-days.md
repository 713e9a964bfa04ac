# A week in London had six or eight days

**Found by** a tester (a model).

**How it showed.** A batch source's rows were dated at midnight in `Europe/London`. With `hop: 1d`, as the manual advised, a 7-day count was 8 across the spring change and 6 across the autumn one.

**Cause.** A hop rounds in UTC, and London's midnight lies on either side of UTC's.

**Fix.** The advice is now `window: 7d12h`, whose start is half a day from any midnight, in every zone. `DailyHops` refuses an apply that brings a hop of whole days and such a batch source together, by a new feature, zone or feed.
An offset for `hop` was weighed, but is a new key for what a window already says.

**Left.** A feature that exists keeps its meaning, since models were trained on it. A source whose rows spell their offsets, and that names no zone, is not recognised.

**Test.** `LosslessTwinTest` counts weeks through a year in random zones, with whatever `apply` accepts or advises.

**Cost.** None.
