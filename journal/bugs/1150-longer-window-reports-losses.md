# A longer restore window made the scrub report pruned objects as lost

**Who found it.** `furrow faults --governance`, in a node's log.

**How it showed.** After the window went from 10 s to 14 days, the leader logged that the archive "has lost or damaged" a log and a base, and asked for them to be put back.
Nothing was lost: they had been pruned under the shorter window.

**Cause.** The periodic scrub checked from the start of today's window. The full scrub already began at the pruner's floor.

**Fix.** It begins at the later of the two.

**Test.** `RestoreSimulationTest.aLongerWindowDoesNotMakeWhatWasPrunedALoss`.

**Cost.** One more look at the floor in each step, which is every ten minutes.
