# Scores of large dealers stopped every team for tenths of a second

**Found by** a tester (a model).

**How it showed.** Eight scores a second of twelve dealers with 190,000 loans gave another team a p99 of 70 to 330 ms.

**Cause.** `latest_per` kept several objects for each loan, which the collector copied with all threads stopped. Few such live folds fitted in memory, so they were built again and again.

**Fix.** `GroupMap` keeps the groups in flat arrays, for reads and for live folds. A live fold counts 32 bytes for a number's key, where it counted 100.

**Test.** `GroupMapTest` and the evaluator's model tests hold the answers. No test in the suite times the pauses. [In the tester's script](../recovery.md#large-dealers) they fell from 5.1 s in 20 to 0.06.

**Cost.** A text key is encoded again for each look-up, which was not timed.
