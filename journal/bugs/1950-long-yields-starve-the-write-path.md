# Long yields could starve the write path

**Found by** reading `Bursts` again, after `ShortMixTest` had reported a stale stream on a crowded machine. We did not show that this was its cause. No release had the bug.

**Cause.** A thread might give away 12 ms of each beat, and that was renewed by the clock. If one yield took about a beat or more, the thread got a single step of 0.25 ms before the next.

**Fix.** A thread that has reached the limit keeps its core for five times as long as it gave.

**Test.** `BurstsTest.itKeepsMostOfItsTimeHoweverLongAYieldTakes`.

**Cost.** After a long yield, or a freeze within one, that thread gives way to no loop for up to 10 s.
