# A retention stopped scores after commands that were accepted

**Found by** a tester (a model).

## A revert or an apply

**How it showed.** Under `retention: 7d`, every score of a 7-day count got 410 after a revert of the newest load, or after the source became `feed: batch`.

**Cause.** Both move a batch source's windows back, and only a change of the period was checked.

**Fix.** `HolderGuard` sees every user's command after it is decided, and holds the catalog that it would leave against the versions in use. It refuses one that would make a score gone, and an apply that would make one not available.
An apply that makes scores stale says so, in its plan too. A batch source's horizon leaves room to revert its newest load.

A revert or `gaps reopen` that leaves history short gets `warnings` from the same check, at level 5. Refusing it would keep wrong rows in service.

**Test.** `HolderGuardTest`.

**Cost.** A batch source that a model pins keeps its rows for up to one load longer.

## A table that the model does not read

**How it showed.** After another team's view was purged, a replay and a live score got 410.

**Cause.** `unknown_entity` asks every table. A view's note did not say whether its rows had been visible, and no note said when the first had come.

**Fix.** [Every note](709-purge-changes-marks.md) says when its rows stood. A live score is never refused for it.

**Left.** A replay still gets 410 if the note is from 0.4.0.

**Tests.** `UnpurgedTwinTest` and `ExpiredEntitiesTest`.

**Cost.** A purge reads the acceptance times of all that it takes, where it read only a source's directory and first row.
