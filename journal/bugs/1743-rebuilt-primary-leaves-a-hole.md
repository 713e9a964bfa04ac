# A rebuilt primary left a hole in the restore points

**Found by** an engineer (a model), as what [bug 711](711-gaps-in-continuous-backup.md) had left.

**How it showed.** A copy was built from a peer's store during an outage of the archive, and was the primary at its end. The instants of the outage could not be restored, although the other copies had their log.

**Cause.** The leader asked only the primary, and started afresh on its word.

**Fix.** The leader asks the shard's other members in turn, until the archive reaches the place from which the primary can go on. It starts afresh only if each lacks the log, or brings nothing for 30 points.

**Left.** If no copy has the log, the hole remains. Every later instant has those rows, and reads them with `as_of`. Cutting a later store back was not built, for the reason that bug 711 gives.

**Tests.** `RestoreSimulationTest.anotherCopyShipsTheLogThatThePrimaryLacks` and the next.

**Cost.** Where a hole can't be avoided, recording resumes a second later for each other copy, or 30 s for one that is down.
