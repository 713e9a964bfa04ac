# During an upgrade, the retry of a move that had gone through got 409

**Found by** a tester (a model). It showed for a withdrawal that was sent to a new node and then to one of 0.4.0, for one with `unmoved_since` at level 4, and for any move with that condition across `upgrade finish`.

**Cause.** The fix of [762](762-moves-from-an-unseen-state.md). A withdrawal's fingerprint took in what the node had added. And the condition is part of a fingerprint only from level 5.

**Fix.** A withdrawal is known by its caller's part, like the other moves. A conditional move whose key seems reused is also looked up without its condition.

**Test.** `IdempotencyTest.aWithdrawalIsKnownByWhatItsCallerSent`. The retry across the finish was checked only on a cluster that was upgraded from 0.4.0.

**Cost.** Adding `unmoved_since` to a move under its old key gets the first answer, and not a refusal.
