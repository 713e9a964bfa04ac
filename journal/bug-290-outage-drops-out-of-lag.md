# An outage drops out of `lag_ms` when most machines restart with clocks behind

**Still open.**

**Found by** a tester (a model).

**How it showed.** Two machines of three restarted after 6 s, with clocks 13 s behind. The stream's only producer had stopped when they did. At the third, a model with `tolerate_lag: 10s`
still scored after 17 s, with a `lag_ms` of 6,921. Those answers said `degraded`, and a model with the default tolerance refused. With right clocks, or a restart of only the processes, the lag was right.

**Cause.** A restarted member leads. Its steady clock is new, so its `Timekeeper` can't use its `Sighting`, and takes the time from the majority's clocks. The survivor knows how long the outage was, but nobody asks it.

**Untried idea.** Heartbeats could carry each node's sighting, and a new leader take the longest gap.

**Test.** `FeedTest.soDoesAnOutageThatOnlyAFollowerHasMeasured`, which is expected to fail.
