# A node whose core other programs took was not called slow

**Found by** a tester (a model).

**How it showed.** Beside six busy programs, one node of three missed 70% of its plain callers' scores for 12 s, and stayed ready.

**Cause.** The only sign of a lack of CPU was how late a timer woke. Linux wakes a sleeping thread promptly on a crowded core.

**Fix.** `Crowding` reports a node whose loops queue for a core most of the time while its process uses under 60% of its cores. The second condition spares a node that only has too many requests.

**Test.** `GovernorTest.aNodeIsCrowdedOnlyIfItsLoopsStarveWhileItUsesLittle`. In the tester's script the verdict came in the second second.

**Cost.** None. Heartbeats carry it as the symptom `CORES`, which 0.6.0 knows.
