# A sound node was kept out for minutes, and a verdict kept its first reason

**Found by** a tester (a model), and the second by a reviewer (a model).

**How it showed.** After four pauses of 2 s, a node failed `/ready` for 2, 8, 32 and over 124 s. By reading, a node that was first slow for its CPU could get its partitions back without a test of a link that had failed since.

**Cause.** Each relapse made the rest four times as long, up to 512 s. The verdict's symptom was set only once.

**Fix.** The rest ends after 15 s at most. Only the tries of a node that keeps failing as a primary still become ever rarer, since each stops a shard's writes, and that node serves requests meanwhile. The verdict names a symptom that the node has now, and a failed link first.

**Test.** `SlowNodesTest.howeverOftenANodeHasPausedItIsSoonBack` and `theVerdictNamesWhatAilsANodeNowAndAFailedLinkAboveAll`. The tester's script gives 2, 8, 15 and 15 s.

**Cost.** A node that is slow only with work is tried every 17 s, where it was tried four times in 280 s. `SlowNodesTest` asked for those four, and now for under 20. The rest does not end early when the other nodes shed.
