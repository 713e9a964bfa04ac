# A verdict of slowness followed the requests from node to node

**Found by** the benchmark on separate machines, through the Java client. It missed 0.69% in calm and 1.7% at a node's return, while the registry's lead changed four times or more.

**Cause.** A brief stall of a disk, or of a busy node's loops, passed for slowness. The node that then got the requests was convicted in turn.

**Fix.** See [the three cures](../idle-misses.md#on-three-machines).

**Cost.** While one of three nodes is cold, far behind or slow, no other is found short of CPU or slow to read. A node that other programs leave 40 to 60% of its cores is found only if its threads wake late. A slow disk is found about half a second later.

**Tests.** `SlowNodesTest.aVerdictDoesNotPassToTheNodeThatGotTheRequests` and the one after it, `OwnDiskTest`, and `GovernorTest.aNodeIsCrowdedOnlyIfItsLoopsStarveWhileItUsesLittle`.
