# A client's own retry undoes another client's correction

**Who found it.** A model, while fixing [a node's own repeats](950-failover-repeats-accepted-write.md).

**How it showed.** A write is stored, and its answer is lost or is `outcome_unknown`. Another client corrects the row. The first client then tries again by itself, and the old value is back, unmarked.

**Cause.** A deadline keeps an attempt from landing late, but nothing says that two attempts are one call. Each has a deadline of its own, so a shard's recent receipts don't match them.

**Open.** No fix was tried. The cure is an id for each call, which every store keeps through restarts, copies and splits, and which each client sends.

**Test,** expected to fail. `AwkwardCallersTest.aClientsOwnRetryLeavesAnotherClientsCorrection`.
