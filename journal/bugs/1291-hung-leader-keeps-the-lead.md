# A leader whose thread hung kept the lead

**Found by** a tester (a model), as part of [1100](1100-restarted-node-deadlocks.md).

**Showed.** With its `registry` thread blocked between two entries, a leader was not replaced in 30 s.

**Cause.** Raft's heartbeats need no such thread. The leader's checks of itself ran on it, and the member's check needed an entry that waited to be applied.

**Fix.** `HangWatch` makes a member give way, and stay out of elections, once its thread has taken no step for six looks, a second apart. `isLeader` asks Raft too.

**Test.** `UnfitLeaderTest.aLeaderWhoseRegistryThreadHangsGivesWay`.

**Cost.** A thread. The hung node is not restarted; its log says to do so.
