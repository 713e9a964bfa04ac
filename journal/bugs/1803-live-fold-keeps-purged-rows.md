# A live fold went on counting rows that a retention had purged

**Found by** a tester (a model).

**How it showed.** A busy key's count stayed 276 events above its replay.

**Cause.** A live fold takes out the rows that leave a window by reading them, and the purge had deleted them. Only the sweep of training checked for that.

**Fix.** `LiveFold` itself remembers how far back it reached since it last checked, also through reads that were ended halfway, and is spoilt if a purge has passed that.

**Test.** `EveryCrossingTest`.

**Cost.** Such a fold is built again once.
