# Training's windows over a batch source differed from serving's

**Found by** a tester (a model).

**How it showed.** With `--available-after 1d`, a sum `ago 30d` ended 31 days back in training. With the same delay in an `available_at` column, a week had 144 rows for 168. Neither was marked.

**Cause.** The end of a simulated import took one time, which was the instant for one caller and the event time for the others. Seven classes each put a window's ends together by hand.
And an import without a delay of its own counted as having none, while the store hid its rows until they were available.

**Fix.** `Extent.needs` alone says which times a value needs, and takes both times. Imports arrive in the order of event time, so a window ends at the first row that is still to come.
That also mends two imports with unlike delays, and one that was replaced with another delay. Snapshots from before level 5 keep their rows.

| For `available_at` | Why not |
|---|---|
| End windows by the rows' greatest delay | One late correction would move every window back by months, unsaid. |
| End them at the first row that is not available | It is no load's end: a week of hourly rows has 167. |
| **Require `--available-after`, and refuse a later row** | Chosen. Older imports without it give `degraded` values in new snapshots. |

**Left.** An older import that gave both, with rows later than its delay, is not marked. Those rows count as late ones.

**Tests.** `LosslessTwinTest` trains on imports, and compares with a twin that was loaded on time. `EarlierTimesTest` has the refusals.

**Cost.** An import into a batch source needs one more option.
