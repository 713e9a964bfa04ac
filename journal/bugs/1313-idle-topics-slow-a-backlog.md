# Idle topics made a backlog take ten times as long

**Found by** a tester (a model). Beside 60 idle tables, a node of 2 GiB read 600,000 records in 17 to 33 s. 0.4.0 took 1.3 to 2.6 s.

**Cause.** [Bug 1292's fix](1292-many-backlogs-fill-the-heap.md) gave idle readers as much room as busy ones.

**Fix.** A quarter of that room is lent to two readers at a time, for as long as they are behind.
Taking turns on a busy machine, the same backlog took 17 to 107 s without that, and 5 to 9 s with it.

**Tests.** `ReaderRoomTest`. `ManyBacklogsTest` still holds the bound.

**Left.** A third reader that is behind has only its equal share, now a quarter smaller, until one of the two has caught up.
