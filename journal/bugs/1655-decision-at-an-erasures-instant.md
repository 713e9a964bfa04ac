# A decision at an erasure's own instant was dropped

**Found by** a tester's record under faults (a model). A score that read the very instant of an erasure saw the key as erased and replayed for good, but its decision was erased, even if `durable`.

**Cause.** The logs compared times with `>=`, and reads with `>`.

**Fix.** `ErasureOrder` is the one comparison for decisions, disclosures and other entities' keys in them. Erasures from before the finish keep the old rule, since copies must purge the same entries.

**Test.** `LostDecisionsTest`.
