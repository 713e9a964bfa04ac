# A purge took the replays of a model that has whole months

**Found by** a tester (a model).

**How it showed.** Each feature alone still read, but together they got 410, and new scores were degraded.

**Cause.** Every feature of a table was judged by the end of each of the plan's scans.

**Fix.** A scan judges only its own features. This holds for earlier instants too: it gives back answers that were wrongly refused, and takes off marks that had no cause.

**Test.** `EveryCrossingTest`.

**Cost.** None.
