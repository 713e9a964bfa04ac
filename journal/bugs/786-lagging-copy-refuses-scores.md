# A lagging copy refused scores that sound copies could answer

**Found by** an engineer (a model), [on separate machines](../separate-machines.md). Draining nine of twelve nodes lost 60% of the scores, and one starved node refused 96,185 beside two sound ones.

**Cause.** With 32 forwarded scores under way, a node took the other copies for no better off than its own, and used that however stale it was. At 13,000 requests a second, 32 are under way
once a forward takes 2.5 ms. In a drain the remaining nodes all have new copies that are far behind, and forward most other scores.

The time-outs that followed fit a second cause: each forward that took 50 ms went to another copy too, without limit.

**Repeated** with three nodes, by holding one row back from a copy and delaying the forwards. Of each 100 scores, exactly 32 were answered, and the rest refused in the drain's own words. Each forward went to both other copies.

**Fix.** A score that this node's copy is too stale for is always forwarded, unless the shard's other copies were found stale in the last second. Races between copies have a budget.

**Tests.** Both of `LaggingCopyTest`. The drain was run again on one machine, with twelve nodes of one core each, 20,000 borrowers and 1,200 requests a second. Neither 0.4.0 nor the fix missed a score, in three runs each, so that size does not show the bug.

**Cost.** When a node freezes under over 2,000 forwards a second from one other, some of those wait 0.65 s for its ping to fail, where they waited 50 ms. That is by the sums, and was not measured.
