# A disclosure named the wrong entity, and a crash lost the last ones

**Found by** a tester (a model).

**How it showed.** A read of borrower 42 and merchant 9 logged both keys against the merchants' table.

**Cause.** Each way out logged the whole plan's restrictions under its subject. Reads, histories, scores and explanations answered before the entry was stored.

**Fix.** `PlanGrants` divides a plan's restrictions among its keys, for every way out. A derived view goes with the keys of its own type that it uses. Values leave only once their entries are stored, and their lag is judged then.

**What stays.** If a decision's links can no longer be followed, a search that shows its reasons logs them all under its subject.

**Tests.** `WithdrawnAccessTest`.

**Cost.** A call that gives restricted values waits for one write, and gets 503 while the shard takes none. A search that shows restricted reasons reads each decision's other entities. Plain scores wait for nothing.
