# A cluster went back in time, or was founded again, although its archive knew better

**Found by** a model, among the known limits.

**How it showed.** Every machine was put back to a copy, identity folder and all. The cluster served the old state with no mark, an erased borrower included, and its next restore point hid the later history.
Likewise a lone founder that had lost its disk and its file `founded` started an empty cluster.

**Cause.** [No node can tell that from a power cut](602-old-disks-outvote-witness.md#what-cant-be-decided), and nobody asked the archive.

**Fix.** Each restore point names a committed entry, and each node reads the newest after its start. It takes that entry as a witness's, so the gate, disputes and recoveries need no rule of their own.
The leader writes no point until the registry has been held to it. A first founder waits for an archive that its identity names, and founds nothing if that has a chapter of the cluster.

**Not chosen.** The point's time alone needs no new field, but sets no floor for the gate, so the old disks would elect a leader and overwrite newer ones that return. Waiting for an absent archive would keep a cluster down after a power cut that took the store too.

**Left.** While the archive is away the old state is served, and the cluster stops when it is back. Nothing tells if there is no archive, or if the copies are from before it was set. A founder with an empty disk knows only of an archive that `init` was given.

**Test.** `ArchiveAsWitnessTest`.

**Cost.** About 150 bytes in each point, which earlier releases pass over, 30 in each heartbeat, and the file `DATA/timeline/archive`. While the registry is down, a member that starts waits for the archive, for at most 10 s.
Copies of a cluster's machines can't be started for a drill within reach of its archive.
