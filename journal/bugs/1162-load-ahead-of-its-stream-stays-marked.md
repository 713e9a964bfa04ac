# The guide's cure left a missed change marked

**Found by** a tester (a model).

**How it showed.** An event was re-dated, and the stream never had that change. A load of all times gave the right sum, but it stayed `degraded`, as in 0.4.0.

**Cause.** Nothing tells such a load from an export that is older than the stream, so the mark is right. The guide named only the load as its cure.

**Fix.** The guide also says to send the missed change, which was seen to end the mark on a node.

**Test.** None, since no code changed.
