# A retention stopped scores after commands that were accepted

**Found by** a tester (a model).

## A revert or an apply

**How it showed.** Under `retention: 7d`, every score of a 7-day count got 410 after a revert of the newest load, or after the source became `feed: batch`.

**Cause.** Both move a batch source's windows back, and only a change of the period was checked.

**Fix.** `HolderGuard` sees every user's command after it is decided, and holds the catalog that it would leave against the versions in use. It refuses one that would make a score gone, and an apply that would make one not available.
An apply that makes scores stale says so, in its plan too. A batch source's horizon leaves room to revert its newest load.

**Left.** A revert or `gaps reopen` that leaves history short is accepted, and scores are refused until the next load. Refusing it would keep wrong rows in service.

**Test.** `HolderGuardTest`.

**Cost.** A batch source that a model pins keeps its rows for up to one load longer.
