# A failed trial of a link could go unnoted, and `BrokenLinkTest` ran out of time

**Found by** a reviewer (a model).

**How it showed.** The test failed now and then. In one run that we traced, it waited 50 of its 90 s through two verdicts on the reader, and only the third came with the line that it awaits.

**Cause.** A trial's writes jam the link, the node loses its primaries, and the verdict follows half a second later. By reading, a trial that ended in between forgot that it had sent. The node then rested four times as long after each round, so a third miss passed the 90 s. The test also asked for the leader outside any wait.

**Fix.** `Reach`, which outlives a trial, keeps that fact, and a verdict on the link fails the trial. [A rest ends within 15 s](1836-healed-node-kept-out.md). The test waits for a leader.

**Test.** `ReachTest`. The case in `BrokenLinkTest` took 110 and 129 s before, and 73 s in one run after. We never saw it fail, so the cure is not proved.

**Cost.** None.
