# Percentiles, modes, sketches, the newest events and computed values

## The problem

Public sets of credit and fraud features need the last N events, the commonest value, percentiles and expressions. A merchant with 10 M events
in 30 days also needs a distinct count, which takes seconds when it is exact. Every measure but the distinct set was a few longs, and none of these is.
Each result must depend only on the set of events, and be the same in every later release.

## One accumulator for all

`Collector` saves and merges any `Partial`, and each kind of state is one class. Checkpoints, summaries and remembered windows needed three changes:

- A summary keeps the rows that any measure names, where it knew only `first` and `last`.
- Such a measure has a checkpoint page of its own. A page over 64 KB stops spans from growing, and five sketches on one would have.
- `percentile`, `mode` and a large `newest` get a second scan. One measure that is too large to save takes its whole scan off the summary, and its window off checkpoints.

## `approx_distinct`

2% in 99 cases of 100 needs a standard error under 0.776%. The errors here are the published ones; only the last option was built.

| Option | Error | Against it |
|---|---|---|
| HyperLogLog, 2^14 or 2^15 registers | 0.81%; 0.57% | The first misses. The second goes through 32,768 registers for each merge and estimate, where a whole `sum` takes 4 µs. |
| DataSketches' HLL or CPC | Enough | Their default estimators depend on the order of updates, and change after a merge. |
| hash4j's UltraLogLog, 2^14 | 0.61% | Independent of order, but a release of the library could change the estimator, and so past reads. |
| Flajolet-Martin bitmaps of 12,288 bits, with Lang's ICON estimator | 0.63% | Our own 130 lines. A merge is an OR, and the estimate needs only a count of bits. |

`SketchesTest` checks the bound on 1,000 sets of each of seven sizes, and freezes four estimates. Up to 128 values the hashes are kept, so the count is exact.

## `approx_percentile`

KLL and t-digest depend on order. Fixed logarithmic buckets, as in DDSketch, do not, and their counts subtract, so a correction keeps the summary.
They are a number's leading seven bits, which needs no logarithm. 32 buckets for each power of two would give 1.6% of the value. 64 give 0.8%, which leaves more room for a reader who takes "2%" to be about ranks.

## Exact `percentile` and `mode`

A page holds up to 512 values with their counts. The limit is fixed, so a span is too large whenever a part of it is, and building checkpoints never refolds rows for it.
Values beyond a fold's memory are recounted: a rank by narrowing a range 14 bits a pass, and a mode in passes by hash.

## `newest`

Scanning backward from the newest event is simpler, but a rare filter reads the whole window. So the newest rows are a mergeable measure, and a second fold
computes any aggregate over them. The first version gave 0 from summaries, because a fold's walk skips summarised slices. The model test caught that.

## Names

`event_time`, and an `of` such as `amount-fee`, could later be hidden by a new field or input, which would change past reads. The registry refuses such a name.
Named time zones are refused for the same reason: their rules come with the JDK.

## What each step gained

Served CPU in µs, for 30 days of a borrower with 648 events a day. Runs on the shared machine differ by up to a third.

| Change | Case | Before | After |
|---|---|---|---|
| The dictionary hashes its bytes, in place of making a string and caching 256 codes | `approx_distinct` of 2,000 texts | 23 | 10-12 |
| A plain branch in the hash table, which also grows faster. I had guessed that an insert without branches would win. | `mode` of 2,000 texts | 243 | 177 |
| A tally by hash rules out most values before any is counted | `mode` of amounts | 245 | 133-175 |
| A computed column finds each variable once | `sum` of `amount - days`, as a multiple of a plain sum | 3.1-3.3 | 2.2-2.4 |

## Figures

`AggregatesBenchmark`: CPU in µs for one 30-day aggregate, served half a day after the upkeep / trained before it, with the data cached.
The first three columns are the worse of two rounds. The last is one run.

| Aggregate | 100 events | 19,440 | A million | Ten million |
|---|---|---|---|---|
| `sum` | 3 / 3 | 6 / 23 | 20 / 230 | 1,100 / 2,000 |
| `sum` of an expression | 5 / 5 | 13 / 74 | 130 / 260 | 1,200 / 2,200 |
| `sum` where an hour | 3 / 3 | 8 / 44 | 50 / 280 | 1,100 / 2,400 |
| `newest: 5` | 4 / 4 | 5 / 23 | 17 / 210 | 1,200 / 3,200 |
| `newest: 100` | 5 / 5 | 10 / 44 | 27 / 290 | 1,100 / 2,600 |
| `newest: 1000` | 6 / 5 | 81 / 170 | 200 / 310 | 1,200 / 2,600 |
| `approx_distinct` of texts | 5 / 4 | 13 / 82 | 170 / 300 | 1,700 / 4,500 |
| `approx_percentile` | 5 / 5 | 11 / 73 | 53 / 300 | 1,100 / 2,300 |
| `percentile` of 90 values | 4 / 4 | 10 / 59 | 64 / 370 | 1,200 / 2,200 |
| `percentile` of amounts | 5 / 5 | 140 / 130 | 21,000 / 19,000 | 95,000 / 97,000 |
| `percentile` of doubles, all different | 7 / 6 | 235 / 226 | 160,000 / 120,000 | 660,000 / 610,000 |
| `mode` of 90 values | 3 / 4 | 10 / 45 | 46 / 210 | 1,400 / 3,400 |
| `mode` of amounts | 6 / 4 | 175 / 189 | 25,000 / 28,000 | 130,000 / 150,000 |
| `mode` of texts, one for ten events | 4 / 4 | 182 / 175 | 23,000 / 22,000 | 8.9 s / 7.4 s |

The targets for 19,440 events were 200 µs for an exact `percentile` or `mode`, and three times a `sum` for the others. The misses:

- A `newest` over 128 takes up to 16 times a `sum`. Summaries could keep its rows, but every model would read them.
- Over all runs, a `percentile` of doubles took 140-235 µs and a `mode` of texts 146-214.
- Without a summary, as in training, expressions and sketches take up to 4.5 times a `sum`, for the block in which the window starts.

The older aggregates cost the same, as far as a shared machine shows. `EvaluatorBenchmark`, in three alternating runs, took 9.9-13.4 µs before and
10.1-12.7 after for sparse borrowers, and 39-58 before and 38-57 after for busy ones.
