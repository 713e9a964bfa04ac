# A busy node refused plain callers that could have waited

**Found by** the benchmark on separate machines. Plain callers got 429 for 0.1 to 0.3% of their scores in calm, and for 3 to 10% while one of three machines was down, beside idle cores.

**Cause.** One stall of a busy loop counted as overload, for callers without `Furrow-Timeout`. Each refusal then renewed that state for two seconds.

**Fix.** `Overload` has one rule for all callers. It counts the time for which requests were late with none to spare, and spare time pays that off. [The journal](../idle-misses.md#the-door) has the designs.

**Cost.** An overload's first two or three seconds are answered late, by up to a second, and fewer are answered in time.

**Tests.** `GovernorTest.halfAsManyRequestsAgainCostNoMissWhileThereIsRoomForThem` and `aMildOrHiddenOverloadIsShedAndLeavesNoPenalty`.
