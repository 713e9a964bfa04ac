# Taking partitions over cut the loops to a sixth

**Found by** the benchmark's power cuts on separate machines. The survivors refused most scores for 5 to 10 s, beside idle cores.

**Cause.** The governor took the leap of a reader's backlog for growth, as it did the swings of a short one. It cut every loop for one thread's sake.

**Fix.** A backlog must show twice and be a second long. Loops that leave a reader two cores are not cut. [The journal](../idle-misses.md#the-governor) has each rule's gain.

**Cost.** A stream that lacks CPU falls a second behind before requests give way to it, where it was 0.3 s.

**Tests.** `GovernorTest.partitionsThatAreTakenOverCostTheLoopsNothing`, and the two that follow it.
