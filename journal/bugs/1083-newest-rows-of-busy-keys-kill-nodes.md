# Aggregates with `newest` filled the heap for a busy key

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** Reads of 250 aggregates with `newest: 1000`, for keys of 5,000 events, ran all three nodes out of memory. A monitor or a caller's retry would bring the same read to the next node.

**Cause.** A live fold copies each measure's rows, at over a kilobyte each. Its size was checked after a whole step, and the first step filled every measure.

**Fix.** The size is checked after each measure, and within one that copies rows. A fold that outgrows it is dropped as before, and the key is read from its rows.

**Test.** `LargePlansTest.manyAggregatesOfABusyKeysNewestEventsFitTheHeap`.

**Cost.** Two sums for each measure that takes rows. `LiveRows` no longer adds its rows up for each read.
