# How much of a real loan model can be expressed

FEBench's loan query was the yardstick: 263 columns, of which 141 only pass on a request's own values and 122 are computed. Release 0.3.0 could express 7 of those 122.
The classes below are model-labelled, from reading the query. `LoanQuery` has as many features of each class and table, written anew, and `RealModelsTest`
compares their training set with DuckDB's SQL, on 200 labels over generated tables with nulls and tied times.

| Shape | Features | In Furrow |
|---|---|---|
| Mean, greatest or least of the newest 10 or 100 rows | 56 | `newest`. Equal. |
| Distinct values among them | 32 | `count_distinct` with `newest`. Equal. |
| Ratios and products | 10 | Derived. Equal. |
| The three commonest values, as one text | 17 | **No.** `mode` gives the first of them, and equals SQL for that. |
| Two texts joined, five times with one of those | 6 | **Not counted,** and not tried. |
| How many of a group's last 100 requests share this one's value | 1 | **No.** A `where` can't see the request. A composite key counts them, but not among the group's last 100. |

That is 98 of the 122, or 80%. It is over 90% only if the columns that are passed on count too: 239 of 263. One more aggregate, the k commonest values, would make it 115 of 122.

Three things differ even so. `newest` needs a window, so rows older than it drop out. The query's windows also hold the request, as a row of zeros, which was not copied.
And seven features are over a key of five columns, where Furrow takes four, so two must be joined upstream; the test has four.
