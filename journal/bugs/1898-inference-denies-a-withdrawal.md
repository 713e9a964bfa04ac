# An inference call denied a withdrawal

**Found by** a tester's record under faults (a model). It got 404, "promote it first", where a score gets 409 and the time of the withdrawal.

**Cause.** `InferenceRoutes` took an empty alias for one that was never set.

**Fix.** Both ask `Model.requireNoWithdrawal`. The model's metadata and readiness give that 409 too.

**Test.** `GovernanceTest`.
