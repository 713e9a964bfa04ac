# Failovers on two cores take over 3 s

**Found by** an engineer (a model), in [the first runs of the suite on two cores](../short-mix-on-two-cores.md). **Partly fixed.** There `ShortMixTest` got through its first fault in eight runs of ten, and `RollingUpgradeTest` has yet to pass.
Neither is marked as expected to fail, since both pass on more cores, and on two each of their faults passes now and then.

**Cause.** The first fault comes seconds after the load begins, while every path is cold. A surviving node has half a core, and each of its threads waits 10 to 20 times as long as it runs.
A write passes dozens of them, and a read one or two. The callers wait for their answers, so whatever CPU is freed goes to more reads. An election takes 0.7 to 2.3 s, the longer when it needs two terms.
A write that then misses its deadline of 2 s starts over. Under `RollingUpgradeTest`'s hundred callers, writes take up to 12 s before any fault.

**Fix.** The table has the pause at `ShortMixTest`'s first fault, under `taskset` on a busy host. Each row adds to the one above, but for the last.

| Build | Pauses, s | Runs that refused scores |
|---|---|---|
| Before | 5.6, 4.7 | 2 of 2 |
| No full collections for loaded classes, which took 0.27 s of an election; [the client's deadlines](971-client-wastes-deadlines.md); fewer rounds of a topic while most shards are slow | 5.8, 3.5, 3.2, 3.8 | 3 of 4 |
| [No inherited niceness](970-threads-inherit-low-priority.md); where nodes outnumber cores, one yields for its first 5 s | 3.6, 4.0, 3.6 | 2 of 3 |
| Reads and scores are not forwarded during an election | 4.7, 1.8, 3.4 | 3 of 3 |
| **A starved node holds reads back for 0.5 s** | 1.8, 2.0, 3.5, 2.8, 2.1, 1.6, 2.2, 1.7, 2.8, 3.4 | 0 of 10 |
| The same without the fewer rounds and the rule on forwarding | 4.2, 3.9, 3.7, 3.2, 3.4, 2.9 | 2 of 6 |

All rows but the first and last also let a write wait for 2 s of the registry's silence instead of 1 s. That was dropped, since it takes from a cut-off leader's 3 s.

A node that is told to stop now reads its topics until just before it hangs up, and hangs up before its stores close. Its partitions had gone unread for up to 4 s. That gain was not measured apart.

**Failed attempts,** one or two runs each: short time slices for the registry's threads, nice 7 for the HTTP loops, 16 carriers, more and earlier compiling, compiling in the foreground,
no verification of classes, and a tick of 100 ms. Left to try: one candidate at a time when members answer each other slowly, and class archives for local nodes.

**Tests.** `ShortMixTest` on two cores. The governor has since taken over the holding of reads.

**Cost.** On a starved node reads take 0.5 s longer. That includes the checker's own, so its first fault comes 2 to 7 s into the load, where it came after 2 to 3.
A node that is cut off answers from its own copy for 3 s instead of 1, within the 5 s that are promised. While most shards take over 0.2 s for a write, a topic's events wait up to 0.3 s more.

`ObjectStoreTest` and `WitnessesTest` had [other causes](811-loosened-tests.md). `FraudBenchTest`'s failure was not looked into.
