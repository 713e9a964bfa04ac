# A dropped field passed for null

**Showed:** a producer dropped `amount`, or nine of ten renamed it. Sums were 400 or 600 for 2400, and unmarked.

**Cause:** a rename was believed only after 20 records in a row, a plain drop was only listed as a problem, and nothing watched HTTP at all.

**Fix:** a record that lacks a usual field and has a new name is rejected at once. Any other row that lacks one opens a gap that starts accepted, on
both paths, before the row is stored. The gap grows in ever longer steps, so it needs nobody to end it. Calling the field `optional`, which a table
without a topic now can too, closes it. A usual field stays usual, since a rollout can last longer than any limit. But the benchmark's own events leave one field
out 3% of the time, so 20 rows prove little: a field that a few scattered ones of its next 1,000 rows lack is taken for sparse (`Probation`).

**Test:** `VanishedFieldTest`.

**Cost:** a sparse field that the first 20 rows happened to have makes answers `degraded` for 1,000 rows, or until it is called `optional`. HTTP takes one more pass over
each row's fields; not measured. Gaps have a new cause.
