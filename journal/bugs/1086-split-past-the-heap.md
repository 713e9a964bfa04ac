# A split could ask for more shards than the heaps hold

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md), from a lead of a tester (a model).

**Showed.** Three nodes with 384 MiB of heap accepted a split to 16,384, and made two shards a second. That was stopped near 1,400.
A node founded with 4,096 shards and one small table held 259 MB, or 55 kB a copy. Three founded with 16,384 all died as they started. A split can't be undone.

**Fix.** The node that is asked refuses a split that would leave the present nodes under 1 MiB of its heap for each copy.

**Test.** `HeavyRequestsTest.aSplitIntoMoreShardsThanTheHeapsHoldIsRefused`.

**Left.** `furrow init` does not know the heaps, and a drain does not ask.
