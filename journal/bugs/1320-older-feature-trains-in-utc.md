# An older feature was trained in UTC days, and served in local ones

**Found by** a tester (a model), in the fix of [1270](1270-older-features-count-days-in-utc.md).

**How it showed.** After the upgrade from 0.4.0, a feature and its new twin served alike. Over imported history, one's week had seven rows and the other's eight, with no mark. So training again did not mend a model.

**Cause.** A simulation took the feed from the snapshot, but the calendar from the label's time.

**Fix.** Its windows take both from the snapshot. So does `ago`, for a label from before the feature's definition. For a later label, `ago` counts as serving did then, since it is taken before anything tells whether the value is simulated.

**Test.** `LoadedTwinTest.anOlderFeatureIsSimulatedInTheDaysThatItNowCounts`.

**Cost.** Such a feature's simulated values differ between snapshots from before and after the upgrade.
