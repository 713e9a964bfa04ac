# A week had six midnights once its source was declared batch

**Found by** a tester (a model). The fix of [1010](1010-advised-week-has-eight-days.md) left such features with release 0.4.0's rule.

**How it showed.** A loaded `caught_up` source was changed to `feed: batch`, as the manual advises. Over rows dated at midnight, its `7d` count was then a plain 6, and its `1d` count 0.

**Cause.** A feature stored at its definition whether it was over loads, and compiled plans took its window for fixed.

**Fix.** `Counting` works that out from the source's history, for the instant that is read. A plan has an edition for each answer that it has met: see [1270](1270-older-features-count-days-in-utc.md).

**Tests.** `LoadedSourcesTest.aWeekHasSevenMidnightsOnceItsSourceIsDeclaredBatch`, and a third of the seeds of `LoadedTwinTest`'s weeks.

**Cost.** That of 1270.
