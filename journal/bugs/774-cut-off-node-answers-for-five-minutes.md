# A node that was cut off answered for an erased key or a revoked token

**Found by** a tester (a model).

**How it showed.** It read past instants for five minutes, in a cluster that had no earlier erasure.

**Cause.** That grace was chosen for availability, and such a node can't hear of what is withdrawn.

**Fix.** After 5 s without a proof, `Authenticator` refuses every call but those for the node's own view, and a copy refuses named instants that others forward.

**Not chosen.** Acknowledging only once the grace is over: with one node down, each revocation would take five minutes.

That view is then only for administrators, and `/metrics` gives only the series that need no token.

**What no fix can do.** For five minutes, a revoked administrator can see such a node's status and topology.
Take two histories: in one the other nodes are down, and in the other they are beyond a cut link and revoke the token. The node gets the same messages in both. So it either answers the revoked administrator, or refuses every administrator in every outage, when `furrow status` is how they learn what to mend.

**Test.** `WithdrawnAccessTest.afterFiveSecondsAloneANodeGivesOnlyItsOwnView`.

**Cost.** No past instant is read once the registry has been down for 5 s, and scores that are refused then leave no decision. The series of models and teams are then missing too. Each call looks at the proof's age once more.
