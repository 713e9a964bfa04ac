# A node ran out of heap in a fault run with an archive

**Found by** an engineer (a model), with `furrow faults local --archive --seed 51 --faults 9`, in [a run for 1201](1201-nightly-starves-and-piles-up.md).

**How it showed.** After 12 minutes, during the eighth fault, a node with a heap of 384 MB ended with `OutOfMemoryError: Java heap space`. The cores were overloaded. No value was wrong.

**Cause.** We ran the same seed with `--ease 2` on about two cores. After four minutes one node had 230 MB of live heap, against 155 on two others.
Its histogram had 850 flushes in line, with 10,800 memory tables. That run's rounds last 2 s, and each asks for a flush, however many are waiting.
A table of a few rows keeps about 12 KiB of buffers, of which the budget counted 2.5. So the budget never made applying wait. We stopped that run before the heap was full,
so this is the only growth that we found, and not a repeat of the crash.

A real cluster can meet the same while its disk is stuck, since saves are asked for each minute.

**Fix.** Each memory table counts 12 KiB more, so the budget bounds the line.

| Weighed | Why not |
|---|---|
| Write all of a store's waiting flushes as one | It would let a node catch up, where it now only holds its writes back. But runs would cross the ends of rounds and periods, at which all copies must cut them alike. |

**Test.** `StorageTest.tinyTablesThatWaitForAFlushCountForAllThatTheyHold`. Without the fix 829 flushes fitted a budget for 171.

**Left.** Seed 51 was not run again. On full cores its flushes will still fall behind, and its writes will now wait.
