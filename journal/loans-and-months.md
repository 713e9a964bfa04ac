# The latest event for each loan, calendar months and slopes

## The problem

A credit model starts with the balance over a borrower's open loans, and last month's income. The first could not be expressed for training, and the second took twelve aggregates.

## `latest_per`

| Option | Verdict |
|---|---|
| A stored view keyed by borrower and loan, and a sum over its keys | Not built. It needs a second kind of read, with marks, retention and an archive of its own. |
| A measure for each aggregate, holding each loan's value | Not built. Every aggregate would be written twice. |
| **A measure that chooses rows, and a second fold over them** | Chosen. `newest` already worked so. The newest row for each key merges in any order, so checkpoints and summaries needed only its format. |

All features of one field and window share the measure, whatever their filters. Keys are Java strings and longs, not the dictionary's codes: a text can gain its code between two rows, which the frequencies handle with a pass of their own.
Only the newest row of each key in a piece is turned into a key, so nine loans cost nine strings a piece.

A live fold keeps a copy of each key's newest row. One copy each would take a kilobyte, and a miss of the cache for each loan on every read. So the copies are packed in blocks with masks, and the sparse blocks are packed again sixteen at a time.
A read still folds all the loans, at the speed of a scan. Keeping the second fold live too would end that, but it would have to know every feature's filter before the read has finished.

### A dealer on a real node

A dealer with 50,000 loans passed its test in the evaluator, and was refused on a cluster: all of 400 scores got 409. Its live fold was built a piece with each score, and meanwhile the usual way was heavy work. That ran out of its 750 ms, and such a key is then refused for a minute.
A dealer with few events would never have become busy at all.

A fold now stops at 1,025 groups, which no checkpoint holds, and the same read builds the whole live fold. The first score takes 0.6 to 0.9 s, and later ones 2.4 ms.

**A wrong guess:** we took the live fold's 30 MB for a bound on its groups. Its copies are packed, so 250,000 loans fitted, and got scores whose replay was refused. The live fold now passes the same count.

## Months

`Window` gained a kind, and all the rest follows from its `start` and `end`.

- At the last microsecond of January, the whole months end with December. The rule for whole days rounds `T + 1`, and copying it would have counted January.
- Over a batch source, the month so far first took all of February on 1 March, until March's first load. It is now empty then.
- A summary's hours are cut at each month's start. Otherwise the whole month would be in the edge, and a busy borrower would get no record.
- `ago` became a list of steps. A month before a month before 31 March is 28 January, and two months before it is 31 January, so nested spans can't be added.
- Stored features had no zone, since their days are UTC's. Near a month's end the two calendars differ by up to three days, so they got one, and the upgrade gives it to older ones.

### In summaries

Whole months first read checkpoints, since a fold's windows differ only in where they start. A model with one such feature then took 11 reads of the device, where it now takes one.

| Option | Verdict |
|---|---|
| An end for each of a fold's windows | Not built. Every score would pay for it in the innermost loop. |
| A supplement that ends with the month | Not built. It is a second record, and so a second read. |
| **A second fold for the record's pages** | Chosen. `PastMonths` folds the same slices, cut at the month's end. A read cuts the newer rows there too. |

## `slope`

It is five exact sums, of which only that of value times time is new. They are rounded once, so every way of folding gives the same bits.

## Tests

`EvaluatorModelTest` draws `latest_per` and `slope` among its random aggregates, through checkpoints, summaries, live folds, loads and erasures. `CreditFeaturesTest` compares reads and training rows with DuckDB, in four zones, around month ends and a leap day.
