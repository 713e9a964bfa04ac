# A database's clock that leapt hid a backlog, and broke a new table

**Found by** running a tester's script for the first time since its fix.

**How it showed.** The clock leapt a minute ahead as the connector fell behind. A deleted row counted for 18.5 s with a lag of 4.8 s. For a minute after the clock was put right, each new table began with a gap.

**Cause.** The lead was the least that any heartbeat had shown, and all since the leap were late. And the heartbeats' numbers never fall, so the one before the first seemed to be from after the snapshot.

**Fix.** The first heartbeat after a leap is taken to be as old as the one before, until ten in a row have the same delay. No lost heartbeat is dated later than the one that names it.

**Tests.** Two cases of `ProverTest`.

**Cost.** After a leap the lag is too high by the time between two heartbeats, for ten more. A leap that is shorter than the backlog still goes unseen.
