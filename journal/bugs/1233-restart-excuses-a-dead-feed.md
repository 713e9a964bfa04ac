# A restarted node excused a feed that had died earlier

**Who found it.** A tester (a model).

**How it showed.** A version's own feed died, and 20 s later the nodes were restarted one at a time. It refused 300 of 300 requests, yet its monitor and a candidate's gate passed. After one restart, the gate's result depended on the node.

**Cause.** Each node went by what it had seen, and took itself to have been down for ever before it started.

**Fix.** The rule had been patched in [994](994-outage-rolls-back-a-sound-version.md), 1130 and 1131, and is replaced. A lag is excused if the feed was within its tolerance when a recorded interruption began, and has not caught up since.
The cluster may since have been up for as long as it has been down, between 30 s and five minutes. The record is the registry's: outages, changes of primary, the loss or restart of a topic's reader, and restores. No node remembers anything.

**Tests.** `OutageLagTest.aFeedThatDiedBeforeTheRestartIsNotExcused` and `InterruptionsTest`.

**Cost.** What the registry does not record excuses nothing, so such a lag can fail a gate or roll back a sound version:

- outages and failovers before an upgrade to 0.5.0 is finished (`InterruptionsTest.evenIfTheUpgradeWasNotFinished` is expected to fail);
- a shard that lacked a majority, while the registry had one, for longer than the tolerance and 5 s (`InterruptionsTest.aShardThatLackedAMajorityExcusesALag` is too). No fix was built: an outage with a length marks every shard's values, so this needs a record of its own.

A feed that dies by itself just as an interruption begins is excused like the others.
