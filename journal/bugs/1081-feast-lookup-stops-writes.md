# A Feast lookup of nobody stopped writes and rollbacks

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** A lookup of 50,000 features and no entity took 23 s. Sixty of them cost another team 158 of 192 writes, and its rollback.

**Cause.** Without an entity no plan is compiled, so a read's limit on features was never met. Each name was then sought in two lists, on a virtual thread.

**Fix.** The limit is checked first, and the lists are sets. A large lookup is parsed, and a large answer put together, on the `slow` threads.

**Failed attempt.** The limit and the sets alone. Sixty lookups of 10,000 features still held writes up, only by parsing their names.

**Test.** `HeavyRequestsTest.aLookupOfNobodyHasAReadsLimitOfFeatures`. No test shows the move to other threads.

**Cost.** Up to two more changes of thread for a large lookup.
