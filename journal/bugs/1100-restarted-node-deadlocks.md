# A node that had just started could hang for good, and the cluster with it

**Who found it.** A tester (a model), once, in `furrow faults local --archive --seed 51 --faults 9`. Another 55 restarts did not repeat it.

**How it showed.** A restarted node won the election and hung. Raft's heartbeats went on, so nobody replaced it, and no node was ready for the ten minutes until the run was ended.

**Cause,** from its thread dumps. Both carriers of virtual threads were pinned in class loading, behind a platform thread that held a jar's lock. That thread waited for a free monitor, whose chosen successor was a virtual thread with no carrier.
OpenJDK's change 8369019 describes this kind of deadlock.

**Fix.** `SpareCarriers` adds a carrier for each second in which no new virtual thread runs, up to 32.

**Test.** `PinnedCarriersTest` pins every carrier in a class initializer. It does not build the monitor's very race.

**Cost.** A thread, and a pause of a second or more where the node would have hung. A starved node gets carriers too, with up to 16,384 empty tasks for each.

**See also** [1291](1291-hung-leader-keeps-the-lead.md), for a `registry` thread that hangs for another reason.
