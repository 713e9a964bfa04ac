# A week in London had six or eight days

**Found by** a tester (a model).

**How it showed.** A batch source's rows were dated at midnight in `Europe/London`. With `hop: 1d`, as the manual advised, a 7-day count was 8 across the spring change and 6 across the autumn one.

**Cause.** A hop rounded in UTC, and a day was always 24 hours.

**Failed attempt.** Such hops were refused, and `window: 7d12h` was advised. That [had eight days too](1010-advised-week-has-eight-days.md). Both are gone.

**Fix.** Over a source with a zone, a window, hop or `ago` of whole days counts calendar days. `LocalDays` has the arithmetic, and `Window` alone says where a window starts and ends, for the registry and the evaluator.
Folds need a start that never moves back, so the clock stands still during a repeated hour. Where midnight is skipped, as in Santiago, the change counts as that midnight.

A feature stores its zone when it is defined. So those of earlier releases keep the meaning that models were trained on, and an edit of `time_zone` changes no answer.

**Test.** `LoadedTwinTest` reads weeks through a year in random zones, at awkward hours and with `ago`.

**Open.** Over a batch source with no `time_zone`, `hop: 1d` with `ago` includes the day that has begun, so a week of rows dated at midnight has eight.
`LoadedTwinTest.andInASourceWithoutAZone` is expected to fail.

**Cost.** Each such window looks up its zone's rules a few times for a read. That was not timed. Sources without a zone pay nothing.
