# Many Java clients swamped one node together

**Found by** a run on three machines with 240 clients. For 30 s the nodes' loads were about 22, 12 and 4 parts, and 0.7% of the run's scores were missed with cores idle.

**Cause,** by reading the code beside the nodes' logs. A verdict of slow had moved most shards' primaries to one node. A client passes on a primary's excess only above 1,000 calls between two topologies, and each of these made 340.
All of them also eject the same late node. With one node called slow and another ejected, the third got every call.

**Fix.** A client goes by the placement too. A primary that is unwell or leads more than its share gives way to the copy that is asked first for the fewest shards. That replaces the rotation of a slow primary's shards.
An ejected copy is passed over only while half of the shard's copies are left.

We did not make an ejection move only a share of the calls. Later in that run a node lost three cores to its host, and once it had no calls the other two held a p99 of 10 ms.

**Test.** Two in `RouterTest`, which fail without the fix. **The run was not repeated with it** before this entry was written.

**Cost.** While primaries are uneven, some calls go to another copy, whose cache may be colder. With one copy of three out, a second that is late keeps its calls, and only hedges cover them.
