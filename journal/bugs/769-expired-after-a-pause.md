# Expired tokens kept their rights after all machines were paused

**Who found it.** A tester (a model).

**How it showed.** The clocks leapt by an hour, and the cluster's time rightly did not follow. A JWT and a token that had expired by every clock made administrators' tokens.

**Cause.** An expiry was compared with the cluster's time alone. That also stands still on a node that is cut off.

**Fix.** `Tokens` also compares it with the node's wall clock, the age of its proof, and the leap that the registry has recorded. If any is over 2 s past it, the answer is 503, since the clocks may be wrong.
It is 401 once the cluster's time is past. `nbf` goes by the recorded leap too, so that a new JWT works meanwhile.

**Rejected.** The recorded leap alone. It is committed a moment after the nodes answer again.

**Test.** `LapsedRightsTest.aTokenThatHasExpiredByTheClocksIsRefusedThoughTheClustersTimeHasNotFollowed`.

**Cost.** A node whose own clock is fast gives 503 for what expires within its error, and clients go to another. A token with an expiry reads the clocks once more.
