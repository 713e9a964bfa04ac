# A week in London had six or eight days

**Found by** a tester (a model).

**How it showed.** A batch source's rows were dated at midnight in `Europe/London`. With `hop: 1d`, as the manual advised, a 7-day count was 8 across the spring change and 6 across the autumn one.

**Cause.** A hop rounded in UTC, and a day was always 24 hours.

**Failed attempt.** Such hops were refused, and `window: 7d12h` was advised. That [had eight days too](1010-advised-week-has-eight-days.md). Both are gone.

**Fix.** Over a source with a zone, a window, hop or `ago` of whole days counts calendar days. `LocalDays` has the arithmetic, and `Window` alone says where a window starts and ends, for the registry and the evaluator.
Folds need a start that never moves back, so the clock stands still during a repeated hour. Where midnight is skipped, as in Santiago, the change counts as that midnight.

A feature stores its zone when it is defined. So an edit of `time_zone` changes no answer. Those of earlier releases [take it at the upgrade](1270-older-features-count-days-in-utc.md).

**Test.** `LoadedTwinTest` reads weeks through a year in random zones, at awkward hours and with `ago`.

**Without a zone,** a batch source's `hop: 1d` with `ago` still had the day that had begun, so a week had eight. It now ends at midnight in UTC.
That would cost a source that is loaded hourly today's rows. So one whose `max_lag` is under a day keeps them, in any zone. So does an older feature whose source was loaded more often than daily. `load_every` would not do, since it is optional, and 0.4.0 had none.
The tests are `LoadedTwinTest.andInASourceWithoutAZone` and `EvaluatorModelTest`.

**Cost.** Each such window looks up its zone's rules a few times for a read. That was not timed. Sources without a zone pay nothing.
