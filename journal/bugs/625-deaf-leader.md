# Writes stopped while the leader got no large packets

**How it showed.** Once, Kafka stalled for all 28 s in which the registry's leader got no packet over 1,400 bytes. Other runs of that fault recovered.

**Cause.** The fault alone stalled Kafka for 8 s, until the leader's primaries had moved. We guessed that a member's heartbeats had once been sent together, in one large packet, which jams
that connection. Dropping that member's packets for a second before the fault gave a pause of 28.7 s. The leader took the sound member for dead and kept its majority with the other.
So each shard had one member that was called dead, and one that got no appends. The first run's logs are gone, so that this was its cause is not proved.

**Fix.** A leader gives way if a member is silent, none of its own copies is healthy, and another member has one that is. The last part keeps two sick members from taking turns.
A writer now complains to a deaf primary itself, since the third node may be the one whose connection is jammed.

**Test.** `BrokenLinkTest.suchALeaderGivesWayIfItAlsoTakesAMemberForDead` fails without the two changes. They were not tried apart. With both, that fault paused writes for 3.5 s, and Kafka for 9.5.
