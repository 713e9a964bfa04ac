# A node that was cut off answered for an erased key or a revoked token

**Found by** a tester (a model).

**How it showed.** It read past instants for five minutes, in a cluster that had no earlier erasure.

**Cause.** That grace was chosen for availability, and such a node can't hear of what is withdrawn.

**Fix.** After 5 s without a proof, `Authenticator` refuses every call but those for the node's own view, and a copy refuses named instants that others forward.

**Not chosen.** Acknowledging only once the grace is over: with one node down, each revocation would take five minutes.

Status names tables and models, so only administrators get it then.

**What stays.** For five minutes, a revoked administrator can see such a node's status, and any revoked token its topology, time and metrics.
The node has the same state whether or not a token was revoked elsewhere, so it could refuse them only by refusing every operator, client and alert during an outage.

**Test.** `WithdrawnAccessTest.afterFiveSecondsAloneANodeGivesOnlyItsOwnView`.

**Cost.** No past instant is read once the registry has been down for 5 s, and scores that are refused then leave no decision. Each call looks at the proof's age once more.
