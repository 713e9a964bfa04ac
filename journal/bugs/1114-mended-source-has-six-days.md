# A week has six midnights once its source is declared batch

**Found by** a tester (a model). The fix of [1010](1010-advised-week-has-eight-days.md) leaves such features with release 0.4.0's rule. It is open.

**How it shows.** A loaded `caught_up` source is changed to `feed: batch`, as the manual advises. Over rows dated at midnight, its `7d` count is then a plain 6, and its `1d` count 0. A new version of the view is right.

**Cause.** `FeatureState.overLoads` is fixed when a feature is defined, so its window leaves out both the load's end and its own start.

**Weighed, not built.** To change that flag would change earlier reads. It must count from an instant, but compiled plans take a feature's window for fixed.
To set it for all new features would move a stream's hops by a microsecond.

**Test.** `LoadedSourcesTest.aWeekHasSevenMidnightsOnceItsSourceIsDeclaredBatch`, a known bug.
