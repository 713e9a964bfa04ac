# A stalled shard of a second entity rolled back a sound model

**Found by** a tester (a model). A shard lost its majority for 10 s, and models that read it for a second entity or through a link were rolled back.

**Cause.** The subject's copy judged every lag, by the subject's shard's stalls and watermarks. So the reverse held too: a stall of the subject's shard excused another entity's dead feed.

**Fix.** The copy that measures a lag judges it, in `Interruptions.judge`, and `Feeds.Lag` carries the verdict of its worst table. A replay sends its tolerance to the parts for that.

A new tester (a model) found that a part on 0.6.0 gives no verdict, so that an outage in a mixed cluster rolled a sound version back. Below level 7 the subject's copy therefore judges such a lag too, as before.

**Cost.** One spare bit of a lag's flags, which earlier releases overlook.

**Test.** `ExcusedLagTest` has the verdict's way from the part. Only the tester's script shows the whole on five nodes.
