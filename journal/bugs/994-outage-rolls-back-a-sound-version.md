# An outage of the cluster rolled back a sound version

**Found by** a tester (a model). Two of three nodes were frozen for 14 s, and every version was refused. The monitor then counted 118 errors against the holder, and rolled it back.

**Cause.** The fix of [760](760-monitor-passes-a-refusing-version.md). The outage also stopped a producer's heartbeats. A replay sees that lag but not the outage, so a rival without that stream seemed to answer.

**Fix.** `Blame` leaves a feed's trouble out if the log shows that the cluster refused the request: as unavailable, overloaded or expired, or for the age of the copy.

**Second fix.** At an outage's edges the stream alone is too far behind, and those requests counted. No replay can see an outage, but the refusing node can. `Interruptions` adds a note to the refusal
if the feed kept up until the node lost touch, restarted or saw another fail, and has yet to get past that time. `Blame` reads the note in the log.

**Replaced** by [the rule of 1233](1233-restart-excuses-a-dead-feed.md). The note remains.

**Tests.** `BlameTest` and `InterruptionsTest`. Frozen nodes no longer show it, since a node that is out of touch now refuses a score before it is logged.
