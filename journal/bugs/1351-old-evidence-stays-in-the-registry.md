# A key in 0.4.0's gate evidence stays in the registry's files after `purged`

**Found by** a tester (a model). **Partly fixed:** the bytes stay, but the erasure says so.

**How it shows.** A gate run on 0.4.0 names a label's key. After the upgrade, an erasure and a purge, no call and no new backup has the key, but every node's Raft log and snapshots do.

**Cause.** [Bug 1237's fix](1237-gate-evidence-keeps-a-key.md) cleans only what is decoded. No purge rewrites the log, and `RememberedResults` probably carries the run's answer into new snapshots as bytes.

**Fix.** `KeyedEvidence` swaps the key for 24 bits of its hash, and of each part's, which no answer shows. A purge holds the erasures that match, even one that an earlier purge had finished.

**Left.** The hold is for good, since nothing rewrites the annex. It also holds a namesake of another type, and one other key in 16 million.

**Tests.** `ObstaclesTest.theAnnexKeepsNoPurgedKeyInAnOldGateResult`, `GateResultTest`.

**Cost.** Each purge reads the annex's pages that have an old result which could not be measured.
