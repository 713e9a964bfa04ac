# Lossless twins

**Problem.** Tests took the manual's rule as their oracle, so they could not find a wrong rule.

| Test | Oracle | Covers |
|---|---|---|
| `LosslessTwinTest` | A stream that loses nothing | Reads and training rows under each kind of loss, with rows dated ahead, `ago`, `via`, hops and a zone |
| `LoadedTwinTest` | A batch source that is loaded on time, and the calendar | Imports, schedules, every zone, and features from before the upgrade |
| `ScoredTwinsTest` | The calendar | Scores, score sets and training sets of a batch source on a real node, with a hole, `via` and `ago` |
| `StreamedTwinsTest` | A source that is posted every row | The same three on a real node, for a topic whose records are spoilt or expire, with `ago` |

`Window` says where a window starts and ends, and `Extent.needs` which times a value needs. `LostTimes` says which times a loss may cover.

## Runs

| Test | Seeds | Result |
|---|---|---|
| `LosslessTwinTest` | 2,000 | Passed |
| `LoadedTwinTest` | 2,000 | 2 failed: [1012](bugs/1012-skipped-last-hour-of-a-day.md), with a hop |
| `ScoredTwinsTest` | 2 | Both failed: [1011](bugs/1011-schedule-ends-loads-at-four.md) |
| `LoadedTwinTest` | 5,000 | 150 failed: 1012, with `ago` |
| `LosslessTwinTest` | 5,000 | 2,384 failed, all in its new case of erasures. The test told `expired` from `missing` on one side only. |
| `LosslessTwinTest`, `LoadedTwinTest` | 3,000 each | Passed |
| `ScoredTwinsTest` | 2 | Passed |
| `LosslessTwinTest`, `LoadedTwinTest` | 2,000 each | Passed, after [1270](bugs/1270-older-features-count-days-in-utc.md) |
| `StreamedTwinsTest` | 3 | Passed. A seed takes some 15 s, so thousands were not run. |

Restores, retirements and erasures are compared in the evaluator only, and so are a stream's `via` and hops.
