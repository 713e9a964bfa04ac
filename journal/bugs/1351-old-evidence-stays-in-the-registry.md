# A key in 0.4.0's gate evidence stays in the registry's files after `purged`

**Found by** a tester (a model). **Open, with no fix tried.**

**How it shows.** A gate run on 0.4.0 names a label's key. After the upgrade, an erasure and a purge, no call and no new backup has the key, but every node's Raft log and snapshots do.

**Cause.** [Bug 1237's fix](1237-gate-evidence-keeps-a-key.md) cleans only what is decoded. No purge rewrites the log, and `RememberedResults` probably carries the run's answer into new snapshots as bytes.
