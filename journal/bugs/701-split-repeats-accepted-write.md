# A primary that missed a split stored its accepted writes again

**Who found it.** A tester (a model).

**How it showed.** A primary was cut off for 8 s with writes under way, and its shard split meanwhile. On its return it sent them to the children, which undid 27 of 61 acknowledged corrections.
Past their deadline, their senders were told that nothing was stored.

**Cause.** `PendingWrites` refused each entry whose position did not belong to its own epoch. A retired shard keeps only its closing epoch, so no position did.

**Fix.** It refuses an entry only if its position belongs to a *later* epoch. The others get `outcome_unknown`. Every sender passes this rule, also Kafka's rows, rejects, marks and decisions,
and only a refusal is sent on to the children.

**Rejected.** Keeping a retired shard's epochs. That needs a new level, and the unsound inference would have stayed.

**Test.** `ShardHostTest.aPrimaryThatMissedAWholeSplitNeitherDeniesNorRepeatsAnAcceptedWrite`.

**Cost.** A write that an epoch before the closing one did cut off now gets `outcome_unknown` too.
