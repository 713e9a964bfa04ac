# The Java client reordered two changes of one row

**Found by.** A tester (a model).

**Showed.** Of two `writeAsync` calls of a change feed's row, the second with another time, the earlier won for about a quarter of 300 rows.

**Cause.** Writes waited for each other by entity and event time, but such a row's identity is its entity and id.

**Fix.** A source's row also has a key of its entity and id.

**Tests.** `OrderOfWritesTest`.

**Cost.** Twice the keys for each write that overlaps another. Rows of one entity that share an id wait for each other even outside a change feed.
