# Old disks outvoted the node that knew better

**How it showed.** All three members were put back to old copies beside a fourth node, which had seen a rollback. They elected a leader, told that node to stop, and served the model that had been rolled back.
In a second case the witness had the only log with the rollback, and the leader had it erased as a former member's.

**Cause.** The gate asked other nodes only who the members were. And a leader that met a contradiction assumed that the node was wrong, although only committed entries are ever fed.

## The rules now

| Rule | Why this form |
|---|---|
| Each node remembers its entry's place in the log, and that is a floor for the gate | The check must come before the election. An election raises the old disks' term, and they would then overwrite a newest disk that comes back. |
| A member writes a witness's entry down as its own | At first it did not, and a restart while the witness was away would have served the old state after all. |
| A member also checks those entries by their leader and time before it leads | Ratis elects a lone member without asking the gate. And two histories can have the same term and index. |
| A contradiction stops the registry. Each node that followed it keeps the dispute on disk, and stops | A note in the log would leave Raft running, and copies would answer for the forgotten instants for five more minutes. |
| A dispute is a floor at the next million terms | Only a recovery gets there. So old disks, disputes and lost disks share one way out, which marks the tables and refuses the instants. |
| A member obeys a dismissal only from a registry that feeds it | Its log may be the only evidence. |
| The entry is also kept in the identity folder | A data folder that is put back is then refuted by its own node, with every other witness silent. |
| After a stop of all nodes, the gate waits for every node that was up | See below. |

Who gives way was the hard part. "The registry, always" would let the disks that a recovery gave up stop the recovered cluster, and let a founder's disk from when it was alone stop a cluster of any size.
Those two are the exceptions, and both are facts: the term shows how many recoveries a history has had, and the node knows how many members fed it. We also tried to tell the original history from the
fork by which has the hole. That needs both sides' whole lists of leaders, and a node that was away proves nothing, so it was dropped. Where two histories have both been served, all stop, and an operator chooses.

The identity folder keeps only the entry, not the members. With them, a cluster whose later members are all gone could never be recovered from an older disk.

## What can't be decided

Take a cluster whose machines are copied whole at time t. In world A the power is cut at t, and comes back at u. In world B the cluster runs on, and at u some set S of its machines is started from the copies,
with the rest out of reach. If S is every node that was up at t, then each node in S has the same bytes, reads the same clock and gets the same messages in both worlds. So any rule that refuses B refuses A,
for every length u − t. A must heal with no operator, and so B can't be refused.

If S lacks a node that was up at t, B is the same as a power cut after which that node stays down. That one can be refused, at the price of an operator's word when a machine does not survive an outage.
It is refused. At first that held only for a stop of over an hour, so that a short outage would not wait for a node that has no vote. The hour was a guess, and younger copies served the rolled-back model.
A fact has replaced it: each node says whether it was fed since its process started. If one that was up at t has run ever since, the gate waits for no other, so the crash of two members beside a dead spare needs no operator.
Had the registry gone on, that node would know, unless it has been cut off since t. It is then in the state of its own copy, as one of S.

| Considered | Why not |
|---|---|
| Wait for an operator after every long stop | A cluster that is shut down for the night, or a power cut of two hours, would not come back by itself. |
| Notice a new inode or device under the data folder | A snapshot of a whole volume keeps both, and moving a folder to a larger disk changes them. |

So two cases are served, until the first witness is heard: S is every node, or S has a node that was cut off at t and has run since. Refusing the first would refuse every power cut, and refusing the second every loss of the majority beside a dead node.

**Tests.** `WitnessesTest`, and `OutgrownDisksTest.twoSuchDisksAndAFounderThatMissedTheGrowthLoseNothing`, which was an expected failure. That test used to ask the three founders for an entry that none of them had.
It now asks that they elect nobody, and have the entry once the newer members are up. `RecoveryTest.aNodeStopsIfTheRegistryHasForgottenWhatItSaw` asserted the bug, and is gone. The `witness` model has five of the rules.

One run hung in a stop: the member was asking its own node as the transport closed, which drops the timer of that call. Questions now have a time limit of their own.

**Cost.** Each node syncs two small files after a change to the catalog, off the feed's thread. A lone member now listens for a second at its start, as others do. A few bytes more in each heartbeat and update.
A node that keeps a dispute blocks any registry that it reaches until it is emptied or the registry is recovered.

## A second reading

| Hole | Cause | Rule now |
|---|---|---|
| A founder's old machine, once refuted and restarted, stopped the sound registry of three for good | Its dispute forgot that it was about a lone member | A dispute weighs as much as an entry of the refuted registry. One rule, `Claim.isOverruled`, serves both. |
| A node with a dispute stopped a registry that had been recovered while it was away | It claimed its floor's term, which is in the recovery's own era | The same |
| A lone member served its old disk again after a restart without the witness | Its finding was not saved, for fear of the first hole | It is saved |
| A late witness with an emptied or old data folder was fed, and overwrote its own evidence | Heartbeats carried only the data folder's entry | They carry both stored entries. The later one alone would not do: it hides the other when the two are of different histories. |
| The runbook said that nothing is lost when the newest disks return after an election, and to empty each folder with a dispute | The old disks' writes were dropped unmarked. And after a stray has stopped a sound registry, every folder has a dispute. | That case is a recovery. Deleting the evidence is only for a history that no client used. |

We considered letting a dispute give way to any registry that has the witness's entry. Where both histories have been served at once, that would drop one's writes unmarked and with no operator.
So a node from another history of several members still stops a registry that has not been recovered.

The transport now ends every call when it closes, so questions need no time limit of their own.

One run of `WitnessesTest` refused an instant that a member knew to be committed. That member had adopted the witness's word in place of its own entry, and the heir had yet to hear of the commit.
A report now gives the data folder's entry too.
