# Features from before 0.5.0 went on counting days in UTC

**Found by** a reader of the README's limits (a model).

**How it showed.** After the upgrade, an existing feature's week in London still had [six or eight days](732-london-week-has-six-days.md), with no mark.

**Cause.** A feature's way of counting time was fixed at its definition, so that no committed read would change.

**Fix.** It now depends on the instant that is read. The upgrade stores each source's zone in the cluster's `Calendars`, and `Counting` alone says which days and which feed count at an instant.
`PlanEditions` compiles a plan again where they differ. Earlier reads, and training rows from before the upgrade, stay as they were served.

A plan's parts are the same in every edition, since nodes of two releases exchange them. A part whose features count `ago` in different zones is read once for each time that they come to.

| Weighed | Why not |
|---|---|
| Mark the values that the two rules would count differently | Furrow knows the right value. Under a daily hop nearly every score would be marked for good. |
| Split the parts by source | A node of 0.4.0 would number them otherwise. |

**Tests.** `LoadedTwinTest`: half of the seeds of its weeks, `aFeatureTakesItsSourcesDaysAtTheUpgradeAndKeepsThemThroughAChangeOfZone` and `onePartOfAnOlderModelCountsAgoInEachFeaturesOwnDays`.

**Cost.** Such a model's inputs move at the upgrade, by up to a day's rows, from those that it was trained on. Its windows are read from rows until their summaries have them.
Each read looks up its edition, and a plan takes its memory once more for each. That was not timed.
